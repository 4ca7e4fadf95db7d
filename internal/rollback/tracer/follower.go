package tracer

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// storeEvery bounds how much history is checked again for a sleeping rollback's next driver.
const storeEvery = 30 * time.Second

// Follower keeps an ended rollback's trace up with new changes. It sleeps through the windows that mean nothing to
// it: its watermark passes them with no word to any group.
type Follower struct {
	trace   *Trace
	ended   hlc.Timestamp
	concern target.Concern
	woken   chan struct{}

	// These are under the lock of the node's recent.
	asleep bool
	// joined says that a reading has had the chance to go back to its watermark.
	joined bool
	// The readings from number checkedFrom on look for its labels, and were asked for after the spans of checked were saved.
	// An earlier one may not have known of some tainted key.
	checkedFrom uint64
	checked     trace.Settled
	// unstored says that it has slept past its driver's row.
	unstored bool
}

// Follow is for a rollback that had ended by a time. Call Stop when following ends.
func (t *Trace) Follow(ended hlc.Timestamp) *Follower {
	f := &Follower{trace: t, ended: ended, concern: target.ConcernOf(t.groups.targets.GetSelect()), woken: make(chan struct{}, 1)}
	t.groups.completed.Store(uint64(ended))
	r := &t.tracer.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followers[f] = true
	return f
}

// Stop ends the following.
func (f *Follower) Stop() {
	r := &f.trace.tracer.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	if delete(r.followers, f); len(r.followers) == 0 {
		r.windows, r.end = nil, 0
	}
}

// Sleep returns once the trace has to take steps, and how far. That moves only for changes to records, so the trace's
// own barriers and rows give it nothing more to do. shared says that the groups have read what it needs next.
func (f *Follower) Sleep(ctx context.Context) (upTo hlc.Timestamp, shared bool, err error) {
	r := &f.trace.tracer.recent
	for err == nil && !f.mustStep() {
		select {
		case r.turn <- struct{}{}: // one sleeper reads for all
			if !f.mustStep() {
				err = f.trace.tracer.readOn(ctx)
			}
			<-r.turn
		case <-f.woken:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return r.lastEnd(), f.trace.groups.Shared(f.trace.savedNow().Through) != nil, err
}

// LastWindowEnd returns where the node's last reading of new changes ended, or zero.
func (t *Trace) LastWindowEnd() hlc.Timestamp { return t.tracer.recent.lastEnd() }

func (f *Follower) mustStep() bool {
	r := &f.trace.tracer.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	f.asleep = !f.skip(r)
	return !f.asleep
}

// skip takes the trace past the windows that cannot alter it, and reports whether it is still behind.
func (f *Follower) skip(r *recent) (behind bool) {
	for {
		saved := f.trace.savedNow()
		w := r.windowAfter(saved.Through)
		if w == nil || f.trace.groups.swaying.wakeful.Load() || !f.wasChecked(saved, w) || w.touched[f.trace.groups.pass.GetId()] || w.labels.Meet(f.concern, saved.Through) {
			return f.joined && saved.Through < r.end
		}
		saved.Through, f.unstored = w.UpTo, true
		f.trace.skipTo(saved)
	}
}

// wasChecked reports whether the check of a window knew all that could make its changes matter to a trace.
func (f *Follower) wasChecked(saved trace.Settled, w *window) bool {
	return f.checkedFrom != 0 && w.reading >= f.checkedFrom && saved.SameSpans(f.checked) && saved.Through >= f.ended
}

// storePlaces stores the sleepers' watermarks, together for each group. That only spares the next driver some work, so it may fail.
func (r *recent) storePlaces() {
	r.mu.Lock()
	defer r.mu.Unlock()
	rows := map[*term.Term][]store.Row{}
	for f := range r.followers {
		if t := f.trace; f.unstored {
			row := t.savedNow().Row()
			row.Key = table.TraceRows(t.groups.pass) + row.Key
			rows[t.lead], f.unstored = append(rows[t.lead], row), false
		}
	}
	for lead, rows := range rows {
		lead.Go(func() { _ = table.SpaceOf(lead.Replica, "").RaiseAll(lead.Ctx, rows) })
	}
}
