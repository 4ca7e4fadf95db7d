package store

import (
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// form says how a revision holds its value.
type form byte

const (
	formAbsent      form = iota
	formInline           // the payload is the value
	formCopy             // the value is in the copy column
	formDelta            // the payload is a delta from base's value
	formDeltaOnCopy      // the same, and base is a formCopy, so its revision need not be read
)

// The first byte of a revision: its form, its depth, and which versions are left out as repeats.
const (
	revisionFormMask   = 0x07
	revisionDepthShift = 3
	revisionDepthMask  = 0x07
	revisionSkipIsPrev = 0x40
	revisionBaseIsSkip = 0x80
	// revisionCommitsEarlier is no form. It stands before the flags, with a commit time that is below the version.
	revisionCommitsEarlier = 0x07
)

// revision is a record of the data column: one version's value, and its place in its key's history.
type revision struct {
	version hlc.Timestamp
	// commit is when the version takes effect, or zero if that is at the version itself.
	commit hlc.Timestamp
	// ordinal counts the key's earlier versions.
	ordinal uint64
	// prev is the version with ordinal n-1, and skip the one with ordinal n&(n-1). Both are zero in
	// a key's first version.
	prev, skip hlc.Timestamp
	actor      []byte

	form form
	// depth is the number of deltas between this value and a whole one.
	depth   int
	base    hlc.Timestamp
	payload []byte
}

func (l *revision) isDelta() bool { return l.form.isDelta() }

func (f form) isDelta() bool { return f >= formDelta }

// ofDeltaOnIt returns the form of a delta whose base has this one.
func (f form) ofDeltaOnIt() form {
	if f == formCopy {
		return formDeltaOnCopy
	}
	return formDelta
}

func (l *revision) append(dst []byte) []byte {
	flags := byte(l.form) | byte(l.depth)<<revisionDepthShift
	if l.skip == l.prev {
		flags |= revisionSkipIsPrev
	}
	if l.base == l.skip || !l.isDelta() {
		flags |= revisionBaseIsSkip
	}
	if dst = codec.AppendBytes(dst, l.actor); l.commit != 0 {
		dst = appendOlder(append(dst, revisionCommitsEarlier), l.version, l.commit)
	}
	dst = binary.AppendUvarint(append(dst, flags), l.ordinal)
	dst = appendOlder(dst, l.version, l.prev)
	if flags&revisionSkipIsPrev == 0 {
		dst = appendOlder(dst, l.version, l.skip)
	}
	if flags&revisionBaseIsSkip == 0 {
		dst = appendOlder(dst, l.version, l.base)
	}
	return append(dst, l.payload...)
}

// decodeRevision returns a revision that aliases record.
func decodeRevision(version hlc.Timestamp, record []byte) (revision, error) {
	r := codec.NewReader(record)
	l := revision{version: version, actor: r.Bytes()}
	flags := r.Byte()
	if flags == revisionCommitsEarlier {
		l.commit, flags = readOlder(&r, version), r.Byte()
	}
	l.form, l.depth = form(flags&revisionFormMask), int(flags>>revisionDepthShift&revisionDepthMask)
	l.ordinal, l.prev = r.Uvarint(), readOlder(&r, version)
	if l.skip = l.prev; flags&revisionSkipIsPrev == 0 {
		l.skip = readOlder(&r, version)
	}
	if l.base = l.skip; flags&revisionBaseIsSkip == 0 {
		l.base = readOlder(&r, version)
	}
	l.payload = r.Rest()
	if r.Failed() || l.form > formDeltaOnCopy {
		return revision{}, codec.Damaged("the revision for %v is malformed", version)
	}
	return l, nil
}
