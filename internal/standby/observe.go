package standby

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/store"
)

// maxAhead bounds how far a line may run ahead of the cut, however little it holds.
const maxAhead = 30 * time.Second

// situation gathers what a line's decisions go by.
func (s *Standby) situation(l *line) situation {
	layout, applied := s.Host.Layout(), s.applied(l.group)
	now := s.tallied.Load().situationOf(s.mirrorOf(l), layout, s.Host.Peers.Silent)
	due, bytes := l.pending(applied.Index)
	now.due = due
	now.overflows = bytes > s.share() || applied.Index > 0 && now.own.Received > applied.Stamp.Add(maxAhead)
	return now
}

// share returns each line's part of the memory.
func (s *Standby) share() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.PendingBytes / max(1, len(s.lines))
}

// mirrorOf reads away first. A mirror that is not away then has not passed what it is read to hold.
func (s *Standby) mirrorOf(l *line) mirror {
	m := mirror{away: l.away.Load(), needsCopy: s.needsCopy(l), failures: l.failures.Load()}
	end, _ := l.end()
	m.Holding, m.keptAfter, m.index = s.holdingOf(l, s.applied(l.group), nil), l.keptAfter(), end.Index
	if _, full := s.Host.DiskSpace(); full {
		m.failures = noRoom
	}
	return m
}

// needsCopy is also true of a parent whose heirs need them.
func (s *Standby) needsCopy(l *line) bool {
	if s.isLost(l) {
		return true
	}
	if s.applied(l.group).Index > 0 {
		return false
	}
	layout := s.Host.Layout()
	ancestors := layout.Ancestors(l.group)
	if end, _ := l.end(); end.Index == 0 || len(ancestors) == 0 {
		return end.Index == 0
	}
	parent := s.line(ancestors[0])
	return (parent == nil || s.isLost(parent) || !dividesOnce(layout, parent.group)) && s.applied(l.group).Index == 0 // it may just have been made
}

// isLost reports whether a line's entries cannot be had, or cannot be applied.
func (s *Standby) isLost(l *line) bool {
	r := s.Host.Replica(l.group)
	return l.stranded.Load() || r != nil && r.Store().Damaged()
}

// Holdings describes this node's mirrors, for a plan.
func (s *Standby) Holdings() (holdings []recovery.Holding) {
	for _, l := range s.allLines() {
		locks, applied := store.NewLocksAhead(nil)
		if r := s.Host.Replica(l.group); r != nil {
			locks, applied = store.NewLocksAhead(r.Store())
		}
		holdings = append(holdings, s.holdingOf(l, applied, locks))
	}
	return holdings
}

func (s *Standby) holdingOf(l *line, applied store.Position, locks *store.LocksAhead) recovery.Holding {
	end, _ := l.end() // first, so that the holding has all up to there
	h := l.holding(applied, locks)
	h.Node, h.Lacks = s.Host.Self, s.lacks(l.group)
	h.Received = max(h.Received, s.Began().QuietUpTo(l.group, max(applied.Index, end.Index)))
	return h
}

// lacks goes by the parent for a group that has yet to be made.
func (s *Standby) lacks(g cluster.GroupID) hlc.Timestamp {
	for _, g := range append([]cluster.GroupID{g}, s.Host.Layout().Ancestors(g)...) {
		if r := s.Host.Replica(g); r != nil && r.Store().Applied().Index > 0 {
			return r.Store().LacksUpTo()
		}
	}
	return hlc.Max
}
