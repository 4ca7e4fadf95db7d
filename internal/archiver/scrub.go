package archiver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/archiver/archiverpb"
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
		return false, a.checkMarker(ctx, job, r)
	}
	layout := a.host.Layout()
	a.mu.Lock()
	copies := !layout.Archive.Off && p.copyError == nil
	a.mu.Unlock()
	if uncopied, err := store.Uncopied(r.Store(), holdsIn(layout)); err != nil || uncopied > 0 && copies { // the copying reads them all
		return false, err
	}
	if time.Since(p.rechecked) >= a.pause() {
		found, err := r.Store().RecheckArchive(ctx, job)
		p.rechecked = time.Now()
		if err := cmp.Or(a.record(ctx, job, r, found), err); err != nil {
			return false, err
		}
	}
	every := min(max(a.host.Layout().Archive.KeepLocal, shortestBetweenPasses), longestBetweenPasses)
	found, err := r.Store().ScrubArchive(ctx, job, hlc.FromTime(a.host.Clock.Agreed()), every, a.neighbours(ctx, job, r))
	err = cmp.Or(a.record(ctx, job, r, found), err)
	return found.More && err == nil, cmp.Or(err, a.checkMarker(ctx, job, r))
}

// neighbours returns a way to ask which bundles the group before this one lists, or nil if it can list none of the same.
// The heirs that share a bundle have adjacent shards, so each leaves it to the one before, and only the first reads it. One
// that gets no answer from a leader there reads it too.
func (a *Archiver) neighbours(ctx context.Context, job archive.Job, r *replica.Replica) func(keys [][]byte) []string {
	layout := a.host.Layout()
	own := layout.RangeOf(r.ID())
	if own.First == own.Stored().First {
		return nil
	}
	return func(keys [][]byte) []string {
		job.Pause()
		ctx, cancel := context.WithTimeout(ctx, answerWithin)
		defer cancel()
		if reply, err := a.listed.Call(ctx, layout.Ranges.Holding(own.First-1).Group, &archiverpb.BundleKeys{Keys: keys}); err == nil {
			return reply.Names
		}
		return nil
	}
}

// serveListed lists nothing for a leader that is healing, as that does not scrub.
func serveListed(_ context.Context, r *replica.Replica, req *archiverpb.BundleKeys) (*archiverpb.BundleNames, error) {
	if !workable(r.Store()) {
		return &archiverpb.BundleNames{}, nil
	}
	names, err := r.Store().BundleNames(req.Keys)
	return &archiverpb.BundleNames{Names: names}, err
}

// checkMarker looks once in a round for the whole node. Otherwise a lost marker would show only when history next has to leave,
// and a follower or a mirror that cannot see the archive would read from a backup's place, or fail, only once it leads.
func (a *Archiver) checkMarker(ctx context.Context, job archive.Job, r *replica.Replica) error {
	settings := a.host.Layout().Archive
	if settings.Off {
		return nil
	}
	if time.Since(a.markerChecked) >= a.pause() || a.markerSought != settings.Marker {
		a.markerError, a.markerChecked, a.markerSought = r.Store().CheckArchiveMarker(ctx, job), time.Now(), settings.Marker
	}
	return a.markerError
}

func (a *Archiver) record(ctx context.Context, job archive.Job, r *replica.Replica, found *store.ArchiveFindings) error {
	meaning := "the archive has lost history, which must be put back from a replica of the bucket or from a backup"
	// An empty mount point lacks every bundle too. They still count as bad, since an archive that was wiped looks the same.
	if a.host.Layout().Archive.Marker == "" {
		meaning = "the backup that the cluster was restored from lacks some of its history; see that its place is mounted, and run recant backup check"
	} else if len(found.Bad) > 0 && r.Store().CheckArchiveMarker(ctx, job) != nil {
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
