package review

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// link is a change on the line that is a target or is flagged.
type link struct {
	version, prev           hlc.Timestamp
	actor, rollback         string
	target, resolve, revert bool
	// overwrite says that it did not read prev.
	overwrite bool
	// drawn are the older versions that it read, if it is a resolve and not a target.
	drawn []hlc.Timestamp
	// scanned are the moments at which its scans may have read others.
	scanned []hlc.Timestamp
	// sameAs is the oldest of drawn that has its value, if that is known. They are then left out.
	sameAs hlc.Timestamp
	member Member
}

func (l *line) linkOf(c *change.Change) link {
	k := link{version: c.Version, prev: c.Prev, actor: c.Actor, target: l.isTarget(c), resolve: c.Op == change.Resolve, member: memberOf(c)}
	k.rollback, k.revert = c.Rollback, c.Op == change.Revert
	k.overwrite = c.Overwrite && !slices.Contains(c.Reads, change.Ref{Key: c.Key, Version: c.Prev})
	if !k.target {
		k.drawn, k.scanned = c.Drawn(), c.ScannedAt()
	}
	return k
}

// line is a conflict's line from the onset on.
type line struct {
	key      string
	history  History
	isTarget func(*change.Change) bool
	// stepsLeft is how many more changes may be read.
	stepsLeft int

	links []link // oldest first
	// whole says that those are all of them, and the line then goes on at below.
	whole bool
	below hlc.Timestamp
	// drawn are the older versions that the resolves among them read, unless those are targets.
	drawn []hlc.Timestamp
	// scanned are the moments at which their scans may have read others.
	scanned []hlc.Timestamp
	// shown has the key's version at each of those, once that has been asked for.
	shown map[hlc.Timestamp]hlc.Timestamp
	head  hlc.Timestamp
	// leap is the last revert that top has passed, if no change on the line has come after it.
	leap *change.Change
}

var errTooLong = errors.New("the line is too long")

// top returns the newest change of the line that ends at a version, or nil if that has none from floor on.
func (l *line) top(version, floor hlc.Timestamp) (_ *change.Change, reached hlc.Timestamp, _ error) {
	for version >= max(floor, 1) {
		if l.stepsLeft--; l.stepsLeft < 0 {
			return nil, version, errTooLong
		}
		c, err := l.history.Change(version)
		if l.leap = nil; err != nil || c.Op != change.Revert || l.isTarget(c) {
			return c, version, err
		}
		version, l.leap = c.Restores, c
	}
	return nil, version, nil
}

func readLine(h History, isTarget func(*change.Change) bool, c Case) (*line, error) {
	l := &line{key: c.GetKey(), history: h, isTarget: isTarget, stepsLeft: MaxChanges, head: c.Head}
	for flagged, version := c.Flagged, c.Head; ; {
		at, reached, err := l.top(version, c.Onset)
		if err != nil && !errors.Is(err, errTooLong) {
			return nil, err
		}
		if at == nil {
			slices.Reverse(l.links)
			l.whole, l.below = err == nil, reached
			return l, nil
		}
		for len(flagged) > 0 && flagged[len(flagged)-1].After >= at.Version {
			flagged = flagged[:len(flagged)-1]
		}
		next := l.linkOf(at)
		if next.target || len(flagged) > 0 && at.Version <= flagged[len(flagged)-1].UpTo {
			l.links = append(l.links, next)
		}
		l.drawn, l.scanned, version = append(l.drawn, next.drawn...), append(l.scanned, next.scanned...), at.Prev
	}
}

// mostStretches take a few seconds to read, as they need no values.
const mostStretches = 5

// readFar visits a line that may be too long for readLine in stretches, the newest first. It returns the last, which is whole if it reaches the onset.
func readFar(h History, isTarget func(*change.Change) bool, c Case, visit func(*line)) (*line, error) {
	for n := 1; ; n++ {
		l, err := readLine(h, isTarget, c)
		if err != nil {
			return nil, err
		}
		if visit(l); l.whole || n == mostStretches {
			return l, nil
		}
		c.Head = l.below
	}
}

