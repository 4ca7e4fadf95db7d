package linked

import (
	"github.com/harbor-mutual/recant/internal/base/footprint"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// sizeOf returns that of a key's resolve.
func sizeOf(e *pb.Examined) footprint.Size {
	size := footprint.Size{Old: int(e.GetOldBytes()), New: int(e.GetNewBytes()), Index: int(e.GetIndexBytes())}
	if d := e.GetDraft(); d != nil {
		size.Old, size.New = int(d.GetBytes())-len(d.GetValue()), len(d.GetValue())
	}
	return size
}
