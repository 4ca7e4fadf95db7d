package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/harbor-mutual/recant/internal/archiver/archiverpb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/recantpb"
)

// copyRestored goes on copying a group's bundles from the backup that it was restored from, if this node leads it.
func (a *Archiver) copyRestored(ctx context.Context, job archive.Job, r *replica.Replica, p *progress) (more bool, _ error) {
	settings := a.host.Layout().Archive
	if settings.Backup == "" || settings.Off || r.LeadTerm() == 0 {
		return false, nil
	}
	found, done, err := p.copying.CopyRestored(ctx, job)
	if job.Pause(); done {
		if err := a.markedForAll(ctx, r, settings.Marker); err != nil {
			return false, err
		}
	}
	if !found.Empty() {
		if err := commit(ctx, r, func(w *store.Writer) error { w.RecordFindings(found); return nil }); err != nil {
			return false, err
		}
	}
	if done {
		a.host.Log.Info("the archive has all the history that was restored", "shards", r)
	}
	return found.More, err
}

// markedForAll fails unless every voter sees the archive. One that does not would go on reading from the backup, unnoticed.
func (a *Archiver) markedForAll(ctx context.Context, r *replica.Replica, marker string) error {
	for _, id := range r.Voters() {
		if _, err := a.marked.CallOn(ctx, id, r.ID(), &archiverpb.ReadBackRequest{Marker: marker}); err != nil {
			return fmt.Errorf("%s has not confirmed that it sees the archive: %s", a.host.Layout().Node(id).Name, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
		}
	}
	return nil
}

func (a *Archiver) serveMarked(ctx context.Context, r *replica.Replica, req *archiverpb.ReadBackRequest) (*archiverpb.ReadBack, error) {
	var other error
	if a.host.Layout().Archive.Marker != req.Marker {
		other = errors.New("the archive has just been set anew")
	}
	return &archiverpb.ReadBack{}, cmp.Or(other, r.Store().CheckArchiveMarker(ctx, archive.Job{Step: ctx.Err, Pause: func() {}}))
}
