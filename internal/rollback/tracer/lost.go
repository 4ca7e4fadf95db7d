package tracer

import (
	"context"
	"iter"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/store"
)

const labelPatience = time.Second

// learnLosses must succeed before the source's first LostRead.
func (s *source) learnLosses(ctx context.Context, history *lookup.Lookup) (err error) {
	if gaps := s.targets.GetSelect().GetGaps(); len(gaps) > 0 && s.losses == nil {
		s.losses, err = history.LossesIn(ctx, gaps)
	}
	return err
}

func (s *source) Skim(r store.Range) iter.Seq2[*change.Change, error] {
	if !s.losses.AsksAhead() {
		return s.probing(s.Group.Skim(r))
	}
	return func(yield func(*change.Change, error) bool) {
		for rest := r; ; {
			last, err := s.losses.LookAhead(s.leading, s.Group.Skim(rest), s.Partitions())
			if err != nil {
				yield(nil, err)
			}
			if err != nil || last == 0 {
				return
			}
			for c, err := range s.probing(s.Group.Skim(store.Range{After: rest.After, UpTo: last})) {
				if !yield(c, err) {
					return
				}
			}
			rest.After = last
		}
	}
}

func (s *source) Late(upTo hlc.Timestamp) iter.Seq2[*change.Change, error] {
	if !s.losses.AsksAhead() {
		return s.probing(s.Group.Late(upTo))
	}
	return func(yield func(*change.Change, error) bool) {
		for c, err := range s.probing(s.Group.Late(upTo)) {
			if err == nil {
				_, err = s.losses.LookAhead(s.leading, func(yield func(*change.Change, error) bool) { yield(c, nil) }, s.Partitions())
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

// probing learns what LostRead needs to know of each change.
func (s *source) probing(changes iter.Seq2[*change.Change, error]) iter.Seq2[*change.Change, error] {
	if s.losses == nil {
		return changes
	}
	return func(yield func(*change.Change, error) bool) {
		for c, err := range changes {
			if err == nil {
				err = s.losses.Probe(c, s.Partitions())
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

// LostRead implements trace.Source. For no pass it only notes that there may be one, as such a window serves all rollbacks.
func (s *source) LostRead(c *change.Change) change.Ref {
	if s.lateReaders != nil { // a rollback of a gap is never replayed
		return s.lateReaders.CauseOf(c)
	} else if s.losses == nil {
		return change.Ref{}
	}
	read := s.losses.ReadBy(c, s.Partitions())
	if s.pass == nil && read.Version != 0 {
		s.labels[target.LostRead] = true
		return change.Ref{}
	} else if s.pass == nil {
		s.losses.Note(c, s.Partitions())
	}
	return read
}

// labelTail ends the reading of a window for no pass. Nearly all changes declare some version in a gap's tail, so to label them
// all would have its trace read every window again.
func (s *source) labelTail(ctx context.Context, history *lookup.Lookup) {
	if s.losses == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, labelPatience)
	defer cancel()
	if lacksSome, err := s.losses.Ask(ctx, history); lacksSome || err != nil { // that trace then asks again, and no other waits
		s.labels[target.LostRead] = true
	}
}
