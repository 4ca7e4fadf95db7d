package change

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func (c *Change) isOlder(read Ref) bool { return read.Key == c.Key && read.Version < c.Prev }

// Drawn returns the versions of its own key that a resolve read, below the one that it replaced. Other changes have none.
func (c *Change) Drawn() (versions []hlc.Timestamp) {
	if c.Op != Resolve {
		return nil
	}
	for _, read := range c.Reads {
		if c.isOlder(read) {
			versions = append(versions, read.Version)
		}
	}
	return versions
}

// ScannedAt returns the moments of those of a resolve's scans and lookups that may have shown it such a version.
func (c *Change) ScannedAt() (moments []hlc.Timestamp) {
	for _, scan := range c.Scans {
		if c.Op == Resolve && scan.AsOf < c.Prev && scan.Place(c.Key) == 0 {
			moments = append(moments, scan.AsOf)
		}
	}
	return moments
}

// Suspects returns Reads in the order in which a trace blames them. That is as declared, but a resolve's drawn
// versions come first, from the oldest on, since its trail goes on at the first of those that is tainted.
func (c *Change) Suspects() []Ref {
	if c.Op != Resolve {
		return c.Reads
	}
	return c.drawnFirst()
}

func (c *Change) drawnFirst() []Ref {
	rank := func(read Ref) hlc.Timestamp {
		if c.isOlder(read) {
			return read.Version
		}
		return hlc.Max
	}
	reads := slices.Clone(c.Reads)
	slices.SortStableFunc(reads, func(a, b Ref) int { return cmp.Compare(rank(a), rank(b)) })
	return reads
}
