package suite

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// suspectDisks knows where a lost disk has met reboots, so that a group rightly waits for an operator.
type suspectDisks struct {
	// lost and rebooted name the nodes that were struck since the cluster was last whole.
	lost, rebooted []string
	// damagedLogs names those that have not started since their logs were damaged. They may find out at any time until then.
	damagedLogs []string
	// leftOut names the one that was down during a vouch, and is fenced when it returns.
	leftOut string
}

func (d *suspectDisks) lose(name string) { d.lost = append(d.lost, name) }

func (d *suspectDisks) noteStart(name string) {
	if slices.Contains(d.damagedLogs, name) {
		d.damagedLogs = slices.DeleteFunc(d.damagedLogs, func(other string) bool { return other == name })
		d.lose(name)
	}
}

func (d *suspectDisks) noteWhole() { d.lost, d.rebooted, d.leftOut = nil, nil, "" }

func (d *suspectDisks) mayNeedVouch() bool {
	return len(d.rebooted) > 0 && len(d.lost)+len(d.damagedLogs) > 0
}

// mayWait reports whether a group has a lost disk, which makes a majority with its rebooted ones.
func (d *suspectDisks) mayWait(g *pb.GroupStatus) bool {
	var lost, rebooted int
	for _, r := range g.Replicas {
		if slices.Contains(d.lost, r.Node) || slices.Contains(d.damagedLogs, r.Node) {
			lost++
		} else if slices.Contains(d.rebooted, r.Node) {
			rebooted++
		}
	}
	return lost > 0 && lost+rebooted > len(g.Replicas)/2
}

// explains reports whether a status asks for a vouch, and every group that waits for one may. A vouch would end the others' waits too.
func (d *suspectDisks) explains(status *pb.StatusResponse) bool {
	for _, g := range append(slices.Clone(status.Groups), status.Control) {
		if g.GetLeader() == "" && slices.ContainsFunc(g.GetReplicas(), (*pb.ReplicaStatus).GetNeedsVouch) && !d.mayWait(g) {
			return false
		}
	}
	return strings.Contains(strings.Join(status.Advice, " "), "empty or old")
}

// reboot is for a node that is down.
func (r *round) reboot(name string) error {
	r.disks.rebooted = append(r.disks.rebooted, name)
	return r.forgetMark(name)
}

// vouchIfAsked ends that wait and no other, until ctx ends. A vouch gives up no write, and the cluster gets no more time.
func (r *round) vouchIfAsked(ctx context.Context) {
	for via := r.names[0]; wait.Sleep(ctx, time.Second); {
		status, err := ask(ctx, r.rig, via, pb.RecantClient.Status, &pb.StatusRequest{})
		if err == nil && r.disks.explains(status) {
			r.result.Vouches++
			_, err = askWithin(ctx, vouchLimit, r.rig, via, pb.RecantClient.Vouch, &pb.VouchRequest{All: true, Reason: "the rebooted disks are the same"})
			r.logf("the operator vouches, given %+v: %v", r.disks, err)
		}
	}
}

// keptForOrders reports whether a fenced node keeps its data only because writes that it never saw committed include an
// operator's order, and all other replicas are whole. One that holds committed writes has shown a loss, and says so in other words.
func keptForOrders(status *pb.StatusResponse, name string) bool {
	for _, g := range status.Groups {
		if slices.ContainsFunc(g.Replicas, func(r *pb.ReplicaStatus) bool { return r.Node != name && !takesPart(r) }) {
			return false
		}
	}
	return slices.ContainsFunc(status.Nodes, func(n *pb.NodeStatus) bool {
		return n.Name == name && strings.Contains(n.Fenced, "it keeps its data, as it holds writes that may have been acknowledged") &&
			strings.Contains(n.Fenced, "Operators' orders are among them")
	})
}

// refillIfAsked keeps the cluster's history, as the runbook's "A fenced node" says, once at most and until ctx ends.
// The cluster gets no more time, and the checks excuse no acknowledged write that only this disk had.
func (r *round) refillIfAsked(ctx context.Context, name string) error {
	for via := r.others(name)[0]; wait.Sleep(ctx, time.Second); {
		if status, err := ask(ctx, r.rig, via, pb.RecantClient.Status, &pb.StatusRequest{}); err == nil && keptForOrders(status, name) {
			r.result.Refills++
			r.logf("the operator empties %s, given %q", name, status.Advice)
			// A start that is called off kills its node, and ctx ends as soon as that is whole.
			return errors.Join(r.Stop(r.ctx, name), emptyFolder(r.path(name, "data")), r.Start(r.ctx, name, 0))
		}
	}
	return nil
}
