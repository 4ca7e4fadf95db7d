// Package review works out what a person needs to know to settle a conflict: who changed which
// fields after the bad change, and what each action would write. It reads one key's history, and
// its answers for a given version never change.
package review

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// History is the store of the key's group.
type History interface {
	Change(version hlc.Timestamp) (*change.Change, error)
	// ValueIn returns nil for an absent value and for version zero. It may overwrite buf.
	ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error)
}

// Case is what the trace knows of a conflict at one moment.
type Case struct {
	*recantpb.Conflict
	// Head is the key's newest version, and Onset its first target or flagged change since the last resolve.
	Head, Onset hlc.Timestamp
	// Flagged are ascending ranges, in which every version is a target or flagged.
	Flagged []store.Range
}

// Profile is what many conflicts have in common. Its lists are sorted.
type Profile struct {
	// Actors and Fields are those of the flagged changes from the onset on.
	Actors, Fields []string
	TargetFields   []string
	// NoMerge says why merge is not offered, and is empty if it is.
	NoMerge string
}

// Findings is the result of reading one conflict's history.
type Findings struct {
	Profile
	// Bad is the newest target on the line from the onset on, and Base the version before the oldest.
	Bad, Base hlc.Timestamp
	// Current is the value at the head.
	Current []byte

	baseValue []byte
	spoilt    jsondoc.Paths
}

// Merged returns what a merge would write, or nil if none is offered.
func (f *Findings) Merged() []byte {
	if f.NoMerge != "" {
		return nil
	}
	return f.spoilt.Restore(f.Current, f.baseValue)
}

// MaxChanges, a few seconds' work, is the most that is read of one key's line. A profile of a longer
// one is of its newest changes, and has Unread in each list, so that no filter takes it for the whole.
const (
	MaxChanges = 200_000
	Unread     = "(more)"
)

// The reasons for offering no merge.
const (
	notEdited  = "merge is only for an edited key"
	noTarget   = "no target is left to undo since the last resolve"
	notObjects = "the record has been absent, or not an object"
	overlap    = "a later change touched a field that a target changed"
	tooLong    = "the record has had 200,000 or more changes since the first target"
	tooLarge   = "the merged value would be too large"
)

// link is a change on the line that is a target or is flagged.
type link struct {
	version, prev hlc.Timestamp
	actor         string
	target        bool
}

// line returns the case's targets and flagged changes, oldest first, and whether that is all of them.
func (c Case) line(h History, isTarget func(*change.Change) bool) (links []link, whole bool, err error) {
	flagged, version, onset := c.Flagged, c.Head, max(c.Onset, 1)
	for read := 0; version >= onset && read < MaxChanges; read++ {
		at, err := h.Change(version)
		if err != nil {
			return nil, false, err
		}
		for len(flagged) > 0 && flagged[len(flagged)-1].After >= version {
			flagged = flagged[:len(flagged)-1]
		}
		target := isTarget(at)
		if !target && at.Op == change.Revert {
			version = at.Restores
			continue
		}
		if target || len(flagged) > 0 && version <= flagged[len(flagged)-1].UpTo {
			links = append(links, link{version, at.Prev, at.Actor, target})
		}
		version = at.Prev
	}
	slices.Reverse(links)
	return links, version < onset, nil
}

// Buffers hold one conflict's values after another's. Otherwise a bulk merge would make several times
// the garbage that it writes, and the collector's cycles delay people. The zero Buffers is ready for use.
type Buffers struct{ last, spare, base []byte }

// Analyze reads a conflict's history from its onset. The findings' values last until b is used again.
func Analyze(h History, isTarget func(*change.Change) bool, c Case, b *Buffers) (*Findings, error) {
	links, whole, err := c.line(h, isTarget)
	if err != nil {
		return nil, err
	}
	e := analysis{actors: set{}, fields: set{}, targetFields: set{}, objects: true, whole: whole, buffers: b}
	if !whole {
		e.actors[Unread], e.fields[Unread], e.targetFields[Unread] = true, true, true
	}
	values := lastValue{history: h, buffers: b}
	for _, l := range links {
		before, beforeErr := values.at(l.prev)
		after, afterErr := values.at(l.version)
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return nil, err
		}
		e.take(l, before, after)
	}
	f := &Findings{
		Bad: e.bad, Base: e.base, baseValue: e.baseValue, spoilt: e.spoilt,
		Profile: Profile{Actors: e.actors.sorted(), Fields: e.fields.sorted(), TargetFields: e.targetFields.sorted()},
	}
	if f.Current, err = values.at(c.Head); err != nil {
		return nil, err
	}
	f.NoMerge = e.whyNoMerge(c, f)
	return f, nil
}

// lastValue spares reading a value twice, as the end of one change and the start of the next.
type lastValue struct {
	history History
	version hlc.Timestamp
	value   []byte
	buffers *Buffers
}

// at returns a value that lasts through the next call.
func (l *lastValue) at(version hlc.Timestamp) (_ []byte, err error) {
	if version != l.version {
		l.version = version
		if l.value, err = l.history.ValueIn(l.buffers.spare, version); l.value != nil {
			l.buffers.last, l.buffers.spare = l.value, l.buffers.last
		}
	}
	return l.value, err
}

type set map[string]bool

func (s set) sorted() []string { return slices.Sorted(maps.Keys(s)) }

type analysis struct {
	actors, fields, targetFields set
	whole                        bool
	buffers                      *Buffers

	// The rest is about the line from its oldest target on. While the conflict is open, every change
	// in that stretch of an edited key is a target or is flagged.
	bad, base      hlc.Timestamp
	baseValue      []byte
	spoilt, edited jsondoc.Paths
	objects        bool
}

func (e *analysis) take(l link, before, after []byte) {
	names, paths := e.targetFields, &e.spoilt
	if l.target {
		if e.bad == 0 {
			e.buffers.base = append(e.buffers.base[:0], before...) // if it is absent, no merge needs it
			e.base, e.baseValue = l.prev, e.buffers.base
		}
		e.bad = l.version
	} else {
		e.actors[l.actor] = true
		names, paths = e.fields, &e.edited
	}
	for leaf := range jsondoc.EachLeaf(before, after) {
		names[leaf.Name()] = true
		if e.bad != 0 {
			paths.Add(leaf.Path)
		}
	}
	if e.bad != 0 && (!isObject(before) || !isObject(after)) {
		e.objects = false
	}
}

func isObject(value []byte) bool { return len(value) > 0 && value[0] == '{' }

func (e *analysis) whyNoMerge(c Case, f *Findings) string {
	switch {
	case c.GetKind() != recantpb.ConflictKind_CONFLICT_KIND_EDITED:
		return notEdited
	case !e.whole:
		return tooLong
	case e.bad == 0 || c.GetState() != recantpb.ConflictState_CONFLICT_STATE_OPEN:
		return noTarget
	case !e.objects:
		return notObjects
	case e.spoilt.Overlaps(&e.edited):
		return overlap
	case len(f.Current)+len(e.baseValue) > recantpb.MaxValueBytes && len(f.Merged()) > recantpb.MaxValueBytes:
		return tooLarge
	}
	return ""
}
