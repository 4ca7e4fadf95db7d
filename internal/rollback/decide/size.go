package decide

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// A unit's size counts each key's revert, whether that has been made, is yet to be, or has been prevented by an edit.
// So a unit that is too large stays so, for any driver that comes back to it.

// swap is the version that a revert replaces, and the one that it restores.
type swap struct{ replaces, restores hlc.Timestamp }

// measure gives a key of a unit the size of its revert. It reads no value for the sake of a limit that a caller's
// transaction has already been held to.
func (w *worker) measure(ctx context.Context, j *pb.Judged, t *tied, s swap) error {
	g := w.replica.Store()
	joined, ofUnit := t.GetSeveral() || t.targets > 1, t.first.op == change.Revert || t.first.op == change.Resolve
	archived := s.restores != 0 && s.restores <= g.Floor()
	// Only then does a revert touch its values, which bears on how many may share a commit.
	laborious := !w.req.GetPass().GetDry() && (g.Indexed(t.GetKey()) || archived)
	if !joined && !ofUnit && !laborious {
		return nil
	}
	var replaced []byte
	restored, err := g.Value(s.restores)
	if joined {
		j.Bytes = uint32(len(restored))
	}
	if err == nil {
		replaced, err = g.Value(s.replaces)
		j.Archived = archived
		j.OldBytes, j.IndexBytes = uint32(len(replaced)+len(restored))-j.GetBytes(), uint32(g.Catalog().RowBytes(t.GetKey(), replaced, restored))
	}
	w.job.Handled(len(replaced) + len(restored))
	return cmp.Or(err, w.job.Step(ctx))
}

// sizeOf returns that of a unit's reverts, each of which has so many bytes of names and reason.
func sizeOf(keys []judged, notesEach int) (size footprint.Size) {
	for _, k := range keys {
		size = size.Plus(footprint.Size{Old: int(k.GetOldBytes()), New: int(k.GetBytes()), Notes: len(k.GetTie().GetKey()) + notesEach, Index: int(k.GetIndexBytes())})
	}
	return size
}

// tooLarge goes by what an earlier driver found, once some group has begun to close the unit. Indexes may have come or gone since.
func (d *unitDriver) tooLarge(batch uint32, keys []judged, size footprint.Size) bool {
	if !slices.ContainsFunc(keys, func(k judged) bool { return k.closed }) {
		return !size.FitsUnit()
	}
	size.Index = 0
	return !size.FitsUnit() || isAmong(d.large, batch, keys[0].GetTie().GetUnit())
}

func isAmong(units []*pb.UnitOfBatch, batch, unit uint32) bool {
	return slices.ContainsFunc(units, func(u *pb.UnitOfBatch) bool { return u.GetBatch() == batch && u.GetUnit() == unit })
}

// archivedWork is added for each value from the archive. Its fragment is repeated for it, and it may be built from a far larger one.
const archivedWork = 32 << 10

// workOf returns what a unit's reverts take of a bundle.
func workOf(reverts []*pb.Judged, size footprint.Size) int {
	work := size.Work()
	for _, j := range reverts {
		if j.GetArchived() {
			work += archivedWork
		}
	}
	return work
}

// countLarge adds a key of a unit that is too large to a tally.
func (w *worker) countLarge(tally *pb.Tally, t *tied) {
	tally.InLargeUnits++
	if t.GetUnit() != largeUnits && !isAmong(tally.GetLarge(), tally.GetBatch(), t.GetUnit()) {
		tally.Large = append(tally.Large, &pb.UnitOfBatch{Batch: tally.GetBatch(), Unit: t.GetUnit()})
	}
	shared := &pb.SharedKey{Key: t.GetKey(), UnitKeys: t.GetKeys(), Targets: t.targets}
	if t.GetSeveral() && record.SharedKeyOf(shared).Beats(record.SharedKeyOf(tally.GetShared())) {
		tally.Shared = shared
	}
}
