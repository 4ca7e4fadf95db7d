package target

import (
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Lookup returns the change with a given version, from the group of the key being judged. It may leave out the Reads.
type Lookup func(version hlc.Timestamp) (*change.Change, error)

// Verdict is what a rollback does about one key.
type Verdict struct {
	Outcome recantpb.Outcome
	// Restores is the version that the revert brings back, or zero if the key did not exist.
	Restores hlc.Timestamp
	// Overtaken marks the conflict in which no target is on the line, because a later rollback
	// went further back than a targeted revert.
	Overtaken bool
}

// Case is one targeted key under judgement. It remembers the line that it walked last, so that
// judging a newer head costs only the versions in between.
type Case struct {
	Key   string
	set   *Set
	first hlc.Timestamp // the oldest target
	// replaced has the version that each targeted revert replaced, ascending.
	replaced []hlc.Timestamp
	// unsought says that it may still lack those after the first target.
	unsought bool

	head hlc.Timestamp
	line summary // of the line from head
}

type summary struct {
	target    bool          // there is one
	restores  hlc.Timestamp // the oldest target's prev
	edited    bool          // another change comes after a target
	overtaken bool          // there is no target, and something that a targeted revert undid is lacking
}

// Follows reports whether c's key has a target before c. It looks no further back than from.
func (s *Set) Follows(c *change.Change, from hlc.Timestamp, lookup Lookup) (found bool, err error) {
	for c.Prev != 0 && c.Prev >= from {
		if c, err = lookup(c.Prev); err != nil || s.Contains(c) {
			return err == nil, err
		}
	}
	return false, nil
}

// Open starts the case of the key whose first target in all its history is first.
func (s *Set) Open(first *change.Change, lookup Lookup) (*Case, error) {
	c := &Case{
		Key: first.Key, set: s, first: first.Version,
		head: first.Version, line: summary{target: true, restores: first.Prev},
		unsought: s.takesAll(), // a single rollback makes only one revert to a key
	}
	c.noteTarget(first)
	for _, version := range s.listed[first.Key] {
		if version != first.Version {
			other, err := lookup(version)
			if err != nil {
				return nil, err
			}
			c.noteTarget(other)
		}
	}
	return c, nil
}

func (c *Case) noteTarget(target *change.Change) {
	if target.Op == change.Revert {
		c.replaced = append(c.replaced, target.Prev)
	}
}

// seekReverts finds a filter's targeted reverts, which may be anywhere in the key's history since its first target.
func (c *Case) seekReverts(head hlc.Timestamp, lookup Lookup) error {
	var replaced []hlc.Timestamp
	for version := head; version >= c.first; {
		at, err := lookup(version)
		if err != nil {
			return err
		}
		if version = at.Prev; at.Op == change.Revert && c.set.Contains(at) {
			replaced = append(replaced, at.Prev)
		}
	}
	slices.Reverse(replaced)
	c.replaced, c.unsought = replaced, false
	return nil
}

var errLoop = errors.New("a version leads back to one that is not older")

// Judge returns the verdict for the key when its newest version is head. After an error, the case
// is as it was.
func (c *Case) Judge(head hlc.Timestamp, lookup Lookup) (Verdict, error) {
	line, err := c.walk(head, lookup)
	if err != nil {
		return Verdict{}, err
	}
	c.head, c.line = head, line
	switch {
	case line.edited:
		return Verdict{Outcome: recantpb.Outcome_OUTCOME_CONFLICT}, nil
	case line.target:
		return Verdict{Outcome: recantpb.Outcome_OUTCOME_REVERTED, Restores: line.restores}, nil
	case line.overtaken:
		return Verdict{Outcome: recantpb.Outcome_OUTCOME_CONFLICT, Overtaken: true}, nil
	default:
		return Verdict{Outcome: recantpb.Outcome_OUTCOME_ALREADY_UNDONE}, nil
	}
}

func (c *Case) walk(head hlc.Timestamp, lookup Lookup) (line summary, err error) {
	other := false // the walk has passed a change that is not a target
	for version := head; version >= c.first && !line.edited; {
		if version == c.head {
			if c.line.target {
				return summary{target: true, restores: c.line.restores, edited: other || c.line.edited}, nil
			}
			line.overtaken = c.line.overtaken && !line.target
			return line, nil
		}
		at, next, err := c.step(version, lookup)
		switch {
		case err != nil:
			return line, err
		case c.set.Contains(at):
			line.target, line.restores, line.edited = true, at.Prev, other
		case at.Op != change.Revert:
			other = true
		}
		version = next
	}
	if !line.target {
		line.overtaken, err = c.lacksUndone(head, lookup)
	}
	return line, err
}

// step returns a version's change, and the next version down its line.
func (c *Case) step(version hlc.Timestamp, lookup Lookup) (at *change.Change, next hlc.Timestamp, err error) {
	if at, err = lookup(version); err != nil {
		return nil, 0, err
	}
	if next = at.Prev; at.Op == change.Revert && !c.set.Contains(at) {
		next = at.Restores
	}
	if next >= version {
		return nil, 0, errLoop
	}
	return at, next, nil
}

// lacksUndone reports whether a line with no target lacks the top of a line that a targeted revert undid. It always
// steps down from the newest version of all, and stops where two lines meet, as what lies below may be in the archive.
func (c *Case) lacksUndone(version hlc.Timestamp, lookup Lookup) (bool, error) {
	if c.unsought {
		if err := c.seekReverts(version, lookup); err != nil {
			return false, err
		}
	}
	for sought := slices.Clone(c.replaced); len(sought) > 0; {
		rest, newest := sought[:len(sought)-1], sought[len(sought)-1]
		if newest == version || newest == 0 {
			sought = rest
			continue
		}
		at, next, err := c.step(max(version, newest), lookup)
		switch {
		case err != nil:
			return false, err
		case version > newest:
			version = next
		case c.owes(at):
			return true, nil
		default:
			i, _ := slices.BinarySearch(rest, next)
			sought = slices.Insert(rest, i, next)
		}
	}
	return false, nil
}

// owes reports whether undoing a targeted revert is meant to bring back one of the changes that it had undone.
// A filter that takes both a job and its rollback asks for neither.
func (c *Case) owes(undone *change.Change) bool {
	if c.set.Contains(undone) {
		return !c.set.takesAll()
	}
	return undone.Op != change.Revert
}
