package cluster

import (
	"github.com/harbor-mutual/recant/recantpb"
)

// Branches has a stamp for each version at which a vouch in format 2 went on from an old layout. A disk from before
// that vouch may know other layouts under the same versions. No new branch is ever begun.
type Branches map[uint64]uint64

// ErrParted refuses a layout that does not follow from the one in hand, whatever its version.
var ErrParted = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "two layouts of this cluster have parted at a recovery")

// PartedFrom reports whether neither of l and another layout follows from the other.
func (l *Layout) PartedFrom(epoch string, version uint64, branches Branches) bool {
	both := min(l.Version, version)
	return epoch != l.Epoch || !l.Branches.within(branches, both) || !branches.within(l.Branches, both)
}

// within reports whether other has all those that began up to a version.
func (b Branches) within(other Branches, version uint64) bool {
	for began, stamp := range b {
		if theirs, ok := other[began]; began <= version && (!ok || theirs != stamp) {
			return false
		}
	}
	return true
}
