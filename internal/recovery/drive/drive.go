// Package drive runs a recovery from the node that an operator has called. It gathers the reports for a plan
// (this file), and applies one by freezing the listed nodes and then committing it on each (apply.go).
// It keeps no state, so any node can take over from another.
package drive

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// reportWithin is how long a node has to answer before a plan leaves it out. Like the other limits, it is stretched among slow nodes.
	reportWithin = 2 * time.Second
	// askedAtOnce handshakes fit in that time on one core.
	askedAtOnce = 64
	// compareWithin is for so many nodes to give their chains. One that has died must not keep the others frozen.
	compareWithin = 10 * time.Second
	// A frozen node that is about to take a plan from a peer is asked again, so many times and so far apart.
	followTries, followPause = 5, 200 * time.Millisecond
	// A shift is planned again after shiftPause, for up to shiftPatience.
	shiftPause, shiftPatience = 50 * time.Millisecond, 3 * time.Second
)

// Nodes reaches every node, whatever its epoch. epoch.Keeper describes the calls.
type Nodes interface {
	Layout() *cluster.Layout
	Now() hlc.Timestamp
	Stretch(time.Duration) time.Duration
	Report(context.Context, cluster.NodeID) (recovery.Report, error)
	Compare(context.Context, []recovery.Report) error
	Freeze(ctx context.Context, node cluster.NodeID, first recovery.Disk) (recovery.Report, error)
	Thaw(context.Context, recovery.Disk) error
	Commit(context.Context, cluster.NodeID, *recovery.Plan) error
}

// Driver serves one call.
type Driver struct {
	Nodes Nodes
	Order recovery.Order
	// StartSignIn makes a new epoch's sign-in policy from the listed nodes' reports, and says whether it voids all tokens.
	StartSignIn func(*recovery.Plan, []recovery.Report) (start json.RawMessage, voids bool, err error)
}

// Draft is a plan, with what else an operator must know of it.
type Draft struct {
	*recovery.Plan
	// Reports are those of the listed nodes.
	Reports     []recovery.Report
	VoidsTokens bool
}

// Plan changes nothing. Its result lists all the nodes that answer, except those that are to be left out.
func (d Driver) Plan(ctx context.Context, leaveOut []string) (Draft, error) {
	for began := time.Now(); ; {
		draft, err := d.plan(ctx, leaveOut)
		if !d.mayPass(err) || time.Since(began) > shiftPatience || !wait.Sleep(ctx, shiftPause) {
			return draft, err
		}
	}
}

// mayPass reports whether a shift has been refused for something that may be over in a moment: an election, or the last entries of a lost region.
func (d Driver) mayPass(err error) bool {
	return errors.Is(err, recovery.ErrStillServes) || d.Order.Shift == recovery.Switch && recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE
}

func (d Driver) plan(ctx context.Context, leaveOut []string) (Draft, error) {
	reports, err := d.gather(ctx, leaveOut)
	for try := 1; err == nil && try < followTries && aboutToFollow(reports) && wait.Sleep(ctx, followPause); try++ {
		reports, err = d.gather(ctx, leaveOut)
	}
	if i := slices.IndexFunc(reports, func(r recovery.Report) bool { return r.FencedBy != "" || r.Contradicted }); err == nil && i >= 0 {
		err = d.checkNoneIsLater(ctx, leaveOut, reports[i].Contradicted)
	}
	if err != nil {
		return Draft{}, err
	}
	draft, err := d.draft(ctx, reports)
	if err == nil && d.Order.Shift == recovery.Takeover && draft.From != draft.After {
		err = d.checkNoneServes(ctx, draft.Plan)
	}
	return draft, err
}

// checkNoneServes refuses to go back to a fenced standby while the epoch that fenced it has data in reach. A takeover asks only the standby.
func (d Driver) checkNoneServes(ctx context.Context, plan *recovery.Plan) error {
	layout := d.Nodes.Layout()
	for _, r := range d.reportsOf(ctx, layout.Serving()) {
		if r.GoesOnWithout(plan) {
			return recantpb.Invalidf("the standby is fenced, and %s runs on a later history. To give that history up, first stop its nodes or empty them", layout.Node(r.Node).Name)
		}
	}
	return nil
}

