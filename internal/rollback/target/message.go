package target

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// SetOf returns the set that a message between nodes describes, without any group's extra targets.
func SetOf(t *pb.Targets) *Set {
	return NewSet(t.GetSelect(), hlc.Timestamp(t.GetCut()))
}
