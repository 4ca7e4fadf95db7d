package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/standby"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	wholeLookEvery = 200 * time.Millisecond
	// firstLookTime lets a wait of no time still ask once, although a node that is down takes a second to be called so.
	firstLookTime = 3 * time.Second
)

// awaitWhole returns the last status that it saw, if any, and an error unless the cluster was whole by then.
// It waits for nodes that cannot be reached too, since it is run just after they are started.
func (a *app) awaitWhole(ctx context.Context, patience time.Duration) (last *recantpb.StatusResponse, _ error) {
	if patience < 0 {
		return nil, recantpb.Invalidf("--wait-whole must not be negative")
	}
	deadline, want := time.Now().Add(patience), "no node has answered"
	looking, cancel := context.WithTimeout(ctx, max(patience, firstLookTime))
	defer cancel()
	watch := func(ctx context.Context, c *client.Client, _ []string) error {
		for {
			status, err := c.Service().Status(ctx, &recantpb.StatusRequest{})
			if err != nil {
				return err
			}
			if want, last = lacking(status, last), status; want == "" || !time.Now().Before(deadline) {
				return nil
			}
			a.progressf("Waiting: %s", want)
			if !wait.Sleep(ctx, wholeLookEvery) {
				return ctx.Err()
			}
		}
	}
	for {
		switch err := a.target.call(looking, watch, nil); {
		case err == nil && want == "":
			return last, nil
		case ctx.Err() != nil:
			return last, ctx.Err()
		case err == nil || looking.Err() != nil:
		case client.CodeOf(err) != client.CodeUnavailable:
			return last, err
		default:
			want, last = recantpb.AsError(err, client.CodeUnavailable).Message, nil
		}
		if !time.Now().Before(deadline) || !wait.Sleep(looking, wholeLookEvery) {
			return last, cmp.Or(ctx.Err(), fmt.Errorf("the cluster is not whole after %s: %s", patience, want))
		}
	}
}

// lacking says what keeps a cluster from being whole, or nothing. Under load a follower is always a little
// behind, so it need only have what its group had at an earlier look, if there was one.
func lacking(status, earlier *recantpb.StatusResponse) string {
	for _, n := range status.Nodes {
		if !n.Up {
			return n.Name + " is down"
		} else if n.WaitingForTime != "" {
			return n.Name + " is waiting for the time"
		}
	}
	if s := status.Standby; s != nil && (!s.Ready || s.Incomplete != "" || s.LagS > standby.Late.Seconds()) {
		return "the standby is not whole: " + cmp.Or(s.Incomplete, s.Lacking, fmt.Sprintf("it lacks the last %.0f s", s.LagS)) // release 0.5.0 does not give the first
	}
	applied := map[uint32]uint64{}
	for _, g := range cmp.Or(earlier, status).Groups {
		applied[g.FirstShard] = mostApplied(g)
	}
	for _, g := range status.Groups {
		if !healthy(g) {
			return fmt.Sprintf("shards %d-%d lack a leader or a replica", g.FirstShard, g.LastShard)
		}
		// A group that has split since counts its entries anew.
		due := min(applied[g.FirstShard], mostApplied(g))
		if i := slices.IndexFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool { return r.AppliedIndex < due }); i >= 0 {
			return fmt.Sprintf("%s is behind on shards %d-%d", g.Replicas[i].Node, g.FirstShard, g.LastShard)
		}
	}
	if !healthy(status.Control) {
		return "the control group lacks a leader or a replica"
	}
	return ""
}

func mostApplied(g *recantpb.GroupStatus) (index uint64) {
	for _, r := range g.Replicas {
		index = max(index, r.AppliedIndex)
	}
	return index
}
