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
}

// ScanOf is the inverse of Proto.
func ScanOf(s *recantpb.ScanRange) Scan {
	return Scan{Prefix: s.GetPrefix(), After: s.GetAfter(), Through: s.GetThrough(), AsOf: hlc.Timestamp(s.GetAsOf())}
}

// Proto returns the scan as callers see it.
func (s Scan) Proto() *recantpb.ScanRange {
	return &recantpb.ScanRange{Prefix: s.Prefix, After: s.After, Through: s.Through, AsOf: uint64(s.AsOf)}
}

// Place returns -1 if a key sorts before the range, 0 if it is in it, and +1 if it sorts after it.
func (s Scan) Place(key string) int {
	switch {
	case key <= s.After || key < s.Prefix:
		return -1
	case s.Through != "" && key > s.Through || !strings.HasPrefix(key, s.Prefix):
		return +1
	}
	return 0
}
