package tracer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
)

// To most complete rollbacks a new change means the same: it is an edit or a revert by somebody else. So the
// groups read a window for no rollback in particular (shared.go), when the cluster's watcher tells them to
// (watcher.go). This file has a node's list of those windows.

const (
	// New changes are read every readEvery, and restPerFollower later for each rollback that is taking steps,
	// since each of those takes two calls to every group. That is about how late a mark can be.
	readEvery       = time.Second
	restPerFollower = 20 * time.Millisecond
	longestRest     = 5 * time.Second
	// A node counts on its last windows, for the rollbacks that were slow to take them, within both of these.
	maxRecentAge     = 15 * time.Second
	maxRecentWindows = 16
)

func restFor(least time.Duration, awake uint32) time.Duration {
	return min(least+time.Duration(awake)*restPerFollower, longestRest)
}

// recent is the node's shared reading.
type recent struct {
	// turn is held for reading, and guards storedAt.
	turn     chan struct{}
	storedAt time.Time

	mu        sync.Mutex
	followers map[*Follower]bool
	// windows are in the order of their reading. end is where the next begins, or zero if there is nothing to go on from.
	windows []*window
	end     hlc.Timestamp
	// readings counts those that were asked for, and savedBy is for the next request.
	readings, savedBy uint64
}

// window is a shared one, and what the groups' check found in it.
type window struct {
	*trace.Prepared
	// reading is the number of the one that it came from.
	reading uint64
	labels  target.Labels
	touched map[string]bool
}

// windowAfter returns the newest window that has the first events above a time, or nil. It may have earlier ones too.
func (r *recent) windowAfter(t hlc.Timestamp) *window {
	for _, w := range slices.Backward(r.windows) {
		if w.After <= t && t < w.UpTo {
			return w
		}
	}
	return nil
}

func (r *recent) sharedAfter(t hlc.Timestamp) *trace.Prepared {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w := r.windowAfter(t); w != nil {
		return w.Prepared
	}
	return nil
}

func (r *recent) drop(lost *trace.Prepared) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.windows = slices.DeleteFunc(r.windows, func(w *window) bool { return w.Prepared == lost })
}

// readOn waits for the next reading, and gives it to the followers. The caller must be one that sleeps, and hold the turn.
func (s *Tracer) readOn(ctx context.Context) error {
	r := &s.recent
	q := r.nextRequest()
	got, err := s.askWatcher(ctx, q)
	if err != nil {
		return err
	}
	if r.deliver(q, got); time.Since(r.storedAt) > storeEvery {
		r.storedAt = time.Now()
		r.storePlaces()
	}
	return nil
}

// request is for one reading. newcomers are the followers for whose sake it may go back.
type request struct {
	*pb.WatchRequest
	number    uint64
	newcomers []*Follower
}

// reading is what came of one.
type reading struct {
	windows []*window
	end     hlc.Timestamp
	savedBy uint64
}

func (r *recent) nextRequest() request {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readings++
	q := request{WatchRequest: &pb.WatchRequest{Followers: uint32(len(r.followers))}, number: r.readings}
	if r.end != 0 {
		q.After = []uint64{uint64(r.end)}
	}
	for f := range r.followers {
		saved := f.trace.savedNow()
		if f.checkedFrom == 0 || !saved.SameSpans(f.checked) {
			f.checkedFrom, f.checked, r.savedBy = q.number, saved, 0
		}
		if !f.asleep {
			q.Awake++
		} else if !f.joined {
			if q.newcomers = append(q.newcomers, f); r.end == 0 || saved.Through >= f.ended {
				q.After = append(q.After, uint64(max(saved.Through, 1)))
			}
		}
		for _, labels := range f.concern.Needs {
			q.Labels = append(q.Labels, labels...)
		}
		if f.concern.KeyLength != 0 {
			q.KeyLengths = append(q.KeyLengths, f.concern.KeyLength)
		}
	}
	q.SavedBy, q.After, q.KeyLengths = r.savedBy, distinct(q.After), distinct(q.KeyLengths)
	return q
}

func distinct[N uint32 | uint64 | string](all []N) []N {
	slices.Sort(all)
	return slices.Compact(all)
}

func (r *recent) deliver(q request, got reading) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.windows, r.end, r.savedBy = append(r.windows, got.windows...), max(got.end, hlc.Timestamp(q.After[0])), got.savedBy
	for _, f := range q.newcomers {
		f.joined = true
	}
	for f := range r.followers {
		if f.skip(r) && f.asleep {
			f.asleep = false
			wait.Nudge(f.woken)
		}
	}
	r.windows = slices.DeleteFunc(r.windows, func(w *window) bool { return w.UpTo.Add(maxRecentAge) < r.end })
	r.windows = slices.Delete(r.windows, 0, max(len(r.windows)-maxRecentWindows, 0))
}

func (s *Tracer) askWatcher(ctx context.Context, q request) (reading, error) {
	resp, err := s.watch.CallFor(ctx, watcherKey, q.WatchRequest)
	got := reading{end: hlc.Timestamp(resp.GetEnd()), savedBy: resp.GetSavedBy()}
	for _, c := range resp.GetWindows() {
		w := &trace.Prepared{ID: c.GetId(), Range: store.Range{After: hlc.Timestamp(c.GetAfter()), UpTo: hlc.Timestamp(c.GetUpTo())}, Bytes: int(c.GetBytes())}
		for _, g := range c.GetGroups() {
			w.Groups = append(w.Groups, cluster.GroupID(g))
		}
		got.windows = append(got.windows, &window{w, q.number, setOf(c.GetLabels()), setOf(c.GetTouched())})
	}
	return got, err
}

func setOf[E comparable](list []E) map[E]bool {
	set := make(map[E]bool, len(list))
	for _, e := range list {
		set[e] = true
	}
	return set
}

func (r *recent) lastEnd() hlc.Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.end
}

// inWindows has share read a few windows from the start of a range, and returns where they end.
func inWindows(rest store.Range, share func(rest store.Range) (*trace.Prepared, error)) (hlc.Timestamp, error) {
	for n, began := 0, time.Now(); rest.After < rest.UpTo && n < maxRecentWindows/4 && time.Since(began) < longestRest; n++ {
		if w, err := share(rest); err == nil {
			rest.After = w.UpTo
		} else if !errors.Is(err, trace.ErrLost) && !errors.Is(err, route.ErrDivided) {
			return 0, err
		}
	}
	return rest.After, nil
}
