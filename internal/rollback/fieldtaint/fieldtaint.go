// Package fieldtaint says which declared lookups a rollback's taint has reached.
//
// A lookup reads each record that is tainted at its moment, and that had a place in its range at any time from just
// before that taint began. So it reads a record that a bad job moved out of its result, as well as one that it showed.
// A revert or a resolve may bring back an earlier taint, so after one of those the time counts from before the record's first.
//
// All of this comes from history. It needs no index, and holds for the time before one was made and after it is deleted.
package fieldtaint

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
)

// History is a store.Group.
type History interface {
	Value(version hlc.Timestamp) ([]byte, error)
	VersionAt(key string, asOf hlc.Timestamp) (hlc.Timestamp, error)
	KeyVersions(key string, span store.Range) iter.Seq2[store.KeyVersion, error]
	ChangeWithoutReads(version hlc.Timestamp) (*change.Change, error)
}

// Spell is the versions of a key from a tainted one up to, but not including, its next clean one, or hlc.Max.
type Spell struct{ From, Until hlc.Timestamp }

// Made is a version. Lookups go by commit times, and spells by versions.
type Made struct{ Version, Commit hlc.Timestamp }

// Judge remembers what it has read of one group's history. The zero Judge is ready for use.
type Judge struct {
	trails map[fieldOfKey]*trail
	size   int
}

type fieldOfKey struct{ field, key string }

// Size returns how many versions it remembers.
func (j *Judge) Size() int { return j.size }

// Forget frees its memory.
func (j *Judge) Forget() { *j = Judge{} }

// Case is some lookups of one field under one prefix. The group must have reached their moments.
type Case struct {
	History History
	Lookups []change.Scan
	// Keys yields, in order, at least those under the prefix that are tainted at any of the moments, each with all its spells.
	Keys iter.Seq2[string, []Spell]
	// Known, if set, is for Places. It may spare it the reading of all but values, for a key that has one spell. It returns the
	// version before that, and the later ones up to the end of the spell or the last moment. With none of those, history is read.
	Known func(key string) (before hlc.Timestamp, later []Made)
	// Excused, if set, reports whether a key does not count for one of the lookups.
	Excused func(lookup int, key string) bool
	// Pace is called for each piece of work, and its error ends the case.
	Pace func() error
	// Room is the most that the judge may remember.
	Room int
}

// First returns, for each lookup, the first key of which it read a tainted version, or "".
func (j *Judge) First(c Case) ([]string, error) {
	field := c.Lookups[0].Field
	path, err := jsondoc.ParseName(field)
	if err != nil {
		return nil, err
	}
	if j.trails == nil {
		j.trails = map[fieldOfKey]*trail{}
	}
	open := newOpenLookups(c.Lookups)
	open.excused = c.Excused
	for key, spells := range c.Keys {
		name := fieldOfKey{field, key}
		t, known := j.trails[name]
		if known {
			j.size -= len(t.steps)
		} else {
			t = new(trail)
		}
		err := t.extend(c, key, path, spells[0].From, open.latest)
		if j.size+len(t.steps) > c.Room {
			delete(j.trails, name)
		} else if j.size += len(t.steps); !known {
			j.trails[name] = t
		}
		if err != nil {
			return nil, err
		}
		for _, s := range spells {
			t.places(s, func(sortKey string, from, until hlc.Timestamp) { open.settle(sortKey, key, from, until) })
		}
		if open.count == 0 {
			break
		}
	}
	return open.first, nil
}

// Places is for a caller that has the lookups elsewhere, none of them after latest. For each of a case's keys in turn, it visits each sort key
// by which a lookup of a field reads it, and between which moments. The keys may come in any order.
func Places(c Case, field string, latest hlc.Timestamp, visit func(sortKey string, from, until hlc.Timestamp)) error {
	path, err := jsondoc.ParseName(field)
	if err != nil {
		return err
	}
	var t trail
	for key, spells := range c.Keys {
		var before hlc.Timestamp
		var later []Made
		if c.Known != nil && len(spells) == 1 {
			before, later = c.Known(key)
		}
		if t = (trail{steps: t.steps[:0], moves: t.moves[:0]}); len(later) > 0 {
			err = t.fill(c, path, before, later, spells[0].Until)
		} else {
			err = t.extend(c, key, path, spells[0].From, latest)
		}
		if err != nil {
			return err
		}
		for _, s := range spells {
			t.places(s, func(sortKey string, from, until hlc.Timestamp) {
				if sortKey != "" && from <= latest && from < until {
					visit(sortKey, from, until)
				}
			})
		}
	}
	return nil
}

