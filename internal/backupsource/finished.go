package backupsource

import (
	"context"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// finishedRow, in the control group, has the cut of the newest backup that was stored whole. It is no part of
// history, so a backup adds nothing to the next, and a restored cluster starts with none.
const finishedRow = "backup"

// Finished keeps the time of the last backup, for alerts. Callers do the storing, so it takes their word.
type Finished struct {
	router *route.Router
	host   *replica.Host
	note   *route.Method[*recantpb.FinishBackupRequest, *recantpb.FinishedBackup]
}

// NewFinished registers its method with a router.
func NewFinished(rt *route.Router, host *replica.Host) *Finished {
	return &Finished{rt, host, route.Register(rt, "backup.Finish", route.Leader|route.Writes, serveFinish)}
}

// FinishBackup notes a backup's cut, unless a later one is known.
func (f *Finished) FinishBackup(ctx context.Context, req *recantpb.FinishBackupRequest) (*recantpb.FinishedBackup, error) {
	if req.Cut == 0 {
		return nil, recantpb.Invalidf("cut must be that of the backup's checkpoint")
	}
	if err := f.router.Clock().Admit(ctx, hlc.Timestamp(req.Cut)); err != nil {
		return nil, err
	}
	return f.note.Call(ctx, cluster.ControlGroup, req)
}

func serveFinish(ctx context.Context, r *replica.Replica, req *recantpb.FinishBackupRequest) (*recantpb.FinishedBackup, error) {
	finished := &recantpb.FinishedBackup{}
	return finished, r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		row, err := w.Row(store.Control, finishedRow)
		if finished.Newest = max(cutIn(row), req.Cut); err == nil {
			w.SetRow(store.Control, finishedRow, binary.BigEndian.AppendUint64(nil, finished.Newest))
		}
		return err
	})
}

// Newest returns zero if no backup has finished, or if this node holds no replica of the control group.
func (f *Finished) Newest() hlc.Timestamp {
	r := f.host.Replica(cluster.ControlGroup)
	if r == nil {
		return 0
	}
	row, _ := r.Store().Row(store.Control, finishedRow) // damage is reported as such
	return hlc.Timestamp(cutIn(row))
}

func cutIn(row []byte) uint64 {
	if len(row) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(row)
}
