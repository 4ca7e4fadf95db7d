package change

import (
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Scan is a declared scan. It reads, for each key in its range, the version that was current at
// AsOf, deletions included.
type Scan struct {
	// The range has the keys with Prefix that are above After and at or below Through.
	// An empty bound leaves that end open.
	Prefix, After, Through string
	AsOf                   hlc.Timestamp
	// These are for a lookup, as in recantpb.ScanRange.
	Field, Equals, From, To string
}

// IsLookup reports whether the scan went by a field. It then reads only some of the keys with Prefix.
func (s Scan) IsLookup() bool { return s.Field != "" }

// Clone returns a scan that shares no memory with s, and the length of its text.
func (s Scan) Clone() (_ Scan, bytes int) {
	for _, text := range [...]*string{&s.Prefix, &s.After, &s.Through, &s.Field, &s.Equals, &s.From, &s.To} {
		*text, bytes = strings.Clone(*text), bytes+len(*text)
	}
	return s, bytes
}

// ScanOf is the inverse of Proto.
func ScanOf(s *recantpb.ScanRange) Scan {
	return Scan{
		Prefix: s.GetPrefix(), After: s.GetAfter(), Through: s.GetThrough(), AsOf: hlc.Timestamp(s.GetAsOf()),
		Field: s.GetField(), Equals: string(s.GetEquals()), From: string(s.GetFrom()), To: string(s.GetTo()),
	}
}

// Proto returns the scan as callers see it.
func (s Scan) Proto() *recantpb.ScanRange {
	return &recantpb.ScanRange{
		Prefix: s.Prefix, After: s.After, Through: s.Through, AsOf: uint64(s.AsOf),
		Field: s.Field, Equals: []byte(s.Equals), From: []byte(s.From), To: []byte(s.To),
	}
}

// Place returns -1 if a key sorts before the range, 0 if it is in it, and +1 if it sorts after it. A lookup may read any key with its prefix.
func (s Scan) Place(key string) int {
	if s.IsLookup() {
		s.After, s.Through = "", ""
	}
	switch {
	case key <= s.After || key < s.Prefix:
		return -1
	case s.Through != "" && key > s.Through || !strings.HasPrefix(key, s.Prefix):
		return +1
	}
	return 0
}
