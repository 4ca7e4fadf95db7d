package admit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const pageBytes = 12 << 20

// flood starts reads that each hold a page's memory for a second, and waits until they hold it or queue.
func flood(t *testing.T, p *Pool, reads *sync.WaitGroup, caller string, n int) {
	for range n {
		reads.Go(func() {
			r := p.Reservation(caller)
			defer r.Release()
			if err := r.Wait(t.Context(), pageBytes); err == nil {
				time.Sleep(time.Second)
			} else if recantpb.CodeOf(err) != recantpb.Code_CODE_OVERLOADED {
				t.Error(err)
			}
		})
	}
	synctest.Wait()
}

func wantEmpty(t *testing.T, p *Pool) {
	t.Helper()
	if bytes, waiting := p.InUse(); bytes != 0 || waiting != 0 || len(p.lanes) != 0 {
		t.Errorf("left over: %d bytes, %d waiting, %d lanes", bytes, waiting, len(p.lanes))
	}
}

func TestOthersPassAFloodOfLargeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		var reads sync.WaitGroup
		began := time.Now()
		flood(t, &p, &reads, "job", 700)
		for caller, size := range map[string]int64{"job": 1 << 20, "staff": pageBytes} {
			r := p.Reservation(caller)
			if err := r.Wait(t.Context(), size); err != nil || time.Since(began) > 0 {
				t.Errorf("%s waited %v for %d bytes: %v", caller, time.Since(began), size, err)
			}
			r.Release()
		}
		if reads.Wait(); time.Since(began) > longestWait+time.Second {
			t.Errorf("the last was answered after %v", time.Since(began))
		}
		wantEmpty(t, &p)
	})
}

func TestTheLargestReadGetsItsTurnAmongFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool
		var reads sync.WaitGroup
		for job := range 5 {
			flood(t, &p, &reads, fmt.Sprint("job", job), 200)
		}
		r, began := p.Reservation("staff"), time.Now()
		if err := r.Wait(t.Context(), 1<<40); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		r.Release()
		reads.Wait()
		wantEmpty(t, &p)
	})
}

// Reads grow, wait, ask again and give up at random. None may be left waiting for another.
func TestReservationsStayWithinThePoolAndNeverDeadlock(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			var p Pool
			var reads sync.WaitGroup
			for i := range uint64(200) {
				reads.Go(func() {
					random := rand.New(rand.NewPCG(seed, i))
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(3000))*time.Millisecond)
					defer cancel()
					r := p.Reservation(fmt.Sprint(i % 7))
					defer r.Release()
					for range 3 {
						size := random.Int64N(1 << (16 + random.IntN(11)))
						if random.IntN(2) == 0 {
							r.Try(size)
						} else if err := r.Wait(ctx, size); err == nil && r.Bytes() < size {
							t.Errorf("asked for %d bytes, and got %d", size, r.Bytes())
						}
						if bytes, _ := p.InUse(); bytes > limits().spare+limits().queued {
							t.Errorf("%d bytes are reserved", bytes)
						}
						time.Sleep(time.Millisecond)
					}
				})
			}
			began := time.Now()
			if reads.Wait(); time.Since(began) > 600*time.Millisecond { // as if they had gone one by one
				t.Errorf("seed %d: they took %v", seed, time.Since(began))
			}
			wantEmpty(t, &p)
		})
	}
}

func TestAMeterStopsAReadUntilItHasWaited(t *testing.T) {
	var p Pool
	large, small, taken := p.Meter("job"), p.Meter("job"), int64(0)
	for large.Take(1<<20) == nil {
		taken += 1 << 20
	}
	if err := large.Take(1); !errors.Is(err, ErrNoRoom) || taken == 0 || taken > limits().spare/spareShare {
		t.Errorf("after %d bytes: %v", taken, err)
	}
	if err := errors.Join(small.Take(1<<20), large.Wait(t.Context(), 40<<20), large.Take(1<<20)); err != nil {
		t.Error(err)
	}
	large.Release()
	small.Release()
	wantEmpty(t, &p)
}

func TestASmallHeapStillTakesTheLargestCalls(t *testing.T) {
	small := limitsFor(64 << 20)
	if !small.shares.allows(recantpb.MaxMessageBytes, 0, 0) || small.queued <= recantpb.MaxBatchBytes || small.waiting < recantpb.MaxMessageBytes {
		t.Errorf("%+v", small)
	}
	const heap = 1920 << 20 // of a node with 3 GiB
	if l := limitsFor(heap); l.shares.node+l.waiting+2*(l.spare+l.queued) > heap*3/4 {
		t.Errorf("%+v", l)
	}
}
