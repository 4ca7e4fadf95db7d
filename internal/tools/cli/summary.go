package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// summaryTableRows is how many names of each kind a table shows, unless --limit says otherwise.
const summaryTableRows = 24

// summaryRow is a count on its own, for the formats that are rows.
type summaryRow struct {
	By        string         `json:"by"`
	Name      string         `json:"name"`
	Changes   uint64         `json:"changes"`
	First     client.Version `json:"first"`
	Last      client.Version `json:"last"`
	MaybeMore uint64         `json:"maybe_more,omitzero"`
}

func (a *app) printSummary(ctx context.Context, c *client.Client, req *recantpb.SummarizeRequest, o *listOptions) error {
	chosen, err := a.chosenFormat(o)
	if err != nil {
		return err
	}
	limit := uint64(recantpb.MaxPageRows)
	if chosen == formatTable {
		limit = summaryTableRows
	}
	req.Audit.Limit = uint32(min(cmp.Or(o.limit, limit), recantpb.MaxPageRows))
	a.progressf("Counting…")
	summary, err := c.Summarize(ctx, req)
	switch {
	case err != nil:
		return err
	case chosen == formatJSON:
		return a.printJSON(summary)
	case chosen == formatTable:
		a.printf("%s, up to %s\n", counted(summary.Total, "change"), readable.Moment(hlc.Timestamp(summary.AsOf), a.zone))
	}
	var rows []summaryRow
	for _, breakdown := range summary.Breakdowns {
		for _, n := range breakdown.Counts {
			rows = append(rows, summaryRow{breakdown.By, n.Name, n.Changes, client.Version(n.First), client.Version(n.Last), n.MaybeMore})
		}
		if chosen == formatTable && len(breakdown.Counts) > 0 {
			a.printBreakdown(breakdown)
		}
		if breakdown.OthersAtMost > 0 {
			a.notef("Other %ss are left out; none has over %s.", breakdown.By, counted(breakdown.OthersAtMost, "change"))
		}
	}
	if chosen == formatTable {
		return nil
	}
	return printList(a, &listOptions{format: chosen}, list[summaryRow]{
		name:    "counts",
		fetch:   func(string, uint32) (page[summaryRow], error) { return page[summaryRow]{rows: rows}, nil },
		columns: []string{"by", "name", "changes", "first", "last", "maybe_more"},
		cells: func(r summaryRow) []string {
			return []string{
				r.By, r.Name, fmt.Sprint(r.Changes), readable.Moment(hlc.Timestamp(r.First), a.zone), readable.Moment(hlc.Timestamp(r.Last), a.zone), fmt.Sprint(r.MaybeMore),
			}
		},
	})
}

func (a *app) printBreakdown(b *recantpb.Breakdown) {
	rows := [][]string{heading(b.By, "changes", "first", "last")}
	for _, n := range b.Counts {
		name, changes := n.Name, strconv.FormatUint(n.Changes, 10)
		switch {
		case b.By == "hour":
			name = readable.Moment(hlc.FromTime(hlc.Timestamp(n.First).Time().Truncate(time.Hour)), a.zone)
		case b.By == "field" && name == jsondoc.WholeValue:
			name = "(whole record)"
		case name == "":
			name = "(none)"
		}
		if n.MaybeMore > 0 {
			changes += fmt.Sprint(" to ", n.Changes+n.MaybeMore)
		}
		rows = append(rows, []string{name, changes, readable.Moment(hlc.Timestamp(n.First), a.zone), readable.Moment(hlc.Timestamp(n.Last), a.zone)})
	}
	a.printf("\n")
	a.printTable(rows)
}
