package review

// A recent resolve or revert may lead to a version that has left for the archive. A review then asks only whether that
// version is on some line, and here are the ways to tell without following the line there. Each gives the answer that
// history would, or none.

import (
	"bytes"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
)

// shortcuts is a History that knows more than its changes.
type shortcuts interface {
	// onlyGoesBack reports whether each of a rollback's reverts is known to restore a version on the line that it replaced.
	onlyGoesBack(rollback string) bool
	// holdsPlainLine reports whether a conflict's line, which passes through its targeted reverts, is known to have all that it would without targets.
	holdsPlainLine(l *line, onset hlc.Timestamp) bool
	sourcesOf(key string, resolve link) (table.Sources, error)
}

func (e Reader) onlyGoesBack(rollback string) bool {
	only, known := e.goesBack[rollback]
	if !known {
		e.Job.Pause()
		rec, err := e.rollbacks.Load(e.Ctx, rollback) // if its group is down, history may still tell
		only = err == nil && target.SparesReverts(rec.Selector)
		e.goesBack[rollback] = only
	}
	return only
}

func (e Reader) isPlainLine(l *line, onset hlc.Timestamp) bool {
	return l.whole && e.Targets.RevertsFrom(l.key) >= onset && !slices.ContainsFunc(l.links, func(k link) bool { return k.revert })
}

func (e Reader) holdsPlainLine(l *line, onset hlc.Timestamp) bool {
	return e.isPlainLine(l, onset) || e.Targets.Undoes() != "" && e.onlyGoesBack(e.Targets.Undoes())
}

func (e Reader) sourcesOf(key string, resolve link) (table.Sources, error) {
	return table.ReadSources(e.Group, resolve.rollback, change.Ref{Key: key, Version: resolve.version})
}

// noteSources says in a draft what later reviews will want to know of its reads. One of those has its value at hand.
func (e Reader) noteSources(d *pb.Draft, l *line, onset, atHand hlc.Timestamp, value []byte) {
	if l == nil || !l.holds(onset) || !e.isPlainLine(l, onset) {
		return
	}
	for _, read := range slices.Sorted(slices.Values(d.GetReads())) {
		old, err := value, error(nil)
		if hlc.Timestamp(read) != atHand {
			old, err = e.Value(hlc.Timestamp(read))
		}
		if err != nil { // the resolve itself does not need it
			return
		}
		if read != 0 && bytes.Equal(old, d.GetValue()) {
			d.SameAs = read
			break
		}
	}
	d.ReadsOnLine = true
}

// useSources spares holdsDrawn and replacesWhole the old versions of which resolves have noted all that they ask.
func (l *line) useSources(onset hlc.Timestamp) error {
	known, ok := l.history.(shortcuts)
	floor, onLine := l.history.Floor(), map[hlc.Timestamp]bool{}
	drawsOld := func(k link) bool {
		return len(k.drawn) > 0 && slices.Min(k.drawn) <= floor && slices.Max(k.drawn) < onset
	}
	if !ok || !slices.ContainsFunc(l.links, drawsOld) || !known.holdsPlainLine(l, onset) {
		return nil
	}
	for i, k := range l.links {
		if !drawsOld(k) {
			continue
		}
		sources, err := known.sourcesOf(l.key, k)
		if err != nil {
			return err
		}
		if sources.OnLine {
			for _, version := range k.drawn {
				onLine[version] = true
			}
			l.links[i].drawn, l.links[i].sameAs = nil, sources.SameAs
		}
	}
	l.drawn = slices.DeleteFunc(l.drawn, func(version hlc.Timestamp) bool { return onLine[version] })
	return nil
}

// landsOn reports whether the version that a revert restored, if that is old, is known to be on the line from another.
// It is on the line that the revert replaced, so it is enough that those two meet above it.
func (l *line) landsOn(revert *change.Change, other hlc.Timestamp) (bool, error) {
	known, ok := l.history.(shortcuts)
	floor := l.history.Floor()
	if !ok || revert == nil || revert.Version <= floor || revert.Restores > floor || !known.onlyGoesBack(revert.Rollback) {
		return false, nil
	}
	for own, steps := revert.Prev, l.stepsLeft; steps > 0 && min(own, other) >= revert.Restores; steps-- {
		if own == other {
			return true, nil
		}
		if own, other = max(own, other), min(own, other); own <= floor {
			break
		}
		c, err := l.history.Change(own)
		if err != nil {
			return false, err
		}
		// Below what it restores, a revert that only goes back has the same line as what it replaced, which is nearer.
		if own = c.Prev; c.Op == change.Revert && (c.Restores > floor || c.Restores < revert.Restores || !known.onlyGoesBack(c.Rollback)) {
			own = c.Restores
		}
	}
	return false, nil
}