func (l *line) holds(onset hlc.Timestamp) bool {
	return len(l.links) > 0 && l.links[0].version == onset
}

// stranded returns the changes below the onset that a restore would discard, oldest first, apart from the targets.
// There are some only if the onset is off the line: the value before it may then lack a part of the line's older end.
// With errTooLong it returns the newest of them.
func (l *line) stranded(c Case) (older []link, err error) {
	if c.GetState() != recantpb.ConflictState_CONFLICT_STATE_OPEN || !l.whole || l.holds(c.Onset) {
		return nil, nil
	}
	at, err := l.history.Change(c.Onset)
	if err != nil {
		return nil, err
	}
	defer func() { slices.Reverse(older) }()
	leap := l.leap // the revert that has just led to present, if one has
	for present, restored, steps := l.below, at.Prev, l.stepsLeft; present != restored && present != 0; steps-- {
		if steps <= 0 {
			return older, errTooLong
		}
		if lands, err := l.landsOn(leap, restored); lands || err != nil {
			return older, err
		}
		leap = nil
		if at, err = l.history.Change(max(present, restored)); err != nil {
			return nil, err
		}
		next := at.Prev
		if at.Op == change.Revert {
			next = at.Restores
		}
		if at.Version == restored {
			restored = next
		} else if present = next; at.Op == change.Revert {
			leap = at
		} else if !l.isTarget(at) {
			older = append(older, l.linkOf(at))
		}
	}
	return older, nil
}

// Stranded returns the flagged changes of a conflict that the trace does not know of, oldest first: those below the
// onset that a restore would discard.
func Stranded(h History, isTarget func(*change.Change) bool, c Case) (versions []hlc.Timestamp, _ error) {
	if c.GetState() != recantpb.ConflictState_CONFLICT_STATE_OPEN {
		return nil, nil
	}
	l, err := readLine(h, isTarget, c)
	if err != nil {
		return nil, err
	}
	older, err := l.stranded(c)
	if err != nil && !errors.Is(err, errTooLong) {
		return nil, err
	}
	for _, k := range older {
		versions = append(versions, k.version)
	}
	return versions, nil
}

func (l *line) hasResolve() bool {
	return slices.ContainsFunc(l.links, func(k link) bool { return k.resolve })
}

// holdsDrawn reports whether all that the line's resolves took values from is on the line. Otherwise one may
// have brought back a target's value, which no target among the links accounts for. The conflict must be open.
func (l *line) holdsDrawn() (bool, error) {
	shown, err := l.shownAt(l.scanned)
	if err != nil {
		return false, err
	}
	for _, version := range slices.Compact(slices.Sorted(slices.Values(append(shown, l.drawn...)))) {
		held, err := l.passes(version)
		if err == nil && !held {
			if c, err := l.history.Change(version); errors.Is(err, store.ErrNoVersion) || err == nil && c.Key != l.key {
				continue // a write can declare a version that its key never had
			}
			if _, version, err = l.top(version, 0); err == nil { // it may be a revert that restores something on the line
				held, err = l.passes(version)
			}
		}
		if err != nil || !held {
			return false, err
		}
	}
	return true, nil
}

// shownAt returns the key's versions at some of the scanned moments.
func (l *line) shownAt(moments []hlc.Timestamp) (versions []hlc.Timestamp, err error) {
	if l.shown == nil && len(moments) > 0 {
		l.shown, err = l.findShown()
	}
	for _, moment := range moments {
		if version := l.shown[moment]; version != 0 {
			versions = append(versions, version)
		}
	}
	return versions, err
}

func (l *line) findShown() (map[hlc.Timestamp]hlc.Timestamp, error) {
	shown, version := map[hlc.Timestamp]hlc.Timestamp{}, l.head
	for _, moment := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(l.scanned)))) {
		for version > moment {
			if l.stepsLeft--; l.stepsLeft < 0 {
				return nil, errTooLong
			}
			c, err := l.history.Change(version)
			if err != nil {
				return nil, err
			}
			if c.Commit() <= moment {
				break
			}
			version = c.Prev
		}
		shown[moment] = version
	}
	return shown, nil
}

