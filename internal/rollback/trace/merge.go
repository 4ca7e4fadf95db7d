package trace

import (
	"context"
	"sync"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

type pulled struct {
	Batch
	err error
}

// stream is one group's events. It holds one batch while the next is fetched.
type stream struct {
	batches chan pulled
	through hlc.Timestamp // the end of the present batch
	rest    codec.Reader
	event   event // the next one; its version is hlc.Max once the batch is used up
}

func (s *stream) step() error {
	if !s.rest.More() {
		s.event.version = hlc.Max
		return nil
	}
	s.event.next(&s.rest)
	if s.event.version > s.through {
		return errMalformed
	}
	return malformed(&s.rest)
}

// merger puts the groups' events in version order.
type merger struct {
	heap []*stream // a binary heap by next version
	stop context.CancelFunc
	wg   sync.WaitGroup
}

func newMerger(ctx context.Context, source Source, groups []cluster.GroupID, r store.Range) *merger {
	m := &merger{}
	ctx, m.stop = context.WithCancel(ctx)
	for _, g := range groups {
		s := &stream{batches: make(chan pulled), through: r.After, event: event{version: hlc.Max}}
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
			if p.err != nil {
				return 0, p.err
			}
			s.through, s.rest, s.event = p.Through, codec.NewReader(p.Events), event{}
			if err := s.step(); err != nil {
				return 0, err
			}
		}
		next = min(next, s.through)
	}
	for i := len(m.heap)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
	return next, nil
}

func (m *merger) peek() *event { return &m.heap[0].event }

func (m *merger) pop() error {
	err := m.heap[0].step()
	m.sink(0)
	return err
}

// sink is container/heap's Fix without the calls through an interface, which every event would pay for.
func (m *merger) sink(i int) {
	h, s := m.heap, m.heap[i]
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].event.version < h[child].event.version {
			child++
		}
		if h[child].event.version >= s.event.version {
			break
		}
		h[i] = h[child]
	}
	h[i] = s
}
