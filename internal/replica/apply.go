package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/store"
)

// Applying is most of the loop's work, and no write waits for a follower to do it. So followers queue,
// and each turn of the loop applies only a little for them before it looks for new messages.
const (
	// laggingTurnBytes take about a quarter of a millisecond.
	laggingTurnBytes = 16 << 10
	// A follower with over maxLagBytes to apply does so at once, so that it accepts no more than it can apply.
	maxLagBytes = 256 << 10
)

// unapplied is the committed entries that Raft has handed over.
type unapplied struct {
	messages       []*raftpb.Message
	bytes          int
	changesMembers bool
}

func (u *unapplied) add(m *raftpb.Message) {
	u.messages, u.bytes = append(u.messages, m), u.bytes+bytesOf(m.Entries)
	u.changesMembers = u.changesMembers || slices.ContainsFunc(m.Entries, changesMembers)
}

// advanceOrLag advances a replica, unless that can wait for its turn in advanceLagging.
func (h *Host) advanceOrLag(r *Replica) {
	u, leader := &r.unapplied, r.Leader()
	if u.bytes == 0 || u.bytes > maxLagBytes || u.changesMembers || leader == 0 || leader == h.Self {
		r.advanceOrFail()
	} else if !r.lagging {
		r.lagging, h.lagging = true, append(h.lagging, r)
	}
}

func (h *Host) advanceLagging() {
	for applied := 0; len(h.lagging) > 0 && applied < laggingTurnBytes; {
		r := h.lagging[0]
		h.lagging[0], h.lagging, r.lagging = nil, h.lagging[1:], false
		applied += r.unapplied.bytes
		r.advanceOrFail()
	}
	if len(h.lagging) > 0 {
		h.inbox.put(func() {})
	}
}

func (r *Replica) advanceOrFail() {
	if err := r.advance(); err != nil {
		r.host.fail(r, err)
		r.stopRaft()
	}
}

// advance carries out all that Raft asks for, and applies what is committed.
func (r *Replica) advance() error {
	for applied := 0; ; {
		if r.exchange(); r.unapplied.bytes == 0 {
			return r.applyAhead()
		}
		if applied >= maxApplyBytes {
			r.host.inbox.put(r.touch)
			return nil
		}
		node, batch := r.raft, r.unapplied
		r.unapplied, applied = unapplied{}, applied+batch.bytes
		for _, m := range batch.messages {
			if err := r.apply(m.Entries); err != nil || r.raft != node {
				return err
			}
			r.stepOwn(node, m.Responses)
		}
	}
}

// applyAhead has a leader apply what its followers have committed before its own sync. Raft would
// wait for that, and so let one slow disk hold up a majority. It is safe as a copy is: the entries
// are committed, and start fits the log to a store that has overtaken it.
func (r *Replica) applyAhead() error {
	next, commit := r.store.Applied().Index+1, r.commit.Load()
	if r.lead.Load() == nil || next > commit {
		return nil
	}
	entries, err := r.log.Entries(next, commit+1, maxApplyBytes)
	if err != nil {
		return err
	}
	return r.apply(entries)
}

// apply passes over the entries that applyAhead has applied.
func (r *Replica) apply(entries []*raftpb.Entry) error {
	defer r.changed.fire()
	entries = entries[min(r.store.Applied().Index+1-entries[0].GetIndex(), uint64(len(entries))):]
	bytes := bytesOf(entries)
	r.host.beats.appliedBytes += bytes
	r.work.Add(uint64(bytes))
	for _, e := range entries {
		var err error
		if changesMembers(e) {
			err = r.applyChange(e)
		} else {
			r.host.Clock.Observe(store.StampOf(e.Data)) // first, so that whatever a reader goes on to cause is stamped later
			err = r.store.Apply(e.GetIndex(), e.GetTerm(), e.Data)
		}
		if errors.Is(err, store.ErrDamaged) {
			r.startFetch(r.nextSource())
			return nil
		} else if err != nil {
			return err
		}
		r.settleFormer(e.GetTerm())
	}
	applied := r.store.Applied()
	if l := r.lead.Load(); l != nil {
		l.finish(applied.Stamp)
		r.transferIfDrained()
	} else if r.Leader() == r.host.Self && applied.Term == r.term.Load() {
		r.beginLeadership(applied.Term)
	}
	return nil
}