// passes reports whether the way down the line comes by a version, or zero. It reads no change that is as old.
func (l *line) passes(version hlc.Timestamp) (bool, error) {
	if _, linked := slices.BinarySearchFunc(l.links, version, func(k link, v hlc.Timestamp) int { return cmp.Compare(k.version, v) }); linked {
		return true, nil
	}
	for from := l.below; version != 0; {
		c, reached, err := l.top(from, version+1)
		if c == nil {
			return err == nil && reached == version, err
		}
		from = c.Prev
	}
	return true, nil
}

// withdrawn returns the version that each targeted resolve replaced, among the links and the onset.
func (l *line) withdrawn(onset hlc.Timestamp) ([]hlc.Timestamp, error) {
	versions := l.replacedByTargetedResolves()
	if l.holds(onset) {
		return versions, nil
	}
	c, err := l.history.Change(onset)
	if err == nil && c.Op == change.Resolve && l.isTarget(c) {
		versions = append(versions, c.Prev)
	}
	return versions, err
}

func (l *line) replacedByTargetedResolves() (versions []hlc.Timestamp) {
	for _, k := range l.links {
		if k.target && k.resolve {
			versions = append(versions, k.prev)
		}
	}
	return versions
}

// lastToAlter returns the newest change, on the line that ends at a version, that altered one of some paths, or zero.
// If that is too far back, or may be in the archive, it returns a later version, which holds the same there.
func (l *line) lastToAlter(version hlc.Timestamp, paths *jsondoc.Paths) (hlc.Timestamp, error) {
	values := lastValue{history: l.history, buffers: new(Buffers)}
	for values.bytes <= MaxValueBytes {
		c, reached, err := l.top(version, l.history.Floor()+1)
		if err != nil && !errors.Is(err, errTooLong) {
			return 0, err
		}
		if c == nil {
			return reached, nil
		}
		after, afterErr := values.at(c.Version)
		before, beforeErr := values.at(c.Prev)
		if err := cmp.Or(afterErr, beforeErr); err != nil {
			return 0, err
		}
		for leaf := range jsondoc.EachLeaf(before, after) {
			if paths.Touches(leaf.Path) {
				return c.Version, nil
			}
		}
		version = c.Prev
	}
	return version, nil
}

// Withdrawn returns what any resolve of a conflict must declare as read: the version that each resolve
// among its targets replaced. That opens again the conflict which the undone resolve had settled.
func Withdrawn(h History, isTarget func(*change.Change) bool, c Case) ([]hlc.Timestamp, error) {
	versions, _, err := withdrawnAndLine(h, isTarget, c)
	return versions, err
}

// withdrawnAndLine also returns the conflict's line, unless that took several stretches.
func withdrawnAndLine(h History, isTarget func(*change.Change) bool, c Case) ([]hlc.Timestamp, *line, error) {
	var newer []hlc.Timestamp
	stretches := 0
	l, err := readFar(h, isTarget, c, func(l *line) {
		if stretches++; !l.whole {
			newer = append(newer, l.replacedByTargetedResolves()...)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	versions, err := l.withdrawn(c.Onset)
	if stretches > 1 {
		l = nil
	}
	return append(versions, newer...), l, err
}

// MergeReads returns what a merge must declare as read: Withdrawn, and where it takes its values from.
func (f *Findings) MergeReads(c Case, merged []byte) ([]hlc.Timestamp, error) {
	reads, err := f.line.withdrawn(c.Onset)
	if err != nil || !f.line.hasResolve() {
		return append(reads, f.Base), err
	}
	// The base may hold what another rollback has since put right, and reading it would open that conflict again.
	var taken jsondoc.Paths
	for leaf := range jsondoc.EachLeaf(f.Current, merged) {
		taken.Add(leaf.Path)
	}
	if !taken.Touches(nil) {
		return reads, nil
	}
	source, err := f.line.lastToAlter(f.Base, &taken)
	return append(reads, source), err
}
