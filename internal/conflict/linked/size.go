package linked

import (
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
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

// foresee gives a review the size of a key's resolve. It may go without, as it needs less of the archive than a resolve does.
func (x *examiner) foresee(e *pb.Examined, c review.Case) {
	if d, _, err := x.Draft(c, x.req.GetAction(), nil, false); err == nil {
		e.OldBytes, e.NewBytes = d.GetBytes()-uint32(len(d.GetValue())), uint32(len(d.GetValue()))
		e.IndexBytes, _ = x.indexBytes(e.GetKey(), d)
	}
}

// indexBytes returns the size of the rows that a draft would write in indexes.
func (x *examiner) indexBytes(key string, d *pb.Draft) (uint32, error) {
	if d.GetBytes() == 0 || !x.Group.Indexed(key) {
		return 0, nil
	}
	current, err := x.Value(hlc.Timestamp(d.GetReplaces()))
	return uint32(x.Group.Catalog().RowBytes(key, current, d.GetValue())), err
}
