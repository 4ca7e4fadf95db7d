// Package daily spreads work that must be done once a day over that day, so that it costs little at any moment.
//
// The work is a pass over each of some items. An item's pass must end within a day of its last. Items keep their own
// places and times, so a restart neither repeats a pass nor puts one off. See journal/paced-scrub.md.
package daily

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/sched/budget"
)

const (
	// A pass rests after each burst of work. Waits for the disk count as work, and waits for a turn do not.
	burst = 10 * time.Millisecond
	// longestStep keeps a pause of the process from counting as work.
	longestStep = time.Second
	// The plan is made again this often, as items come, go and grow.
	planEvery = 5 * time.Minute
	// A pass that fails is tried again after retryAfter, with a new day.
	retryAfter = time.Hour
)

// Progress is what an item remembers of its passes.
type Progress struct {
	// Since is when the last pass ended, or else the first began. It is zero if neither has happened.
	Since    time.Time
	UnderWay bool
	// Worked is the work of the pass that is under way, and Last that of the one before, or zero.
	Worked, Last time.Duration
}

// Item is something that needs a pass each day.
type Item interface {
	comparable
	Progress() Progress
	Bytes() int64
	// Pass goes on from where the last call stopped. It calls step between small pieces, and stops at its first error.
	// The work of this call so far is what worked returns.
	Pass(step func() error, worked func() time.Duration) error
}

// runner is Run's state.
type runner[I Item] struct {
	job   *budget.Job
	items func() []I
	// days has the start of the day of each item that cannot tell it: it is new, its pass has failed, or the clock was set back.
	days map[I]time.Time
	// current has had worked in this pass, which may be more than it has noted.
	current I
	worked  time.Duration
}

// Run makes the passes, in the job's turns, until ctx ends.
func Run[I Item](ctx context.Context, job *budget.Job, items func() []I) {
	r := &runner[I]{job: job, items: items, days: map[I]time.Time{}}
	for ctx.Err() == nil {
		if next, p := r.plan(); p.wait > 0 {
			wait.Sleep(ctx, min(p.wait, planEvery))
		} else if err := r.pass(ctx, next, p.share); err != nil {
			r.days[next] = time.Now().Add(retryAfter)
		} else {
			delete(r.days, next)
		}
	}
}

func (r *runner[I]) plan() (next I, _ plan) {
	all, now := r.items(), time.Now()
	maps.DeleteFunc(r.days, func(item I, _ time.Time) bool { return !slices.Contains(all, item) })
	tasks, oldest := make([]task, len(all)), now
	for i, item := range all {
		t := &tasks[i]
		*t = task{Progress: item.Progress(), item: i, bytes: item.Bytes(), running: item == r.current}
		if t.running {
			t.Worked = r.worked
		}
		if !t.Since.IsZero() && t.Since.Before(oldest) {
			oldest = t.Since
		}
	}
	for i, item := range all {
		t := &tasks[i]
		if _, known := r.days[item]; !known && (t.Since.IsZero() || t.Since.After(now)) {
			r.days[item] = oldest // it may have waited as long, through restarts or as a part of another
		}
		if day, known := r.days[item]; known {
			t.Since, t.UnderWay = day, true
		}
	}
	estimate(tasks)
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return t.Since.After(now) })
	p := makePlan(tasks, now)
	if len(tasks) > 0 {
		next = all[p.item]
	}
	return next, p
}

func (r *runner[I]) pass(ctx context.Context, item I, share float64) error {
	defer r.job.Pause()
	defer func(none I) { r.current = none }(r.current)
	before := item.Progress().Worked
	r.current, r.worked = item, before
	planned, stepped, unrested := time.Now(), time.Now(), time.Duration(0)
	return item.Pass(func() error {
		work := min(time.Since(stepped), longestStep)
		r.worked += work
		if unrested += work; unrested >= burst {
			r.job.Pause()
			if time.Since(planned) >= planEvery {
				_, p := r.plan()
				share, planned = p.share, time.Now()
			}
			wait.Sleep(ctx, time.Duration(float64(unrested)/share)-unrested)
			unrested = 0
		}
		err := r.job.Step(ctx)
		stepped = time.Now()
		return err
	}, func() time.Duration { return r.worked - before })
}
