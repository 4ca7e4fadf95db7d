package target

import (
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Lookup returns the change with a given version, from the group of the key being judged.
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
	Key string
	set *Set
	// undone has, for each targeted revert, the top of the line that the revert undid.
	undone []hlc.Timestamp
	floor  hlc.Timestamp // nothing below it bears on the verdict

	head hlc.Timestamp
	line summary // of the line from head
}

type summary struct {
	target   bool          // there is one
	restores hlc.Timestamp // the oldest target's prev
	edited   bool          // another change comes after a target
	held     int           // how many of the undone versions there are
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
		Key: first.Key, set: s, floor: first.Version,
		head: first.Version, line: summary{target: true, restores: first.Prev},
	}
	// A filter selects no revert, and a rollback makes only one to a key.
	err := c.noteUndone(first, lookup)
	for _, version := range s.listed[first.Key] {
		if err == nil && version != first.Version {
			var other *change.Change
			if other, err = lookup(version); err == nil {
				err = c.noteUndone(other, lookup)
			}
		}
	}
	return c, err
}

func (c *Case) noteUndone(target *change.Change, lookup Lookup) error {
	if target.Op != change.Revert {
		return nil
	}
	for version := target.Prev; version != 0; {
		undone, err := lookup(version)
		if err != nil {
			return err
		}
		if undone.Op == change.Revert && !c.set.Contains(undone) {
			version = undone.Restores
			continue
		}
		if !slices.Contains(c.undone, version) {
			c.undone, c.floor = append(c.undone, version), min(c.floor, version)
		}
		break
	}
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
	case line.held < len(c.undone):
		return Verdict{Outcome: recantpb.Outcome_OUTCOME_CONFLICT, Overtaken: true}, nil
	default:
		return Verdict{Outcome: recantpb.Outcome_OUTCOME_ALREADY_UNDONE}, nil
	}
}

func (c *Case) walk(version hlc.Timestamp, lookup Lookup) (summary, error) {
	var line summary
	other := false // the walk has passed a change that is not a target
	for version >= c.floor && !line.edited {
		if version == c.head {
			if c.line.target {
				return summary{target: true, restores: c.line.restores, edited: other || c.line.edited}, nil
			}
			line.held += c.line.held
			break
		}
		at, err := lookup(version)
		if err != nil {
			return line, err
		}
		next := at.Prev
		switch {
		case c.set.Contains(at):
			line.target, line.restores, line.edited = true, at.Prev, other
		case at.Op == change.Revert:
			next = at.Restores
		default:
			other = true
			if slices.Contains(c.undone, version) {
				line.held++
			}
		}
		if next >= version {
			return line, errLoop
		}
		version = next
	}
	return line, nil
}
