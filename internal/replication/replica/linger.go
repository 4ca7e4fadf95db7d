package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// On many nodes, a job's batch has only a few changes for each group, and each such part would cost three syncs. So those
// parts linger: all leaders send them on one slow beat, and every node syncs them together a moment later. Anything else
// that a group proposes, or a node syncs, goes as soon as ever and takes them along. See journal/lingering-parts.md.
const (
	lingerBeat = 16 * time.Millisecond
	// lingerSync is time for the entries of leaders nearby to arrive.
	lingerSync = lingerBeat / 4
	// With fewer nodes than lingerNodes, a batch costs few syncs in any case.
	lingerNodes = 12
)

type lingering struct {
	due atomic.Bool
	// propose and sync fire in the loop.
	propose, sync *time.Timer
}

func (h *Host) lingers(priority Priority) bool {
	layout := h.Layout()
	return priority == Scattered && min(len(layout.Nodes), len(layout.Groups)) >= lingerNodes
}

// untilNext returns the wait for the next multiple of a period, on the agreed time.
func (h *Host) untilNext(period time.Duration) time.Duration {
	return period - time.Duration(h.Clock.Now())%period
}

func (h *Host) wantLingerBeat() {
	if !h.lingering.due.Swap(true) {
		h.lingering.propose.Reset(h.untilNext(lingerBeat))
	}
}

// wantLingerSync never picks the beat's own instant. Nodes differ by their doubt of the time, so some of its entries come just before that.
func (h *Host) wantLingerSync() {
	left := h.untilNext(lingerBeat)
	if left <= lingerSync {
		h.lingering.sync.Reset(left + lingerSync)
	} else {
		h.lingering.sync.Reset((left-1)%lingerSync + 1)
	}
}

func (h *Host) proposeLingering() {
	h.lingering.due.Store(false)
	for _, r := range h.Replicas() {
		if l := r.lead.Load(); l != nil {
			if n, _ := l.queued(); n > 0 {
				r.linger(func() { r.proposeFirst(n) })
			}
		}
	}
}

// proposeIfUrgent also asks again for those that Raft did not take on their beat, as during a handover that failed.
func (r *Replica) proposeIfUrgent() {
	if l := r.lead.Load(); l != nil {
		if lingering, urgent := l.queued(); urgent {
			r.proposeQueued()
		} else if lingering > 0 {
			r.host.wantLingerBeat()
		}
	}
}

// queued returns how many of the first proposals that are not yet in the log linger, and whether any other is behind them.
func (l *leadership) queued() (lingering int, urgent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.proposals[l.sent:], func(p *Proposal) bool { return !p.lingers }); i >= 0 {
		return i, true
	}
	return len(l.proposals) - l.sent, false
}

// linger has the entries that step adds to the log wait for the next common sync, here and on the followers.
func (r *Replica) linger(step func()) {
	if r.exchange(); r.raft == nil {
		return
	}
	r.lingersAfter = r.log.end().Index
	step()
	r.exchange()
	r.lingersAfter = 0
}

func (r *Replica) lingersAt(index uint64) bool { return r.lingersAfter > 0 && index > r.lingersAfter }

// Raft does not use Reject in an append. There it says that all the entries linger.

func (r *Replica) markIfLingering(m *raftpb.Message) {
	if len(m.Entries) > 0 && r.lingersAt(m.Entries[0].GetIndex()) {
		m.Reject = new(true)
	}
}

func (r *Replica) stepAppend(m *raftpb.Message) {
	if m.GetReject() {
		r.linger(func() { r.step(m) })
	} else {
		r.step(m)
	}
}
