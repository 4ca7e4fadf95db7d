package store

import (
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// form says how a link holds its value.
type form byte

const (
	formAbsent      form = iota
	formInline           // the payload is the value
	formCopy             // the value is in the copy column
	formDelta            // the payload is a delta from base's value
	formDeltaOnCopy      // the same, and base is a formCopy, so its link need not be read
)

// The first byte of a link: its form, its depth, and which versions are left out as repeats.
const (
	linkFormMask   = 0x07
	linkDepthShift = 3
	linkDepthMask  = 0x07
	linkSkipIsPrev = 0x40
	linkBaseIsSkip = 0x80
)

// link is a record of the data column: one version's value, and its place in its key's history.
type link struct {
	version hlc.Timestamp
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

func (l *link) isDelta() bool { return l.form >= formDelta }

// deltaForm returns the form of a delta whose base is l.
func (l *link) deltaForm() form {
	if l.form == formCopy {
		return formDeltaOnCopy
	}
	return formDelta
}

func (l *link) append(dst []byte) []byte {
	flags := byte(l.form) | byte(l.depth)<<linkDepthShift
	if l.skip == l.prev {
		flags |= linkSkipIsPrev
	}
	if l.base == l.skip || !l.isDelta() {
		flags |= linkBaseIsSkip
	}
	dst = binary.AppendUvarint(append(codec.AppendBytes(dst, l.actor), flags), l.ordinal)
	dst = appendOlder(dst, l.version, l.prev)
	if flags&linkSkipIsPrev == 0 {
		dst = appendOlder(dst, l.version, l.skip)
	}
	if flags&linkBaseIsSkip == 0 {
		dst = appendOlder(dst, l.version, l.base)
	}
	return append(dst, l.payload...)
}

// decodeLink returns a link that aliases record.
func decodeLink(version hlc.Timestamp, record []byte) (link, error) {
	r := codec.NewReader(record)
	l := link{version: version, actor: r.Bytes()}
	flags := r.Byte()
	l.form, l.depth = form(flags&linkFormMask), int(flags>>linkDepthShift&linkDepthMask)
	l.ordinal, l.prev = r.Uvarint(), readOlder(&r, version)
	if l.skip = l.prev; flags&linkSkipIsPrev == 0 {
		l.skip = readOlder(&r, version)
	}
	if l.base = l.skip; flags&linkBaseIsSkip == 0 {
		l.base = readOlder(&r, version)
	}
	l.payload = r.Rest()
	if r.Failed() || l.form > formDeltaOnCopy {
		return link{}, codec.Damaged("the link for %v is malformed", version)
	}
	return l, nil
}
