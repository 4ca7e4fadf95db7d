package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/peer"
	"github.com/harbor-mutual/recant/internal/wire"
)

// probeGap is the least time between probes on a busy node, where waking up for each read would
// cost more than the reads.
const probeGap = time.Millisecond

// probes lets a leader check that it still leads. One numbered probe to each peer covers all the
// groups that this node leads and all the reads that are waiting. Peers answer outside their loop.
type probes struct {
	wanted chan struct{}
	sent   *atomic.Uint64
	// fullPeers holds the peers whose last answer said that their disk is nearly full.
	fullPeers *sync.Map
}

func newProbes() probes {
	return probes{make(chan struct{}, 1), new(atomic.Uint64), new(sync.Map)}
}

func (p probes) diskFull(node cluster.NodeID) bool {
	_, full := p.fullPeers.Load(node)
	return full
}

// Confirm checks with a majority that this replica leads its group. After it, the store covers every
// write that was acknowledged, or shown by any replica, before the call. It returns the store's stamp.
func (r *Replica) Confirm(ctx context.Context) (hlc.Timestamp, error) {
	l := r.lead.Load()
	if l == nil {
		return 0, ErrNotLeader
	}
	commit, probe := r.commit.Load(), r.host.probes.sent.Load()+1
	nudge(r.host.probes.wanted)
	if !l.await(ctx, &l.confirmed, func() bool { return l.confirms(probe) }) ||
		!l.await(ctx, &r.changed, func() bool { return r.store.Applied().Index >= commit }) {
		return 0, ErrNotLeader
	}
	return r.store.Applied().Stamp, nil
}

// await reports whether done came true while the term lasted.
func (l *leadership) await(ctx context.Context, s *signal, done func() bool) bool {
	for !done() {
		next := s.wait()
		if done() {
			break
		}
		select {
		case <-next:
		case <-l.ctx.Done():
			return false
		case <-ctx.Done():
			return false
		}
	}
	return l.ctx.Err() == nil
}

func (l *leadership) confirms(probe uint64) bool {
	count := 1
	for i := range l.answered {
		if l.answered[i].Load() >= probe {
			count++
		}
	}
	return count >= l.replica.quorum()
}

func (h *Host) sendProbes(ctx context.Context) error {
	for {
		select {
		case <-h.probes.wanted:
		case <-ctx.Done():
			return nil
		}
		nonce, probes := h.probes.sent.Add(1), termsByNode{}
		for _, r := range h.replicas {
			l := r.lead.Load()
			for _, id := range r.members {
				if l != nil && id != h.Self {
					probes.add(id, r.id, l.term)
				}
			}
		}
		probes.send(h, peer.Probe, nonce)
		if h.busy.Load() {
			time.Sleep(probeGap)
		}
	}
}

func (h *Host) answerProbe(from cluster.NodeID, probe *wire.Terms) {
	answer := &wire.Terms{Nonce: probe.Nonce, DiskFull: h.disk.full()}
	for _, g := range probe.Groups {
		if h.byID[cluster.GroupID(g.Group)].term.Load() == g.Term {
			answer.Groups = append(answer.Groups, g)
		}
	}
	h.Peers.Send(from, peer.ProbeAnswer, peer.Encode(answer))
}

func (h *Host) takeProbeAnswer(from cluster.NodeID, answer *wire.Terms) {
	if answer.DiskFull {
		h.probes.fullPeers.Store(from, nil)
	} else if h.probes.diskFull(from) {
		h.probes.fullPeers.Delete(from)
	}
	for _, g := range answer.Groups {
		r := h.byID[cluster.GroupID(g.Group)]
		if l := r.lead.Load(); l != nil && l.term == g.Term {
			l.answered[r.rankOf(from)].Store(answer.Nonce)
			l.confirmed.fire()
		}
	}
}
