package client

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Functions has an application's work by the names of its intents. Each must be deterministic, and have no effect but its saves.
// For an edit or a single write, give a function that makes the same save in a transaction.
type Functions map[string]func(tx *Tx, args []byte) error

// ReplayOptions are those of [Client.Replay].
type ReplayOptions struct {
	// DryRun writes nothing, and asks no guard.
	DryRun bool
	// Merge carries over a single write that has no intent, if it read only its own record and left the wrong fields alone.
	Merge  bool
	Reason string
}

// ReplayReport is what a replay did, or in a dry run would do.
type ReplayReport struct {
	// Run is that of its resolves, by which they can be audited or undone.
	Run string
	// Settled counts the records, those that were right all along too.
	Settled int
	// Changed has the others, and LeftOpen the conflicts that are not settled. Both are in key order.
	Changed, LeftOpen []*recantpb.ReplayOutcome
	// Totals adds up the deltas of each numeric field, as exact decimals.
	Totals map[ReplayField]string
}

// ReplayField is a field of the records whose keys are the same up to their first slash.
type ReplayField struct{ Prefix, Path string }

// Replay settles the conflicts of a complete rollback, by running the work that was built on its targets again, on good inputs.
// Other writes may go on. With an error, the report is of what is known to have been done, and it is safe to replay again.
//
// The functions run one at a time, some more than once. Their records have no Version or Actor, and they cannot read the past.
func (c *Client) Replay(ctx context.Context, rollback string, functions Functions, o ReplayOptions) (*ReplayReport, error) {
	req := &recantpb.ReplayRequest{Id: rollback, DryRun: o.DryRun, Merge: o.Merge, Reason: o.Reason}
	t := tally{settled: map[Ref]*recantpb.ReplayOutcome{}, open: map[string]*recantpb.ReplayOutcome{}}
	for {
		resp, err := c.service.Replay(ctx, req)
		if t.add(resp); err != nil || resp.Cursor == "" {
			return t.report(), err
		}
		req.Cursor, req.Results = resp.Cursor, nil
		for size, began := 0, time.Now(); len(req.Results) < len(resp.Calls) && size < recantpb.MaxPageBytes && time.Since(began) < answerWithin; {
			result := c.rerun(ctx, functions, resp.Calls[len(req.Results)])
			req.Results, size = append(req.Results, result), size+result.SizeVT()
		}
	}
}

// answerWithin keeps the node from forgetting a replay whose functions are slow. It asks again for the calls that are left.
const answerWithin = 20 * time.Second

// tally has the latest word on each record.
type tally struct {
	run     string
	settled map[Ref]*recantpb.ReplayOutcome
	open    map[string]*recantpb.ReplayOutcome
}

func (t *tally) add(resp *recantpb.ReplayResponse) {
	t.run = cmp.Or(resp.GetRun(), t.run)
	for _, o := range resp.GetOutcomes() {
		if o.LeftOpen != "" {
			t.open[o.Key] = o
			continue
		}
		delete(t.open, o.Key)
		t.settled[Ref{o.Key, Version(o.Version)}] = o
	}
}

func (t *tally) report() *ReplayReport {
	byKey := func(a, b *recantpb.ReplayOutcome) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version))
	}
	r := &ReplayReport{Run: t.run, LeftOpen: slices.SortedFunc(maps.Values(t.open), byKey), Totals: map[ReplayField]string{}}
	keys, sums := map[string]bool{}, map[ReplayField]*big.Rat{}
	for _, o := range t.settled {
		if keys[o.Key] = true; len(o.Fields) > 0 {
			r.Changed = append(r.Changed, o)
		}
		for _, d := range o.Fields {
			if delta, ok := new(big.Rat).SetString(d.Delta); ok {
				field := ReplayField{o.Key[:strings.IndexByte(o.Key, '/')+1], d.Path}
				sums[field] = delta.Add(delta, cmp.Or(sums[field], new(big.Rat)))
			}
		}
	}
	for field, sum := range sums {
		digits, _ := sum.FloatPrec()
		r.Totals[field] = sum.FloatString(digits)
	}
	r.Settled = len(keys)
	slices.SortFunc(r.Changed, byKey)
	return r
}
