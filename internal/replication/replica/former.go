package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// A replica can learn of a newer membership only from a member whose disk is sound. So voters that are all doubtful
// may be the former members of a group that has moved. They wait for the cluster to bring them a newer layout.
//
// No group moves without the control group. So voters that are all doubtful also wait until most of that group's nodes
// have said that they know of no newer layout. Only if those are old copies too is it the same as after a power cut.
//
// If the disks that are known to have lost something are a majority, the rest may lack acknowledged writes, and only an
// operator may give those up. A stand-in needs a vouch of its own, which skips the terms that the lost disks may have used.

// mayBeFormer reports whether enough answers still leave it open that the group has gone on elsewhere.
func (r *Replica) mayBeFormer() bool {
	h, d, layout := r.host, r.doubt, r.host.Layout()
	switch {
	case len(r.voter.known.voters()) == 1 && layout.Version >= r.voter.known.Plan && !slices.Contains(layout.Holders(r.id), h.Self):
		return true
	case d.vouched:
		return false
	case d.tally.anySound():
		return d.mostlyLost() && (!d.survivorVouched || h.ticks < d.patientUntil || h.Peers.Identity.StandIn)
	}
	return d.mostlyLost() || !d.justMade && (!h.layoutConfirmed() || h.ticks < d.patientUntil)
}

func (d *doubt) mostlyLost() bool {
	return d.tally.mostly(func(id cluster.NodeID) bool { return d.lost[id] })
}

// layoutConfirmed reports whether most of the control group's nodes have known of no newer layout, at some time
// since this node started. The first call sets about asking them.
func (h *Host) layoutConfirmed() bool {
	if !h.confirming {
		h.confirming = true
		h.tasks.Go(func() error {
			for !h.confirmLayout(h.ctx) {
				if !wait.Sleep(h.ctx, 4*tickEvery) {
					return nil
				}
			}
			h.inbox.put(func() { h.confirmed = true })
			return nil
		})
	}
	return h.confirmed
}

func (h *Host) confirmLayout(ctx context.Context) bool {
	layout := h.Layout()
	agree := make([]bool, len(layout.Control))
	var asks sync.WaitGroup
	for i, id := range layout.Control {
		asks.Go(func() {
			if id == h.Self {
				agree[i] = true
			} else if version, err := h.Peers.LayoutVersionAt(ctx, id); err == nil {
				h.View.Heard(id, version)
				agree[i] = version <= layout.Version
			}
		})
	}
	asks.Wait()
	return isMajority(layout.Control, func(id cluster.NodeID) bool { return agree[slices.Index(layout.Control, id)] })
}
