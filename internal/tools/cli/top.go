package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// Each actor's runs take a summary of their own, of which topAtOnce are under way.
	mostTopRows, topAtOnce = 100, 4
	// The busiest run need not be the busiest actor's.
	leastTopActors = 10
	longestTopSpan = time.Hour
)

type topRow struct {
	Actor     string  `json:"actor"`
	Run       string  `json:"run"`
	Changes   uint64  `json:"changes"`
	PerSecond float64 `json:"per_second"`
}

func (a *app) topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "top", Short: "Show who is writing most, by actor and run", Args: takes(0, 0),
		Long:    `Show the busiest runs of the actors who have made the most changes just now. It needs the role auditor.`,
		Example: "  recant cluster top\n  recant cluster top --last 1m --prefix policy/",
	}
	flags := cmd.Flags()
	span := flags.Duration("last", 5*time.Second, "count the changes of this `duration`, up to 1h")
	prefix := flags.String("prefix", "", "count only the keys with this `prefix`")
	limit := flags.Uint32("limit", 10, "show this `many` rows, up to 100")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		if *span < time.Second || *span > longestTopSpan || *limit == 0 || *limit > mostTopRows {
			return recantpb.Invalidf("--last must be from 1s to 1h, and --limit from 1 to %d", mostTopRows)
		}
		rows, total, err := busiestRuns(ctx, c, *prefix, *span, *limit)
		if err != nil {
			return err
		}
		if !a.json {
			a.printf("%s in the last %v\n\n", counted(total, "change"), *span)
		}
		return printList(a, &listOptions{}, list[topRow]{
			name:    "runs",
			fetch:   func(string, uint32) (page[topRow], error) { return page[topRow]{rows: rows}, nil },
			columns: []string{"actor", "run", "changes", "per_second"},
			cells: func(r topRow) []string {
				return []string{r.Actor, cmp.Or(r.Run, "(none)"), fmt.Sprint(r.Changes), fmt.Sprintf("%.1f", r.PerSecond)}
			},
		})
	})
}

// busiestRuns counts history, so writes pay nothing for it. Its span ends by the cluster's clock.
func busiestRuns(ctx context.Context, c *client.Client, prefix string, span time.Duration, limit uint32) (_ []topRow, total uint64, _ error) {
	status, err := c.Service().Status(ctx, &recantpb.StatusRequest{})
	if err != nil {
		return nil, 0, err
	}
	cut, err := c.FeedPage(ctx, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Prefix: prefix}, FromNow: true})
	if err != nil {
		return nil, 0, err
	}
	now := hlc.Timestamp(max(cut.AsOf, status.Now)) // a cut stays at the last change
	count := func(by string, actors []string) (*recantpb.Summary, error) {
		query := &recantpb.AuditRequest{Actors: actors, Prefix: prefix, From: uint64(now.Add(-span)), To: uint64(now) + 1, Limit: max(limit, leastTopActors)}
		return c.Summarize(ctx, &recantpb.SummarizeRequest{Audit: query, By: []string{by}})
	}
	all, err := count("actor", nil)
	if err != nil {
		return nil, 0, err
	}
	actors := all.Breakdowns[0].Counts
	byActor := make([][]topRow, len(actors))
	var summaries errgroup.Group
	summaries.SetLimit(topAtOnce)
	for i, actor := range actors {
		summaries.Go(func() error {
			own, err := count("run", []string{actor.Name})
			if err != nil {
				return err
			}
			for _, run := range own.Breakdowns[0].Counts {
				byActor[i] = append(byActor[i], topRow{actor.Name, run.Name, run.Changes, float64(run.Changes) / span.Seconds()})
			}
			return nil
		})
	}
	if err := summaries.Wait(); err != nil {
		return nil, 0, err
	}
	rows := slices.Concat(byActor...)
	slices.SortStableFunc(rows, func(a, b topRow) int { return cmp.Compare(b.Changes, a.Changes) })
	return rows[:min(len(rows), int(limit))], all.Total, nil
}
