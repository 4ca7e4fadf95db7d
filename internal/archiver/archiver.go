// Package archiver moves old history from a node's replicas to the archive, and scrubs what is there.
//
// store/archived.go has the steps and why they are safe. This package says when they are taken. Nothing else
// waits for it: while the archive fails, history stays on the replicas, and the node reports the problem.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/archiver/archiverpb"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive"
)

const (
	// Rounds that find nothing to do are an eighth of the time that history stays local apart, within these bounds.
	roundsPerKeep               = 8
	shortestPause, longestPause = 250 * time.Millisecond, 30 * time.Second
	// answerWithin is how long a replica has to say what it has read back, and a commit to succeed.
	answerWithin = 2 * time.Second
)

// Archiver works on all of a node's replicas, one at a time, so it holds at most two segments in memory, and its scrub and its copying from a backup each two more.
type Archiver struct {
	host     *replica.Host
	archive  *archive.Archive
	readBack *route.Method[*archiverpb.ReadBackRequest, *archiverpb.ReadBack]
	listed   *route.Method[*archiverpb.BundleKeys, *archiverpb.BundleNames]
	marked   *route.Method[*archiverpb.ReadBackRequest, *archiverpb.ReadBack]
	// Only the goroutine that moves history uses these.
	decisions *decisions
	readings  store.Readings

	// Only the scrub uses these.
	markerChecked time.Time
	markerSought  string
	markerError   error
	// Only the copying of a restored history uses this. It is the last marker that was not in the backup's place.
	outsideBackup string

	mu       sync.Mutex
	progress map[*replica.Replica]*progress
}

// progress is what is remembered of one replica.
type progress struct {
	// Only the goroutine that moves history uses these.
	work    *store.Archiving
	raising raising
	// mended is how far the reverts are known to need nothing from below the floor.
	mended hlc.Timestamp
	// Only the scrub uses this.
	rechecked time.Time
	// Only the copying of a restored history uses this.
	copying *store.Archiving

	// These need Archiver.mu.
	readBack                         store.SegmentCounts
	marker                           string // of the place that it read from
	moveError, scrubError, copyError error
}

// New registers its methods with the router.
func New(rt *route.Router, host *replica.Host, places *archive.Archive) *Archiver {
	a := &Archiver{host: host, archive: places, decisions: newDecisions(rt), readings: store.Readings{}, progress: map[*replica.Replica]*progress{}}
	a.readBack = route.Register(rt, "archiver.ReadBack", route.AnyReplica, a.serveReadBack)
	a.listed = route.Register(rt, "archiver.Listed", route.Leader, serveListed)
	a.marked = route.Register(rt, "archiver.Marked", route.AnyReplica, a.serveMarked)
	archiverpb.RegisterAfarServer(host.Peers.Services(), afar{archiver: a})
	return a
}

// Run works until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	var loops sync.WaitGroup
	// Among the exports it would starve, and the disk would fill, once auditors asked enough about old history.
	loops.Go(func() { a.loop(ctx, budget.Copy, a.move, func(p *progress) *error { return &p.moveError }) })
	loops.Go(func() { a.loop(ctx, budget.Upkeep, a.scrub, func(p *progress) *error { return &p.scrubError }) })
	loops.Go(func() { a.loop(ctx, budget.Copy, a.copyRestored, func(p *progress) *error { return &p.copyError }) })
	loops.Wait()
}

// task is one round's work on a replica. It reports whether there is more to do at once.
type task func(ctx context.Context, job archive.Job, r *replica.Replica, p *progress) (more bool, err error)

func (a *Archiver) loop(ctx context.Context, class budget.Class, do task, outcome func(*progress) *error) {
	pace := a.host.Budget.Start(class, "archive")
	job := archive.Job{Step: func() error { return pace.Step(ctx) }, Pause: pace.Pause}
	for ctx.Err() == nil {
		layout, newer := a.host.View.Watch()
		if len(layout.Archive.Locations) == 0 {
			select {
			case <-newer:
			case <-ctx.Done():
			}
			continue
		}
		again := false
		for _, r := range a.host.Replicas() {
			p := a.progressOf(r)
			if !a.host.Clock.Known() || !workable(r.Store()) {
				continue
			}
			more, err := do(ctx, job, r, p)
			pace.Pause()
			if ctx.Err() != nil || r.Dropped() || errors.Is(err, replica.ErrNotLeader) {
				err = nil
			}
			a.note(r, outcome(p), err)
			again = again || more
		}
		if !again {
			select {
			case <-time.After(a.pause()):
			case <-newer:
			case <-ctx.Done():
			}
		}
	}
}

func workable(g *store.Group) bool { return !g.Damaged() && g.Disowned() == nil && g.Whole() }

func (a *Archiver) pause() time.Duration {
	return min(max(a.host.Layout().Archive.KeepLocal/roundsPerKeep, shortestPause), longestPause)
}

