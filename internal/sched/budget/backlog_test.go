package budget

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A node of one core has time for a thousand of these a second.
const batchLength = time.Millisecond

// sender sends batches as the client does, and counts what became of them.
type sender struct {
	budget *testNode
	lane   Lane

	mu      sync.Mutex
	refused int
	waits   []time.Duration
}

func (s *sender) send(ctx context.Context) {
	for ctx.Err() == nil {
		began, err := time.Now(), s.budget.Admit(s.lane)
		if err == nil {
			err = s.budget.Bulk(InLane(ctx, s.lane), func() error { s.budget.compute(batchLength); return nil })
		}
		s.mu.Lock()
		if err == nil {
			s.waits = append(s.waits, time.Since(began))
		} else if recantpb.CodeOf(err) == recantpb.Code_CODE_OVERLOADED {
			s.refused++
		}
		s.mu.Unlock()
		if err == nil {
			return
		}
		time.Sleep(time.Duration(recantpb.AsError(err, 0).RetryAfterMs) * time.Millisecond)
	}
}

// during repeats each load for twenty seconds. The first has that many goroutines, and the others one.
func during(t *testing.T, goroutines int, loads ...func(context.Context)) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for i, load := range loads {
		for n := range goroutines {
			if i == 0 || n == 0 {
				all.Go(func() {
					for ctx.Err() == nil {
						load(ctx)
					}
				})
			}
		}
	}
	all.Wait()
}

func TestNothingIsRefusedUnderThePeakOrInABurst(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, random := &sender{budget: simulated(1), lane: Lane{"job", true}}, rand.New(rand.NewPCG(1, 1))
		var batches sync.WaitGroup
		for i := range 20_000 {
			gap := 1.1 * float64(batchLength)
			if i > 10_000 { // half the peak, and every 4 s a burst of 400 at ten times the peak
				if gap = 2 * float64(batchLength); i%2400 < 400 {
					gap = 0.1 * float64(batchLength)
				}
			}
			time.Sleep(time.Duration(random.ExpFloat64() * gap))
			batches.Go(func() { s.send(t.Context()) })
		}
		batches.Wait()
		if longest := slices.Max(s.waits); s.refused > 0 || longest < 3*longestReadWait {
			t.Errorf("%d were refused, and the longest wait was %v", s.refused, longest)
		}
	})
}

func TestAFloodWaitsOutsideAndTheNodeStaysBusy(t *testing.T) {
	for _, sessions := range []int{450, 1500} {
		for reads, limit := range map[bool]time.Duration{true: longestReadWait, false: longestWriteWait} {
			bubble(t, func(t *testing.T) {
				b := simulated(1)
				flood, other, ownOther := &sender{budget: b, lane: Lane{"flood", reads}}, &sender{budget: b, lane: Lane{"other", reads}}, &sender{budget: b, lane: Lane{"flood", !reads}}
				slowly := func(s *sender) func(context.Context) {
					return func(ctx context.Context) { s.send(ctx); time.Sleep(100 * batchLength) }
				}
				during(t, sessions, flood.send, slowly(other), slowly(ownOther))
				done := len(flood.waits) + len(other.waits) + len(ownOther.waits)
				if longest := slices.Max(flood.waits[2000:]); done < 19_900 || longest > limit*5/4 || flood.refused == 0 || flood.refused > 2*done {
					t.Errorf("%d sessions: %d turns, %d refusals, and a wait of %v after the first two seconds", sessions, done, flood.refused, longest)
				}
				for _, s := range []*sender{other, ownOther} {
					if longest := slices.Max(s.waits); s.refused > 0 || longest > 5*batchLength {
						t.Errorf("%v was refused %d times, and waited %v", s.lane, s.refused, longest)
					}
				}
			})
		}
	}
}

func TestACrowdOfCallersIsServedEvenly(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		var crowd []*sender
		var loads []func(context.Context)
		for i := range 400 {
			crowd = append(crowd, &sender{budget: b, lane: Lane{strconv.Itoa(i), true}})
			loads = append(loads, crowd[i].send)
		}
		during(t, 50, loads...)
		for _, s := range crowd {
			if len(s.waits) < 48 || len(s.waits) > 52 {
				t.Errorf("%v had %d of 20,000 turns", s.lane, len(s.waits))
			}
		}
	})
}
