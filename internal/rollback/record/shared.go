package record

import (
	"cmp"
	"strings"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// SharedKey is pb.SharedKey.
type SharedKey struct {
	Key      string `json:"key"`
	UnitKeys uint32 `json:"unit_keys"`
	Targets  uint64 `json:"targets"`
}

// SharedKeyOf returns the zero SharedKey for nil.
func SharedKeyOf(s *pb.SharedKey) SharedKey {
	return SharedKey{s.GetKey(), s.GetUnitKeys(), s.GetTargets()}
}

// Beats reports whether s is in a larger unit than another key, or else in more of its transactions.
func (s SharedKey) Beats(other SharedKey) bool {
	return cmp.Or(cmp.Compare(s.UnitKeys, other.UnitKeys), cmp.Compare(s.Targets, other.Targets), strings.Compare(other.Key, s.Key)) > 0
}