func (a *Archiver) progressOf(r *replica.Replica) *progress {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.progress[r] == nil {
		for other := range a.progress {
			if other.Dropped() {
				delete(a.progress, other)
			}
		}
		a.progress[r] = &progress{work: r.Store().Archiving(), copying: r.Store().Archiving()}
		a.progress[r].work.Shared = a.readings
	}
	return a.progress[r]
}

// note keeps a round's outcome, and logs the first of a run of failures.
func (a *Archiver) note(r *replica.Replica, last *error, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil && *last == nil {
		a.host.Log.Warn("work on the archive has failed, and will be tried again", "shards", r, "error", err)
	}
	*last = err
}

// move takes each step that it can. One that fails does not hold up the others.
func (a *Archiver) move(ctx context.Context, job archive.Job, r *replica.Replica, p *progress) (more bool, _ error) {
	settings, g := a.host.Layout().Archive, r.Store()
	now := a.host.Clock.Now()
	before := now - min(now, hlc.Timestamp(settings.KeepLocal))
	if settings.Off {
		before = 0
	}
	leads := r.LeadTerm() != 0
	var uploadErr, releaseErr error
	if leads {
		more, uploadErr = a.upload(ctx, job, r, p, before)
	}
	if before = min(before, g.Applied().Stamp); g.HasTransactions() {
		before = a.decisions.unwantedUpTo(ctx, job, before, settings.KeepLocal)
	}
	readUpTo := before
	if !p.raising.due() { // a reading would be too old by then
		readUpTo = min(g.Floor(), before)
	}
	readBack, readErr := p.work.ReadBack(ctx, job, readUpTo)
	job.Pause()
	a.mu.Lock()
	more, p.readBack, p.marker = more || readBack != p.readBack, readBack, p.work.Marker()
	a.mu.Unlock()
	if leads {
		releaseErr = a.release(ctx, r, p, readBack)
	}
	raised, floorErr := a.raiseFloor(job, g, p, before)
	if floorErr == nil {
		p.mended, floorErr = g.MendFloor(p.mended, job.Step)
	}
	evictErr := p.work.Evict(min(g.Floor(), before))
	err := cmp.Or(uploadErr, readErr, releaseErr, floorErr, evictErr)
	if err == nil && !settings.Off {
		var shrunk bool
		shrunk, err = p.work.Shrink(ctx, job)
		more = more || shrunk
	}
	return (more || raised) && err == nil, err
}

func (a *Archiver) upload(ctx context.Context, job archive.Job, r *replica.Replica, p *progress, before hlc.Timestamp) (more bool, _ error) {
	bundles, err := p.work.Upload(ctx, job, before)
	if job.Pause(); len(bundles) == 0 {
		return false, err
	}
	return true, cmp.Or(commit(ctx, r, func(w *store.Writer) error { return w.AddBundles(bundles) }), err)
}

func commit(ctx context.Context, r *replica.Replica, fn func(*store.Writer) error) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return r.Update(ctx, replica.Essential, fn)
}

// release commits what every member, and every node that is about to be one, has read back.
func (a *Archiver) release(ctx context.Context, r *replica.Replica, p *progress, own store.SegmentCounts) error {
	marks, err := r.Store().ArchiveMarks()
	if err != nil || !exceeds(own, marks.Released) {
		return err
	}
	all := a.readByAll(ctx, r, own, p.work.Marker())
	if !exceeds(all, marks.Released) {
		return nil
	}
	return commit(ctx, r, func(w *store.Writer) error { return w.Release(all) })
}

// readByAll counts nothing for a replica that does not answer, which has alerts of its own.
func (a *Archiver) readByAll(ctx context.Context, r *replica.Replica, all store.SegmentCounts, marker string) store.SegmentCounts {
	for _, id := range slices.Concat(r.Voters(), cluster.Without(a.host.Layout().Holders(r.ID()), r.Voters()...)) {
		ctx, cancel := context.WithTimeout(ctx, answerWithin)
		reply, err := a.readBack.CallOn(ctx, id, r.ID(), &archiverpb.ReadBackRequest{Marker: marker})
		if cancel(); err != nil || len(reply.Segments) != len(all) {
			return store.SegmentCounts{}
		}
		for col, count := range reply.Segments {
			all[col] = min(all[col], int(count))
		}
	}
	return all
}

// exceeds reports whether some column has more in a than in b.
func exceeds(a, b store.SegmentCounts) bool {
	for col := range a {
		if a[col] > b[col] {
			return true
		}
	}
	return false
}

func (a *Archiver) serveReadBack(_ context.Context, r *replica.Replica, req *archiverpb.ReadBackRequest) (*archiverpb.ReadBack, error) {
	p, reply := a.progressOf(r), &archiverpb.ReadBack{}
	a.mu.Lock()
	defer a.mu.Unlock()
	if p.marker != req.Marker || !r.Store().Whole() {
		return reply, nil
	}
	for _, count := range p.readBack {
		reply.Segments = append(reply.Segments, uint32(count))
	}
	return reply, nil
}
