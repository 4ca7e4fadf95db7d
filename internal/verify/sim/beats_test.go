package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// beat is a busy node's.
const beat = 2 * time.Millisecond

// beating is a cluster with quick disks and links, whose files are large enough for keepBusy.
func beating() shape {
	sh := withGroups(oneGroup(3), 3, 6)
	sh.latency, sh.syncTime = 100*time.Microsecond, 300*time.Microsecond
	sh.blockBytes, sh.retainBytes, sh.segmentBytes, sh.logFileBytes = 4<<10, 16<<20, 1<<20, 16<<20
	return sh
}

func randomText(rng *rand.Rand, size int) []byte {
	text := make([]byte, size)
	for i := range text {
		text[i] = 'a' + byte(rng.IntN(26))
	}
	return fmt.Appendf(nil, `"%s"`, text)
}

// keepBusy writes enough to every group that the nodes work in beats. No write may fail.
func (s *scenario) keepBusy() (stop func()) { return s.keepBusyWith(8) }

// keepBusyWith makes some writes in each half beat.
func (s *scenario) keepBusyWith(count int) (stop func()) {
	c, err := client.Dial(s.t.Context(), client.Config{
		Addrs: []string{s.machines[0].address()}, Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)},
	})
	if err != nil {
		s.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	var writers sync.WaitGroup
	writers.Go(func() {
		for rng, n := rand.New(rand.NewPCG(1, 2)), 0; ctx.Err() == nil; time.Sleep(beat / 2) {
			writes := make([]client.Write, count)
			for i := range writes {
				writes[i], n = client.Write{Op: client.OpPut, Key: fmt.Sprint("filler/", n), Value: randomText(rng, 300), Overwrite: true}, n+1
			}
			writers.Go(func() {
				for _, result := range c.Write(s.t.Context(), writes) {
					if result.Err != nil {
						s.t.Errorf("a write of the load failed: %v", result.Err)
					}
				}
			})
		}
	})
	time.Sleep(200 * time.Millisecond)
	return func() { cancel(); writers.Wait(); _ = c.Close() }
}

func TestABusyNodeSyncsOnceABeatAndHoldsNoWriteLong(t *testing.T) {
	runScenario(t, beating(), func(s *scenario) {
		time.Sleep(5 * time.Second) // every node leads its share
		stop := s.keepBusy()
		var syncs atomic.Int64
		s.machines[0].disk.Trap(func(op simdisk.Op) error {
			if isLogSync(op) {
				syncs.Add(1)
			}
			return nil
		})
		from := time.Now()
		for i := range 60 {
			began := time.Now()
			if s.write(s.machines[i%3], 1); time.Since(began) > 4*beat {
				t.Errorf("a write took %v", time.Since(began))
			}
		}
		if each := float64(syncs.Load()) / float64(time.Since(from)/beat); each < 0.8 || each > 1.2 {
			t.Errorf("a node synced %.2f times a beat", each)
		}
		// What is held for the next beat must not wait for more load to bring one.
		stop()
		began := time.Now()
		if s.write(s.machines[0], 1); time.Since(began) > 4*beat {
			t.Errorf("the first write after the load took %v", time.Since(began))
		}
	})
}

func TestALoneBusyCallerWaitsForBeatsOnlyOnFullCores(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(fmt.Sprint(full), func(t *testing.T) {
			sh := beating()
			sh.fullCores, sh.idleCores = full, !full
			runScenario(t, sh, func(s *scenario) {
				rng, writes := rand.New(rand.NewPCG(1, 2)), 0
				const length = 200 * beat
				for began := time.Now(); time.Since(began) < length; writes++ {
					write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("large/", writes), Value: randomText(rng, 8<<10)}
					if err := mustCall(s.machines[0], api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}}).Results[0].Error; err != nil {
						t.Fatal(err)
					}
				}
				if each := length / time.Duration(writes); each > beat*2/3 != full {
					t.Errorf("a write took %v", each)
				}
			})
		})
	}
}

func TestWritesInBeatsOutlastALossOfPower(t *testing.T) {
	slow.Test(t)
	runScenario(t, beating(), func(s *scenario) {
		time.Sleep(5 * time.Second)
		stop := s.keepBusy()
		s.write(s.machines[1], 20)
		s.machines[2].losePower(0)
		for began := time.Now(); time.Since(began) < 800*time.Millisecond; time.Sleep(10 * time.Millisecond) {
			_, _ = s.tryWrite(s.machines[1]) // those that are acknowledged are checked
		}
		s.write(s.machines[1], 20)
		s.machines[2].start()
		stop()
		s.awaitHealth()
		stop = s.keepBusy()
		s.write(s.machines[1], 20)
		stop()
		for _, m := range s.machines {
			m.losePower(0)
		}
		for _, m := range s.machines {
			m.start()
		}
	})
}

// Small calls share a stream between two nodes. A large reply may not, and a stream that is idle is closed.
func TestCallsArePassedOnWhateverTheirSizeAndAfterAPause(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		_, others := s.roles()
		rng := rand.New(rand.NewPCG(3, 4))
		for _, size := range []int{10, 60 << 10, 70 << 10, 0, 10} {
			if size == 0 {
				time.Sleep(125 * time.Second)
				continue
			}
			write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "passed-on", Value: randomText(rng, size), Overwrite: true}
			reply, err := call(others[0], recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}})
			if err != nil || reply.Results[0].Error != nil {
				t.Fatalf("a write of %d bytes gave %v, %v", size, reply, err)
			}
			if record, err := get(others[0], write.Key); err != nil || record.Version != reply.Results[0].Version || !bytes.Equal(record.Value, write.Value) {
				t.Fatalf("a read of %d bytes gave %d, %v", size, len(record.GetValue()), err)
			}
		}
	})
}
