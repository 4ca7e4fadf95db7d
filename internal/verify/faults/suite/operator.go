package suite

import (
	"context"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// suspectDisks knows when a lost disk may have met a reboot, after which a group rightly waits for an operator.
type suspectDisks struct {
	// lost and rebooted are since the cluster was last whole. Damage to a log may lie hidden until any later start.
	lost, rebooted, damagedLog bool
}

func (d *suspectDisks) note(f fault) {
	switch f.name {
	case "old disk", "emptied disk", "old disk that could outvote", "old machine", "crash while healing", "disks replaced in turn":
		d.lost = true
	case "damaged log":
		d.damagedLog = true
	case "power loss", "power loss of two", "power loss of all", "kill during recovery":
		d.rebooted = true
	}
}

func (d *suspectDisks) mayNeedVouch() bool { return d.rebooted && (d.lost || d.damagedLog) }

// vouchIfAsked ends that wait and no other, until ctx ends. A vouch gives up no write, and the cluster gets no more time.
func (r *round) vouchIfAsked(ctx context.Context) {
	for via := r.names[0]; wait.Sleep(ctx, time.Second); {
		status, err := ask(ctx, r.rig, via, pb.RecantClient.Status, &pb.StatusRequest{})
		if err == nil && strings.Contains(strings.Join(status.Advice, " "), "empty or old") {
			_, err = askWithin(ctx, vouchLimit, r.rig, via, pb.RecantClient.Vouch, &pb.VouchRequest{All: true, Reason: "the rebooted disks are the same"})
			r.logf("the operator vouches: %v", err)
		}
	}
}
