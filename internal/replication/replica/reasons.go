package replica

import (
	"maps"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Reason says why a group's leader changes. For a leader whose node is silent, it is the peer.Silence.
type Reason string

const (
	// A follower misses a leader that sends the group nothing though its node runs, or that asks for votes itself.
	quiet, steppedDown Reason = "quiet", "stepped_down"

	// A leader hands over because it cannot stay, because its disk is behind or its history not whole, because another
	// node is much quicker, or because the layout prefers another.
	leaving, unfit, slower, preferred Reason = "leaving", "unfit", "slower", "preferred"
)

// Reasons counts events by their reasons.
type Reasons struct {
	mu     sync.Mutex
	counts map[Reason]uint64
	// last keeps the groups of one event from logging a line each.
	last reasonFor
}

type reasonFor struct {
	reason Reason
	peer   cluster.NodeID
	tick   int
}

// note reports whether the event is news.
func (r *Reasons) note(event reasonFor) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts == nil {
		r.counts = map[Reason]uint64{}
	}
	r.counts[event.reason]++
	news := event != r.last
	r.last = event
	return news
}

// Counts returns a copy of the counts.
func (r *Reasons) Counts() map[Reason]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.counts)
}

func (h *Host) noteMissed(leader cluster.NodeID, why Reason) {
	if h.Peers.Silent(leader) {
		why = Reason(h.Peers.SilenceOf(leader))
	}
	if h.Missed.note(reasonFor{why, leader, h.ticks}) {
		h.Log.Info("giving up on a leader", "peer", h.Layout().Node(leader).Name, "why", why)
	}
}

func (h *Host) noteHandover(successor cluster.NodeID, why Reason) {
	if h.Handovers.note(reasonFor{why, successor, h.ticks}) {
		h.Log.Info("handing over", "peer", h.Layout().Node(successor).Name, "why", why)
	}
}
