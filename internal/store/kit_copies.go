package store

// A kit is written again for each change, and again by sweeps. Most of its bytes are the copy, which edits seldom replace.
// Past some size, to carry that along costs more than a second read does. Such a kit only names its copy, which stays in
// history. journal/kits-without-copies.md has the figures.
//
// That is safe wherever it is safe to have no kit, since a reader takes from history whatever a kit lacks. So it is never done at
// or below a floor, and a kit that is sent to another replica is whole.

import (
	"cmp"
	"math"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// copyLimit is the size of the largest copy that a kit holds.
type copyLimit int

const (
	anyCopy copyLimit = math.MaxInt
	noCopy  copyLimit = 0

	usualCopyLimit = 1280
)

// copyLimitOf returns the limit for a group's new kits above its floor. With an archive, most copies are below the floor or soon
// will be, and a reader would have to search for them.
func copyLimitOf(g *Group) copyLimit {
	opts := &g.store.opts
	if !opts.ActiveFormat().Has(format.KitsWithoutCopies) || g.Floor() != 0 || opts.Archive.Horizon(hlc.Max) != 0 {
		return anyCopy
	}
	return copyLimit(cmp.Or(opts.KitCopyBytes, usualCopyLimit))
}

// namedCopy returns the version of the copy that an encoded kit only names, or zero. That is an empty record, which no copy is.
func namedCopy(version hlc.Timestamp, encoded []byte) hlc.Timestamp {
	r := codec.NewReader(encoded)
	for at := version; at != 0; {
		at = readOlder(&r, at)
	}
	for r.More() {
		if column, distance, record := r.Byte(), r.Uvarint(), r.Bytes(); column == copyColumn && len(record) == 0 && !r.Failed() {
			return version - hlc.Timestamp(distance)
		}
	}
	return 0
}

// outdated reports whether a kit in memory only names its copy, and the floor has since risen over it. The one on the disk then holds the copy.
func outdated(g *Group, version hlc.Timestamp, encoded []byte) bool {
	return version <= g.Floor() && namedCopy(version, encoded) != 0
}

// limitThatGave returns the limit under which a sound kit would be built again as it is.
func limitThatGave(version hlc.Timestamp, encoded []byte) copyLimit {
	if namedCopy(version, encoded) != 0 {
		return noCopy
	}
	return anyCopy
}