// checkNoneIsLater refuses to fence running nodes of a later epoch, or any in favour of a contradicted disk.
// This node has let the caller in by a policy that lacks their revocations.
func (d Driver) checkNoneIsLater(ctx context.Context, names []string, contradicted bool) error {
	layout := d.Nodes.Layout()
	nodes := slices.DeleteFunc(layout.Members(), func(n cluster.Node) bool { return !slices.Contains(names, n.Name) })
	for _, r := range d.reportsOf(ctx, nodes) {
		if r.Epoch.Descends(recovery.Epoch(layout.Epoch)) || contradicted && !r.Contradicted {
			return recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN,
				"%s runs on a later history, and a fenced node cannot tell whether your token is good there. To give that history up, stop its nodes first", layout.Node(r.Node).Name)
		}
	}
	return nil
}

// reportsOf returns those that come in time.
func (d Driver) reportsOf(ctx context.Context, nodes []cluster.Node) []recovery.Report {
	reports, _ := each(ctx, nodes, d.Nodes.Stretch(reportWithin), d.report)
	return reports
}

// gather also asks the nodes that only others' layouts know.
func (d Driver) gather(ctx context.Context, leaveOut []string) (reports []recovery.Report, _ error) {
	widest := d.Nodes.Layout()
	for asked := 0; asked < len(widest.Nodes); {
		nodes := slices.DeleteFunc(slices.Clone(widest.Nodes[asked:]), func(n cluster.Node) bool {
			return n.State == cluster.Removed || slices.Contains(leaveOut, n.Name) || d.Order.Shift == recovery.Takeover && !n.Standby
		})
		asked = len(widest.Nodes)
		for _, r := range d.reportsOf(ctx, nodes) {
			if r.Layout == nil {
				return nil, recantpb.Invalidf("cannot recover: %s runs an earlier release, which takes no part in that; upgrade it first, or else leave it out", widest.Node(r.Node).Name)
			}
			if reports = append(reports, r); len(r.Layout.Nodes) > len(widest.Nodes) {
				widest = r.Layout
			}
		}
	}
	for _, name := range leaveOut {
		if _, err := widest.Named(name); err != nil {
			return nil, err
		}
	}
	return reports, ctx.Err()
}

// report gives a node of an earlier release an empty one. It is not lost, so it must not be fenced unasked.
func (d Driver) report(ctx context.Context, n cluster.Node) (recovery.Report, error) {
	r, err := d.Nodes.Report(ctx, n.ID)
	if errors.Is(err, recovery.ErrEarlierRelease) {
		return recovery.Report{Node: n.ID}, nil
	}
	return r, err
}

// aboutToFollow reports whether a node is frozen, and another has begun a later epoch.
func aboutToFollow(reports []recovery.Report) bool {
	return slices.ContainsFunc(reports, func(r recovery.Report) bool {
		return r.Frozen() && slices.ContainsFunc(reports, func(other recovery.Report) bool { return other.Epoch.Descends(r.Epoch) })
	})
}

func (d Driver) draft(ctx context.Context, reports []recovery.Report) (Draft, error) {
	d.Order.At = d.Nodes.Now()
	plan, err := recovery.Make(d.Order, reports)
	if err != nil {
		return Draft{}, err
	}
	draft := Draft{Plan: plan}
	for _, r := range reports {
		if plan.Lists(recovery.Disk{Node: r.Node, Nonce: r.Nonce}) {
			draft.Reports = append(draft.Reports, r)
		}
	}
	if plan.SignIn, draft.VoidsTokens, err = d.StartSignIn(plan, draft.Reports); err != nil {
		return Draft{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, d.Nodes.Stretch(compareWithin)*time.Duration(1+len(reports)/askedAtOnce))
	defer cancel()
	return draft, d.Nodes.Compare(ctx, draft.Reports)
}

// each makes a call for every item at once. It returns the answers that came in time, and one of the failures.
func each[Item, Answer any](ctx context.Context, items []Item, limit time.Duration, call func(context.Context, Item) (Answer, error)) ([]Answer, error) {
	answers := make([][]Answer, len(items))
	var calls errgroup.Group
	calls.SetLimit(askedAtOnce)
	for i, item := range items {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			answer, err := call(ctx, item)
			if err == nil {
				answers[i] = []Answer{answer}
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Concat(answers...), err
}
