// Package review works out what a person needs to know to settle a conflict: who changed which
// fields after the bad change, and what each action would write. It reads one key's history, and
// its answers for a given version never change, unless they say that they are undecided.
package review

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// History is the store of the key's group.
type History interface {
	Change(version hlc.Timestamp) (*change.Change, error)
	// ValueIn returns nil for an absent value and for version zero. It may overwrite buf.
	ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error)
	// Floor is the time up to which changes may have left for the archive.
	Floor() hlc.Timestamp
}

// Case is what the trace knows of a conflict at one moment.
type Case struct {
	*recantpb.Conflict
	// Head is the key's newest version, and Onset the first that a restore would discard.
	Head, Onset hlc.Timestamp
	// Flagged are ascending ranges, in which every version is a target or flagged. While the conflict is
	// open, they cover the line from the onset on.
	Flagged []store.Range
}

// Profile is what many conflicts have in common. Its lists are sorted.
type Profile struct {
	// Actors and Fields are those of the flagged changes on the line from the onset on, and of any older
	// ones that a restore would discard.
	Actors, Fields []string
	TargetFields   []string
	// NoMerge says why merge is not offered, and is empty if it is.
	NoMerge string
	// MayBeLinked is false if a merge is sure to take back no part of a transaction.
	MayBeLinked bool
}

// Findings is the result of reading one conflict's history.
type Findings struct {
	Profile
	// Bad is the newest target on the line from the onset on, and Base the version before the oldest.
	Bad, Base hlc.Timestamp
	// Current is the value at the head.
	Current []byte
	// Undecided, unless it is nil, is why the archive could not be asked whether a merge is sound. None is offered then,
	// but that answer may change: it must not be remembered, nor choose what is done with the conflict. The rest is whole.
	Undecided error

	line      *line
	baseValue []byte
	spoilt    jsondoc.Paths
	// untouched says that the key is linked, and has had only targets. To merge is then to revert it, even to no record.
	untouched bool
}

// Merged returns what a merge would write, or nil if none is offered.
func (f *Findings) Merged() []byte {
	if f.NoMerge != "" || f.untouched && len(f.baseValue) == 0 {
		return nil
	}
	if f.untouched {
		return f.baseValue
	}
	return f.spoilt.Restore(f.Current, f.baseValue)
}

// No more than MaxChanges of one key's line are read, and no more than MaxValueBytes of their values. Either is
// a few seconds' work. A profile that lacks something has Unread in the list, so that no filter takes it for the whole.
const (
	MaxChanges    = 200_000
	MaxValueBytes = 256 << 20
	Unread        = names.More
)

// The reasons for offering no merge.
const (
	notEdited  = "merge is only for an edited key"
	noTarget   = "no target is left to undo since the last resolve"
	notObjects = "the record has been absent, or not an object"
	overlap    = "a later change touched a field that a target changed"
	omitted    = "a later change replaced the whole record, and also left out a field that a target removed"
	offLine    = "another resolve took values from a version that has been undone"
	tooLong    = "the record has had 200,000 or more changes since the first target"
	tooMuch    = "the record's versions since the first target are too large to compare"
	tooLarge   = "the merged value would be too large"
	undecided  = "whether a merge is sound cannot be told until the archive is back"
)

// Buffers hold one conflict's values after another's. Otherwise a bulk merge would make several times
// the garbage that it writes, and the collector's cycles delay people. The zero Buffers is ready for use.
type Buffers struct{ last, spare, base []byte }

// Analyze reads a conflict's history from its onset. The findings' values last until b is used again.
func Analyze(h History, isTarget func(*change.Change) bool, c Case, b *Buffers) (*Findings, error) {
	return analyze(h, isTarget, c, b, (*line).stranded)
}

// NeedsArchive is the NoMerge of findings that lack the changes below the onset.
const NeedsArchive = "some of the record's older changes cannot be read until the archive is back"

// Survey is Analyze for findings that are only shown. If the archive is away, it does without the changes below the onset, and says so.
func Survey(h History, isTarget func(*change.Change) bool, c Case, b *Buffers) (*Findings, error) {
	f, err := Analyze(h, isTarget, c, b)
	if !isArchiveAway(err) {
		return f, err
	}
	if f, err = analyze(h, isTarget, c, b, func(*line, Case) ([]link, error) { return nil, errTooLong }); err == nil {
		f.NoMerge = NeedsArchive
	}
	return f, err
}

func analyze(h History, isTarget func(*change.Change) bool, c Case, b *Buffers, stranded func(*line, Case) ([]link, error)) (*Findings, error) {
	l, err := readLine(h, isTarget, c)
	if err == nil {
		err = l.useSources(c.Onset)
	}
	if err != nil {
		return nil, err
	}
	f, values := &Findings{line: l}, lastValue{history: h, buffers: b}
	a := newAnalysis(f, c, b)
	older, err := stranded(l, c)
	if errors.Is(err, errTooLong) {
		a.actors.more, a.fields.more = true, true
	} else if err != nil {
		return nil, err
	}
	for _, link := range slices.Concat(older, l.links) {
		if a.note(link); values.bytes > MaxValueBytes {
			a.giveUp(tooMuch)
			a.fields.more, a.targetFields.more = true, true
			continue
		}
		before, beforeErr := values.at(link.prev)
		after, afterErr := values.at(link.version)
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return nil, err
		}
		if link.version < c.Onset {
			a.name(before, after)
		} else if err := a.compare(link, before, after); err != nil {
			return nil, err
		}
	}
	if f.Current, err = values.at(c.Head); err != nil {
		return nil, err
	}
	f.Actors, f.Fields, f.TargetFields = a.actors.sorted(), a.fields.sorted(), a.targetFields.sorted()
	if f.untouched = c.GetKind() == recantpb.ConflictKind_CONFLICT_KIND_LINKED && l.untouched(c); f.untouched {
		return f, nil
	}
	f.NoMerge, err = a.whyNoMerge()
	if isArchiveAway(err) {
		f.NoMerge, f.Undecided = undecided, err
		return f, nil
	}
	return f, err
}

// lastValue spares reading a value twice, as the end of one change and the start of the next.
type lastValue struct {
	history History
	version hlc.Timestamp
	value   []byte
	buffers *Buffers
	// bytes counts all that have been read.
	bytes int
}

// at returns a value that lasts through the next call.
func (l *lastValue) at(version hlc.Timestamp) (_ []byte, err error) {
	if version != l.version {
		l.version = version
		if l.value, err = l.history.ValueIn(l.buffers.spare, version); l.value != nil {
			l.buffers.last, l.buffers.spare = l.value, l.buffers.last
		}
		l.bytes += len(l.value)
	}
	return l.value, err
}
