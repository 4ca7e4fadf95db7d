package replica

import (
	"context"

	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// LeadTerm returns the term in which this replica leads, or zero. Inside a transaction that goes on to
// commit, it is that transaction's term.
func (r *Replica) LeadTerm() uint64 {
	if l := r.lead.Load(); l != nil {
		return l.term
	}
	return 0
}

// Peek runs fn, which must not write, under the group's write lock. It waits for no other replica, so
// what fn reads is certain only once a later transaction commits in the same term, or Settle succeeds in it.
func (r *Replica) Peek(ctx context.Context, fn func(w *store.Writer, term uint64) error) error {
	l := r.lead.Load()
	if l == nil {
		return ErrNotLeader
	}
	if err := l.acquire(ctx, l.writing); err != nil {
		return err
	}
	defer func() { <-l.writing }()
	if l.ctx.Err() != nil {
		return ErrNotLeader
	}
	r.work.Add(readWork)
	l.writer.Begin(0)
	err := fn(l.writer, l.term)
	if l.ctx.Err() != nil { // another leader's entries may have been applied under fn
		return ErrNotLeader
	}
	return err
}

// Locks returns the leader's.
func (r *Replica) Locks() (*locks.Keeper, error) {
	if l := r.lead.Load(); l != nil {
		return l.writer.Locks(), nil
	}
	return nil, ErrNotLeader
}

// Settle is Confirm, and also waits for the proposals in flight to commit. It returns the term of both.
func (r *Replica) Settle(ctx context.Context) (term uint64, _ error) {
	l := r.lead.Load()
	if l == nil {
		return 0, ErrNotLeader
	}
	last := l.lastProposal()
	if _, err := r.Confirm(ctx); err != nil || last != nil && last.Wait(ctx) != nil || r.lead.Load() != l {
		return 0, ErrNotLeader
	}
	return l.term, nil
}

func (l *leadership) lastProposal() *Proposal {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.proposals) == 0 {
		return nil
	}
	return l.proposals[len(l.proposals)-1]
}
