package tracer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// A node has the groups read new changes once for all the complete rollbacks that it follows. To most of those
// a change means the same: it is an edit or a revert by somebody else. So the groups read a window for no
// rollback in particular, and note its actors and runs (shared.go).

const (
	// The node has new changes read every readEvery, and restPerFollower later for each rollback that it
	// follows, since each of those takes two calls to every group. That is about how late a mark can be.
	readEvery       = time.Second
	restPerFollower = 20 * time.Millisecond
	longestRest     = 4 * time.Second
	// It counts on its last windows, for the rollbacks that were slow to take them, within both of these.
	maxRecentAge     = 15 * time.Second
	maxRecentWindows = 16
)

// recent is the node's shared reading.
type recent struct {
	// turn is held for reading, and guards readAt.
	turn   chan struct{}
	readAt time.Time

	mu        sync.Mutex
	followers int
	// windows are ascending. end is where the next begins, or zero if there is nothing to go on from.
	windows []*trace.Prepared
	end     hlc.Timestamp
}

// windowAfter returns the window that has the first events above a time, or nil. It may have earlier ones too.
func (r *recent) windowAfter(t hlc.Timestamp) *trace.Prepared {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.windows, func(w *trace.Prepared) bool { return w.After <= t && t < w.UpTo }); i >= 0 {
		return r.windows[i]
	}
	return nil
}

func (r *recent) drop(lost *trace.Prepared) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.windows = slices.DeleteFunc(r.windows, func(w *trace.Prepared) bool { return w == lost })
}

// goOnFrom adds a window that ends at a time, if there is one.
func (r *recent) goOnFrom(end hlc.Timestamp, w *trace.Prepared) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.end = end; w != nil {
		r.windows = append(r.windows[max(len(r.windows)+1-maxRecentWindows, 0):], w)
	}
	r.windows = slices.DeleteFunc(r.windows, func(w *trace.Prepared) bool { return w.UpTo.Add(maxRecentAge) < end })
}

func (r *recent) state() (end hlc.Timestamp, rest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.end, readEvery + min(time.Duration(r.followers)*restPerFollower, longestRest)
}

// Follow lets the trace use the node's shared reading above a time that its rollback had ended by. Call stop when following ends.
func (t *Trace) Follow(completed hlc.Timestamp) (stop func()) {
	r := &t.tracer.recent
	t.groups.completed.Store(uint64(completed))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followers++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.followers--; r.followers == 0 {
			r.windows, r.end = nil, 0
		}
	}
}

// NextWindow waits for the node's next reading of new changes, and returns where that ends. The end moves
// only for changes to records, so the trace's own barriers and rows give it nothing more to do. shared says
// that the groups have read what the trace needs next.
func (t *Trace) NextWindow(ctx context.Context) (upTo hlc.Timestamp, shared bool, err error) {
	r, asked := &t.tracer.recent, time.Now()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return 0, false, ctx.Err()
	}
	through := t.Progress().Through
	end, rest := r.state()
	if end == 0 || !r.readAt.After(asked) {
		if !wait.Sleep(ctx, rest-time.Since(r.readAt)) {
			return 0, false, ctx.Err()
		}
		if end == 0 {
			end = through
		}
		if end, err = t.tracer.readAfter(ctx, end); err != nil {
			return 0, false, err
		}
		r.readAt = time.Now()
	}
	return end, t.groups.Shared(through) != nil, nil
}

// LastWindowEnd returns where the node's last reading of new changes ended, or zero.
func (t *Trace) LastWindowEnd() hlc.Timestamp {
	end, _ := t.tracer.recent.state()
	return end
}

// readAfter has the groups read from a time up to the present, which it returns. If that is far, it leaves a gap.
func (s *Tracer) readAfter(ctx context.Context, end hlc.Timestamp) (hlc.Timestamp, error) {
	next, err := s.lookup.NextChange(ctx, end)
	if err != nil {
		return 0, err
	}
	now := end
	if next != hlc.Max {
		if now, err = s.system.Now(ctx, next); err != nil {
			return 0, err
		}
	}
	job := s.budget.Start(budget.Trace, "")
	for n := 0; end < now && n < maxRecentWindows/4 && now <= next.Add(maxRecentAge); n++ {
		w, err := trace.Share(ctx, s.share.CallAll, s.Groups(), job, store.Range{After: end, UpTo: now}, leastBytes)
		if errors.Is(err, trace.ErrLost) {
			continue
		}
		if err != nil {
			return 0, err
		}
		end = w.UpTo
		s.recent.goOnFrom(end, w)
	}
	s.recent.goOnFrom(now, nil)
	return now, nil
}
