package target

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// SparesReverts reports whether a selector shows that none of its targets is a revert.
func SparesReverts(sel *recantpb.Selector) bool {
	s := NewSet(sel, 0)
	return s.listed == nil && !s.reverts
}

// RevertsFrom returns a version below which none of a key's targets is a revert.
func (s *Set) RevertsFrom(key string) hlc.Timestamp {
	if s.reverts {
		return 0
	}
	from := hlc.Max
	for _, versions := range [][]hlc.Timestamp{s.listed[key], s.extra} {
		if s.listed != nil && len(versions) > 0 {
			from = min(from, versions[0])
		}
	}
	return from
}

// Undoes returns the rollback whose reverts are the only targets, or "".
func (s *Set) Undoes() string {
	if s.matcher == nil {
		return ""
	}
	return s.matcher.Rollback
}
