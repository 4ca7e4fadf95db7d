package txn

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/txn/txnpb"
)

const (
	// A wave has about waveMembers at most.
	waveMembers = 40 << 10
	// No step waits longer than waveWaits for the others, so a group that is down holds up only those who need it.
	waveWaits = 100 * time.Millisecond
)

// wave has some transactions make their first attempts in step, so that each group gets a phase of them all in one call and one fragment.
// Left to drift apart, they send a few members at a time, and that costs several times what the members do. It only delays steps.
type wave struct {
	// ended is called when the last has left.
	ended func()

	mu sync.Mutex
	// Of the runs that are in it, so many are waiting for the held steps to be answered.
	runs, waiting int
	held          map[*line][]*pending
	timer         *time.Timer
}

// CommitTogether is Commit for bulk transactions that share no key, and have members in many of the same groups.
func (c *Coordinator) CommitTogether(ctx context.Context, transactions []*Transaction) []Result {
	wanted, cancel := context.WithCancel(c.ctx) // the caller's own context must not be used after the call
	defer cancel()
	runs := make([]*run, len(transactions))
	for i, t := range transactions {
		runs[i] = c.newRun(t, true)
	}
	for left := runs; len(left) > 0; {
		n, members, weight := 0, 0, int64(0)
		for ; n < len(left) && members < waveMembers && weight-int64(members) < int64(c.bulkRoom); n++ {
			members, weight = members+len(left[n].Members), weight+left[n].bulkWeight()
		}
		weight = min(weight, int64(c.bulkRoom))
		err := c.admit(ctx, members, weight)
		w := &wave{ended: func() { c.bulk.Release(weight) }, runs: n}
		for _, r := range left[:n] {
			if err != nil {
				r.end(failed(err))
			} else if r.wave = w; !c.work.Go(func() { r.end(r.commit(wanted)) }) {
				r.leaveWave()
				r.end(failed(errStopping))
			}
		}
		left = left[n:]
	}
	return resultsOf(ctx, runs)
}

// admit takes a wave's turns, and then its room.
func (c *Coordinator) admit(ctx context.Context, members int, weight int64) error {
	for ; members > 0; members -= maxCallMembers {
		if err := c.takeTurn(ctx); err != nil {
			return err
		}
	}
	if c.bulk.Acquire(ctx, weight) != nil {
		return errNotBegun
	}
	return nil
}

// sendAll takes one step to each of some lines, for a run that then waits for all their answers.
func (r *run) sendAll(lines []*line, steps []*txnpb.Step) []*pending {
	sent := make([]*pending, len(steps))
	for i, step := range steps {
		if sent[i] = newPending(step); r.wave == nil {
			lines[i].enqueue(sent[i])
		}
	}
	if r.wave != nil && len(sent) > 0 {
		r.wave.hold(lines, sent)
	}
	return sent
}

func (w *wave) hold(lines []*line, sent []*pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.held == nil {
		w.held = map[*line][]*pending{}
		w.timer = time.AfterFunc(waveWaits, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.release()
		})
	}
	for i, l := range lines {
		w.held[l] = append(w.held[l], sent[i])
	}
	if w.waiting++; w.waiting == w.runs {
		w.release()
	}
}

func (w *wave) release() {
	for l, steps := range w.held {
		l.enqueue(steps...)
	}
	w.held, w.waiting = nil, 0
	w.timer.Stop()
}

// leaveWave may be called again, and for a run that has none.
func (r *run) leaveWave() {
	w := r.wave
	if r.wave = nil; w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.runs--; w.runs == 0 {
		w.ended()
	} else if w.waiting == w.runs {
		w.release()
	}
}
