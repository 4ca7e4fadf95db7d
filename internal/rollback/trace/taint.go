package trace

import (
	"context"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
)

// take applies one event. Everything that it read or followed has been taken before it.
func (t *Trace) take(ctx context.Context, e *event) error {
	if e.kind&AfterCut != 0 {
		t.progress.AfterCut++
	}
	kind := e.kind &^ AfterCut
	s, err := t.slotOf(e.hashed)
	if err != nil {
		return err
	}
	var was state
	if s != nil {
		was = s.state
	}
	next := unsaved{from: e.version, state: was, key: e.key}
	switch kind {
	case Target:
		t.progress.Targets++
		next.state |= tainted | targeted | unsettled | aimed
	case Resolve:
		next.state = was&^(tainted|unsettled|trailing) | resolved
	case Conflict:
		next.state |= edited
	case Overtaken:
		next.state |= edited | overtaken
	case Revertible:
		next.state |= reverted
	case AlreadyUndone:
		next.state |= undone
	case Revert, Undo:
		if s == nil || s.first == 0 {
			return nil
		}
		restored, err := t.stateAt(s, e.key, e.follows)
		if err != nil {
			return err
		}
		next.state, next.jumps, next.other = restored&^ofKey|was&ofKey, true, e.follows
		if kind == Undo {
			next.state = next.state&^aimed | reverted // without aimed, the edits that follow need no span
		}
	case Edit, Overwrite:
		causeKey, cause := e.key, e.follows
		if kind == Overwrite || !was.has(tainted) {
			if causeKey, cause, err = t.taintedRead(ctx, e); err != nil {
				return err
			}
		}
		next.state &^= tainted
		if was.has(aimed) && !was.has(targeted|resolved) {
			next.state |= trailing
		}
		if cause != 0 {
			next.state |= tainted | flagged | unsettled
			t.progress.LastFlag = e.version
			if !was.has(flagged) {
				next.because, next.other = causeKey, cause
			}
		}
	default:
		return errMalformed
	}

	if next.state != was || next.jumps {
		if s == nil {
			s = t.table.add(e.hashed, nil)
		}
		t.begin(s, &next)
	}
	if s != nil && kind < Conflict {
		s.head = e.version
	}
	return nil
}

// begin starts a new span for a key.
func (t *Trace) begin(s *slot, next *unsaved) {
	t.progress.move(s.state, next.state)
	if s.first == 0 {
		s.first, s.firstState = next.from, next.state
	}
	// Otherwise newest may be left over from an earlier backlog, and the rows have the line's state.
	if s.since > t.saved.Through {
		next.older = s.newest
	}
	if (s.state^next.state)&^ofKey != 0 {
		s.prior, s.priorState, s.since = s.since, s.state, next.from
	}
	s.state, s.newest = next.state, t.backlog.add(next)
}

// taintedRead returns the first of an event's declared reads that is tainted, or a zero version.
func (t *Trace) taintedRead(ctx context.Context, e *event) ([]byte, hlc.Timestamp, error) {
	for _, r := range e.reads {
		if bad, err := t.isTainted(ctx, r.hashed, r.version); bad || err != nil {
			return r.key, r.version, err
		}
	}
	return nil, 0, nil
}

func (t *Trace) isTainted(ctx context.Context, k hashed, version hlc.Timestamp) (bool, error) {
	s, err := t.slotOf(k)
	if s == nil {
		return false, err
	}
	if then, err := t.stateAt(s, k.key, version); !then.has(tainted) {
		return false, err
	}
	if version == s.head || version == s.first {
		return true, nil
	}
	// Nothing checks a declared read when it is written, so it may name a version that never was.
	ref := change.Ref{Key: string(k.key), Version: version}
	exists, asked := t.exists[ref]
	if !asked {
		t.pacer.Pause()
		if exists, err = t.source.Exists(ctx, ref); err != nil {
			return false, err
		}
		remember(t.exists, ref, exists)
	}
	return exists, nil
}

// slotOf returns the key's slot, or nil if the key certainly has no span.
func (t *Trace) slotOf(k hashed) (*slot, error) {
	if s := t.table.find(k); s != nil || !t.table.maybeEvicted(k) {
		return s, nil
	}
	h, err := historyOf(t.rows, t.packs, string(k.key), t.saved.Through)
	if err != nil {
		return nil, err
	}
	return t.table.add(k, h.spans), nil
}

// stateAt returns the state of a key's line at one of its versions.
func (t *Trace) stateAt(s *slot, key []byte, version hlc.Timestamp) (state, error) {
	switch {
	case version >= s.since:
		return s.state, nil
	case version >= s.prior:
		return s.priorState, nil
	case version < s.first:
		return 0, nil
	case version == s.first:
		return s.firstState, nil
	case version > t.saved.Through:
		if then, ok := t.backlog.at(s.newest, version); ok {
			return then, nil
		}
	}
	h := t.histories[string(key)]
	if h == nil {
		var err error
		if h, err = historyOf(t.rows, t.packs, string(key), t.saved.Through); err != nil {
			return 0, err
		}
		remember(t.histories, h.Key, h)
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
