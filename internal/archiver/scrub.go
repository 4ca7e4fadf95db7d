package archiver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive"
)

// A pass over a group's bundles begins as often as history stays local, within these bounds. Each reads the
// whole archive, which a provider may charge for.
const shortestBetweenPasses, longestBetweenPasses = 5 * time.Second, 30 * 24 * time.Hour

// scrub goes on with the pass over the bundles of a group that this node leads.
func (a *Archiver) scrub(ctx context.Context, job archive.Job, r *replica.Replica, p *progress) (more bool, _ error) {
	if r.LeadTerm() == 0 {
		return false, nil
	}
	if time.Since(p.rechecked) >= a.pause() {
		found, err := r.Store().RecheckArchive(ctx, job)
		p.rechecked = time.Now()
		if err := cmp.Or(a.record(ctx, job, r, found), err); err != nil {
			return false, err
		}
	}
	every := min(max(a.host.Layout().Archive.KeepLocal, shortestBetweenPasses), longestBetweenPasses)
	found, err := r.Store().ScrubArchive(ctx, job, hlc.FromTime(a.host.Clock.Agreed()), every)
	err = cmp.Or(a.record(ctx, job, r, found), err)
	return found.More && err == nil, cmp.Or(err, a.checkMarker(ctx, job, r))
}

// checkMarker looks once in a round for the whole node. Otherwise a lost marker would show only when history next has to leave.
func (a *Archiver) checkMarker(ctx context.Context, job archive.Job, r *replica.Replica) error {
	if a.host.Layout().Archive.Off {
		return nil
	}
	if time.Since(a.markerChecked) >= a.pause() {
		a.markerError, a.markerChecked = r.Store().CheckArchiveMarker(ctx, job), time.Now()
	}
	return a.markerError
}

func (a *Archiver) record(ctx context.Context, job archive.Job, r *replica.Replica, found *store.ArchiveFindings) error {
	meaning := "the archive has lost history, which must be put back from a replica of the bucket or from a backup"
	// An empty mount point lacks every bundle too. They still count as bad, since an archive that was wiped looks the same.
	if len(found.Bad) > 0 && r.Store().CheckArchiveMarker(ctx, job) != nil {
		meaning = "a bundle is missing or altered, and the archive's marker cannot be read either, so it may only be unmounted; look at that before putting history back"
	}
	job.Pause()
	for _, err := range found.Bad {
		if errors.Is(err, archive.ErrUnreadable) {
			a.host.Log.Error("the archive answers, but does not give a bundle; look at that object's permissions, key and storage class", "shards", r, "error", err)
		} else {
			a.host.Log.Error(meaning, "shards", r, "error", err)
		}
	}
	for _, name := range found.Mended {
		a.host.Log.Warn("a bundle that was missing, altered or unreadable is sound again", "shards", r, "bundle", name)
	}
	if found.Empty() {
		return nil
	}
	return commit(ctx, r, func(w *store.Writer) error { w.RecordFindings(found); return nil })
}