// trail is a run of one key's versions, from the one before its first taint.
type trail struct {
	steps []step
	// moves are the places in steps at which the field changed, and restores those of reverts and resolves.
	moves, restores []int32
}

type step struct {
	version, commit hlc.Timestamp
	sortKey         string
}

func (c Case) sortKeyAt(version hlc.Timestamp, path []string) (string, error) {
	value, err := c.History.Value(version)
	return SortKey(value, path), err
}

// SortKey returns a value's place by a field, or "" if it has none.
func SortKey(value []byte, path []string) string {
	if value == nil {
		return ""
	}
	return string(jsondoc.AppendSortKey(nil, jsondoc.FieldAt(value, path)))
}

// begin takes the version before the first taint, which may be zero.
func (t *trail) begin(c Case, path []string, before, firstTainted hlc.Timestamp) error {
	sortKey, err := c.sortKeyAt(before, path)
	*t = trail{steps: append(slices.Grow(t.steps[:0], 2), step{version: firstTainted - 1, sortKey: sortKey}), moves: t.moves[:0]}
	return err
}

func (t *trail) add(made Made, sortKey string) {
	if last := t.steps[len(t.steps)-1]; sortKey == last.sortKey {
		sortKey = last.sortKey // they share its memory
	} else {
		t.moves = append(t.moves, int32(len(t.steps)))
	}
	t.steps = append(t.steps, step{made.Version, made.Commit, sortKey})
}

// fill is extend for one spell, whose versions are known. Reverts and resolves in a first spell give no other place, nor does its end.
func (t *trail) fill(c Case, path []string, before hlc.Timestamp, later []Made, end hlc.Timestamp) error {
	err := t.begin(c, path, before, later[0].Version)
	for i := 0; i < len(later) && err == nil; i++ {
		var sortKey string
		if later[i].Version < end {
			sortKey, err = c.sortKeyAt(later[i].Version, path)
		}
		t.add(later[i], sortKey)
		err = cmp.Or(err, c.Pace())
	}
	return err
}

// extend reads on until the trail has every version that was committed by a moment.
func (t *trail) extend(c Case, key string, path []string, firstTainted, moment hlc.Timestamp) error {
	if len(t.steps) < 2 || t.steps[1].version != firstTainted {
		before, err := c.History.VersionAt(key, firstTainted-1)
		if err == nil {
			err = t.begin(c, path, before, firstTainted)
		}
		if err != nil {
			t.steps = nil
			return err
		}
	}
	last := t.steps[len(t.steps)-1]
	if last.commit > moment {
		return c.Pace()
	}
	for later, err := range c.History.KeyVersions(key, store.Range{After: last.version, UpTo: hlc.Max}) {
		var made *change.Change
		var sortKey string
		if err == nil {
			made, err = c.History.ChangeWithoutReads(later.Version)
		}
		if err == nil {
			sortKey, err = c.sortKeyAt(later.Version, path)
		}
		if err != nil {
			return err
		}
		if made.Op == change.Revert || made.Op == change.Resolve {
			t.restores = append(t.restores, int32(len(t.steps)))
		}
		t.add(Made{later.Version, made.Commit()}, sortKey)
		if err := c.Pace(); err != nil || made.Commit() > moment {
			return err
		}
	}
	return c.Pace()
}

// places visits each sort key by which a lookup reads the key during one of its spells, and between which moments. An empty one has no place.
func (t *trail) places(s Spell, visit func(sortKey string, from, until hlc.Timestamp)) {
	placeOf := func(version hlc.Timestamp) int32 {
		return int32(sort.Search(len(t.steps), func(i int) bool { return t.steps[i].version >= version }))
	}
	begin, end, until := placeOf(s.From), placeOf(s.Until), hlc.Max
	if int(end) < len(t.steps) {
		until = t.steps[end].commit
	}
	if begin == end {
		return
	}
	// The place that it had at one step counts from another.
	count := func(had, from int32) { visit(t.steps[had].sortKey, t.steps[from].commit, until) }
	count(begin-1, begin)
	for _, i := range between(t.moves, begin, end) {
		count(i, i)
	}
	if restores := between(t.restores, begin, end); len(restores) > 0 {
		count(0, restores[0])
		for _, i := range between(t.moves, 0, begin) {
			count(i, restores[0])
		}
	}
}

func between(sorted []int32, from, before int32) []int32 {
	i, _ := slices.BinarySearch(sorted, from)
	j, _ := slices.BinarySearch(sorted, before)
	return sorted[i:j]
}
