package trace

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// take applies one of the step's events. Its key's earlier ones have been taken.
func (p *Part) take(number uint32, k hashed) error {
	s, err := p.slotOf(k)
	if err != nil {
		return err
	}
	e, was := &p.step.list[number], s.stateOrZero()
	if e.kind&Unconditional != 0 && was.has(aimed|reverted) {
		p.progress.unconditional.Add(string(p.step.actorOf(e)), 1)
	}
	next := unsaved{from: e.version, state: was, key: k.key}
	if err := p.judge(s, number, &next); err != nil {
		return err
	}
	p.progress.count(e.kind, was, next.state)
	// Any resolve takes its key's mark off as it is written, and only a span brings that back.
	if next.state != was || next.shape != plainSpan || p.step.isTaintedRepair(number) {
		if s == nil {
			s = p.table.add(k, nil)
		}
		p.startSpan(s, &next)
	}
	if s != nil && e.kind.plain() < Conflict {
		s.head = e.version
	}
	return nil
}

// countLate finds what the changes that the watermark shows, and that are stored past it, will do to the counts.
func (p *Part) countLate(ctx context.Context) error {
	s := p.step
	late := slices.Collect(maps.Keys(s.overhanging(p.progress.Through)))
	p.progress.late = Counts{}
	return p.eachKey(ctx, len(late), func(i int) hashed { return s.keyOf(&s.list[late[i]]) }, func(i int, k hashed) error {
		slot, err := p.slotOf(k)
		if err != nil {
			return err
		}
		if slot != nil {
			slot = new(*slot)
		}
		next := unsaved{state: slot.stateOrZero(), key: k.key}
		err = p.judge(slot, late[i], &next)
		p.progress.late.count(s.list[late[i]].kind, slot.stateOrZero(), next.state)
		return err
	})
}

func (s *slot) stateOrZero() state {
	if s == nil {
		return 0
	}
	return s.state
}

// judge turns next, which has the state of an event's key, into the span that the event would begin.
func (p *Part) judge(s *slot, number uint32, next *unsaved) error {
	switch e, was := &p.step.list[number], next.state; e.kind.plain() {
	case Target:
		next.state |= tainted | targeted | unsettled | aimed
		if e.withdraws {
			next.state |= withdrawing
		}
	case Resolve:
		if p.step.isTaintedRepair(number) {
			if err := p.takeEdit(s, number, next); err != nil {
				return err
			}
			break
		}
		if s == nil || s.first == 0 {
			return nil // only a listed key can be resolved, and a search finds the changes of no others
		}
		// A keep or a set of release 0.1.0 read nothing, and so opened no undone resolve's conflict again. Another has to.
		if next.state &^= tainted | withdrawing; e.withdraws || !was.has(withdrawing) {
			next.state = next.state&^unsettled | resolved
		}
	case Conflict:
		next.state |= edited
	case Overtaken:
		next.state |= edited | overtaken
	case Linked:
		next.state |= edited | linked
	case Revertible:
		next.state |= reverted
	case AlreadyUndone:
		next.state |= undone
	case Revert, Undo:
		if s == nil || s.first == 0 {
			return nil
		}
		if err := p.takeRevert(s, e, next); err != nil {
			return err
		}
	case Edit, Overwrite:
		if err := p.takeEdit(s, number, next); err != nil {
			return err
		}
	default:
		return errMalformed
	}
	if next.state.has(undone) && next.state.has(targeted) {
		next.state |= returned
	}
	return nil
}

// leap has the next span go on from an older version of its key.
func (p *Part) leap(s *slot, next *unsaved, how shape, source hlc.Timestamp) error {
	then, err := p.stateAt(s, next.key, source)
	next.state, next.shape, next.other = then&^ofKey|next.state&ofKey, how, source
	return err
}

func (p *Part) takeRevert(s *slot, e *event, next *unsaved) error {
	if err := p.leap(s, next, jumpSpan, e.follows); err != nil {
		return err
	}
	if e.kind.plain() == Undo {
		next.state, s.undoneWhole = next.state&^aimed|reverted, e.follows < s.first
		return nil
	}
	if !next.state.has(reverted) || !next.state.has(targeted) || s.undoneWhole {
		return nil
	}
	past, err := p.goesPastUndo(e)
	if past {
		next.state |= returned
	}
	return err
}

