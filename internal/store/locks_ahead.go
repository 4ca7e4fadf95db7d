package store

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// LocksAhead follows a group's locks through fragments that it has yet to apply.
type LocksAhead struct{ held locks.Table }

// NewLocksAhead also returns the position from which it goes on. With no group, it begins with no lock.
func NewLocksAhead(g *Group) (*LocksAhead, Position) {
	if g == nil {
		return &LocksAhead{}, Position{}
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	return &LocksAhead{g.locks.Clone()}, g.applied
}

// Pass takes the next fragment. It leaves one that is malformed for Apply to refuse.
func (a *LocksAhead) Pass(fragment []byte) {
	for body := stepsIn(fragment[fragmentHeaderBytes:]); body.More(); {
		if s := readStep(&body); s.kind == stepSetRow && s.table == Locks {
			if l, err := locks.Parse(s.key, s.value); err == nil {
				a.held.Put(l)
			}
		}
	}
}

// Oldest is as the group's OldestLock will be.
func (a *LocksAhead) Oldest() hlc.Timestamp { return a.held.Oldest(locks.Scope{}) }
