package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/canvass"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// canvassed implements canvass.Node.
type canvassed struct{ h *Host }

func (c canvassed) InLoop(fn func()) { c.h.inbox.put(fn) }

func (c canvassed) Ask(to cluster.NodeID, m *wire.Canvass) {
	c.h.Peers.Queue(to, peer.Canvass, peer.Encode(m))
}

func (c canvassed) Answer(to cluster.NodeID, m *wire.Canvass) {
	c.h.Peers.Queue(to, peer.CanvassAnswer, peer.Encode(m))
}

func (c canvassed) Standing(g cluster.GroupID) (canvass.Standing, bool) {
	r := c.h.Replica(g)
	if r == nil || r.raft == nil || r.idle() || !r.voting() {
		return canvass.Standing{}, false
	}
	m, end := r.members(), r.log.end()
	acknowledged := end
	if l := r.lead.Load(); l != nil && !l.onlyReads {
		acknowledged = restart.At(l.term, r.commit.Load())
	}
	return canvass.Standing{
		Members: m.Membership, Incarnations: r.voter.Incarnations, End: end,
		Asks:     restart.LaterOf(acknowledged, restart.LaterOf(r.voter.Floor, restart.EntryOf(r.voter.Known))),
		Changing: m.Seal != nil || len(r.log.changesAfter(m.Index)) > 0,
	}, true
}

func (c canvassed) Unapplied(g cluster.GroupID) ([]*raftpb.Entry, bool) {
	r := c.h.Replica(g)
	applied := r.store.Applied()
	if !r.log.holds(restart.At(applied.Term, applied.Index)) {
		return nil, false
	}
	entries := r.log.entries[applied.Index-r.log.base.Index:]
	if len(entries) > maxLagBytes/entryOverheadBytes || bytesOf(entries) > 2*maxLagBytes {
		return nil, false
	}
	return slices.Clone(entries), true
}