// goesPastUndo reports whether a revert restores an older version than this rollback's own revert of the key did.
// Then it does not undo this rollback, but an earlier one.
func (p *Part) goesPastUndo(revert *event) (bool, error) {
	for version := revert.version; version > revert.follows; {
		c, err := p.Source.Change(version)
		if err != nil {
			return false, err
		}
		if p.Source.KindOf(c) == Undo {
			return revert.follows < c.Restores, nil
		}
		version = c.Prev
	}
	return false, nil
}

func (p *Part) takeEdit(s *slot, number uint32, next *unsaved) error {
	e, c, was := &p.step.list[number], p.step.causes[number], next.state
	source, err := p.drawnOn(s, number, next.key)
	switch {
	case err != nil:
		return err
	case source != 0:
		if err := p.leap(s, next, drawSpan, source); err != nil {
			return err
		}
		next.state &^= withdrawing
	case e.kind.plain() != Overwrite && was.has(tainted):
		c = cause{key: next.key, version: e.follows}
	case c.version == 0:
		next.state &^= tainted
		return nil
	}
	next.state |= tainted | flagged | unsettled
	if next.shape == plainSpan && !was.has(flagged) {
		next.because, next.other = c.key, c.version
	}
	return nil
}

// startSpan begins a new span for a key.
func (p *Part) startSpan(s *slot, next *unsaved) {
	p.progress.LastSpan = next.from
	if s.first == 0 {
		s.first, s.firstState = next.from, next.state
		p.table.spanned++
	}
	// Otherwise newest may be left over from an earlier backlog, and the rows have the line's state.
	if s.since > p.saved.Through {
		next.older = s.newest
	}
	if (s.state^next.state)&^ofKey != 0 {
		s.prior, s.priorState, s.since = s.since, s.state, next.from
	}
	s.state, s.newest = next.state, p.backlog.add(next)
	if p.scans != nil && p.scans.follows(next.key) {
		p.scans.note(next)
	}
}

// isTainted is for a version at or below the watermark.
func (p *Part) isTainted(k hashed, version hlc.Timestamp) (bool, error) {
	inSpan, certain, err := p.inTaintedSpan(k, version)
	if !inSpan || certain {
		return inSpan, err
	}
	// Nothing checks a declared read when it is written, so it may name a version that never was.
	c, err := p.Source.Change(version)
	if errors.Is(err, store.ErrNoVersion) {
		return false, nil
	}
	return err == nil && c.Key == string(k.key), err
}

// inTaintedSpan reports whether a version is tainted if it exists, and whether it is known to exist.
func (p *Part) inTaintedSpan(k hashed, version hlc.Timestamp) (inSpan, certain bool, err error) {
	s, err := p.slotOf(k)
	if s == nil {
		return false, false, err
	}
	then, err := p.stateAt(s, k.key, version)
	return then.has(tainted), version == s.head || version == s.first, err
}

// stateAt returns the state of a key's line at one of its versions.
func (p *Part) stateAt(s *slot, key []byte, version hlc.Timestamp) (state, error) {
	switch {
	case version >= s.since:
		return s.state, nil
	case version >= s.prior:
		return s.priorState, nil
	case version < s.first:
		return 0, nil
	case version == s.first:
		return s.firstState, nil
	case version > p.saved.Through:
		if then, ok := p.backlog.at(s.newest, version); ok {
			return then, nil
		}
	}
	h := p.histories[string(key)]
	if h == nil {
		var err error
		if h, err = historyOf(p.spans(), p.packs, string(key), p.saved.Through); err != nil {
			return 0, err
		}
		remember(p.histories, h.Key, h)
	}
	return h.at(version), nil
}

const maxRemembered = 4096

func remember[K comparable, V any](cache map[K]V, key K, value V) {
	if len(cache) >= maxRemembered {
		clear(cache)
	}
	cache[key] = value
}
