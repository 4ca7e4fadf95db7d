package suite

import (
	"context"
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
}

func (d *suspectDisks) lose(name string) { d.lost = append(d.lost, name) }

func (d *suspectDisks) noteStart(name string) {
	if slices.Contains(d.damagedLogs, name) {
		d.damagedLogs = slices.DeleteFunc(d.damagedLogs, func(other string) bool { return other == name })
		d.lose(name)
	}
}

func (d *suspectDisks) noteWhole() { d.lost, d.rebooted = nil, nil }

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
