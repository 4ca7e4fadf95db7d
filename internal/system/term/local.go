package term

import (
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// Local is a package's own state in each term. A new term starts with a new one.
type Local[T any] struct {
	runner *Runner
	slot   int
}

// NewLocal has start called as each term begins, before any call or task can find the term. Call it before the host runs.
func NewLocal[T any](s *Runner, start func(*Term) *T) Local[T] {
	s.locals = append(s.locals, func(t *Term) any { return start(t) })
	return Local[T]{s, len(s.locals) - 1}
}

// In returns the state in a term.
func (l Local[T]) In(t *Term) *T { return t.locals[l.slot].(*T) }

// Led returns the state in a group, if the node leads it.
func (l Local[T]) Led(g cluster.GroupID) (*T, bool) {
	if t, ok := l.runner.terms.Load(g); ok {
		return l.In(t.(*Term)), true
	}
	return nil, false
}

// Of returns the state in a replica's current term, or replica.ErrNotLeader.
func (l Local[T]) Of(r *replica.Replica) (*T, error) {
	if state, ok := l.Led(r.ID()); ok {
		return state, nil
	}
	return nil, replica.ErrNotLeader
}
