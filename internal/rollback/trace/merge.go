package trace

import (
	"context"
	"sync"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

type pulled struct {
	Batch
	err error
}

// stream is one group's events. It holds one batch while the next is fetched.
type stream struct {
	batches chan pulled
	through hlc.Timestamp // the end of the present batch
	// window is the part of the batch that is being merged, and rest is what comes after.
	window digested
	rest   batch
	// passed are the window's events that passed the sieve and are not yet merged. They lie in room.
	passed, room digests
	next         hlc.Timestamp // the version of the first of them, or hlc.Max
}

func (s *stream) setNext() {
	if s.next = hlc.Max; len(s.passed) > 0 {
		s.next = s.passed.version()
	}
}

// merger puts the groups' events that pass its sieve in version order, a window at a time.
type merger struct {
	heap  []*stream // a binary heap by next version
	sieve sieve
	stop  context.CancelFunc
	wg    sync.WaitGroup
}

func newMerger(ctx context.Context, source Source, groups []cluster.GroupID, r store.Range) *merger {
	m := &merger{}
	ctx, m.stop = context.WithCancel(ctx)
	for _, g := range groups {
		s := &stream{batches: make(chan pulled), through: r.After}
		m.heap = append(m.heap, s)
		m.wg.Go(func() {
			for r := r; r.After < r.UpTo; {
				batch, err := source.Pull(ctx, g, r)
				select {
				case s.batches <- pulled{batch, err}:
				case <-ctx.Done():
					return
				}
				if err != nil {
					return
				}
				r.After = batch.Through
			}
		})
	}
	return m
}

func (m *merger) close() {
	m.stop()
	m.wg.Wait()
}

// refill replaces the batches that end at the watermark, and returns the next watermark: the time
// up to which every group's events are in hand.
func (m *merger) refill(ctx context.Context, watermark hlc.Timestamp) (hlc.Timestamp, error) {
	next := hlc.Max
	for _, s := range m.heap {
		if s.through == watermark {
			var p pulled
			select {
			case p = <-s.batches:
			case <-ctx.Done():
				return 0, ctx.Err()
			}
			if p.err == nil {
				s.rest, p.err = parseBatch(p.Events)
			}
			if p.err != nil {
				return 0, p.err
			}
			s.through = p.Through
		}
		next = min(next, s.through)
	}
	return next, nil
}

// open starts the window that ends at the watermark, and returns how many events it has, sifted or not.
func (m *merger) open(watermark hlc.Timestamp, t *table, pace func()) (events int, err error) {
	for _, s := range m.heap {
		s.window.events, s.rest.events = s.rest.events.split(watermark)
		s.window.reads, s.rest.reads = s.rest.reads.split(watermark)
		if events += len(s.window.events) / digestBytes; s.through == watermark && len(s.rest.events) > 0 {
			return 0, errMalformed
		}
	}
	m.sieve.prepare(t, m.heap, pace)
	for _, s := range m.heap {
		pace()
		s.room = m.sieve.sift(s.room, s.window.events)
		s.passed = s.room
		s.setNext()
	}
	for i := len(m.heap)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
	return events, nil
}

func (m *merger) more() bool { return m.heap[0].next != hlc.Max }

// pop returns the next event's version, and bytes that begin with its body.
func (m *merger) pop() (version hlc.Timestamp, body []byte) {
	s := m.heap[0]
	version, body = s.next, s.rest.bodies[min(int(s.passed.other()), len(s.rest.bodies)):]
	s.passed = s.passed[digestBytes:]
	s.setNext()
	m.sink(0)
	return version, body
}

// sink is container/heap's Fix without the calls through an interface, which every event would pay for.
func (m *merger) sink(i int) {
	h, s := m.heap, m.heap[i]
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].next < h[child].next {
			child++
		}
		if h[child].next >= s.next {
			break
		}
		h[i] = h[child]
	}
	h[i] = s
}
