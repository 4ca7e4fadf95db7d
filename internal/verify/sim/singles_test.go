package sim

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// stockCaller keeps counters through gRPC's stubs, on one connection to one node.
type stockCaller struct {
	*grpc.ClientConn
	ctx context.Context
}

func (s *scenario) stockCaller(via *machine) stockCaller {
	conn, err := grpc.NewClient("passthrough:///"+via.address(), grpc.WithContextDialer(s.callers.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		s.t.Fatal(err)
	}
	return stockCaller{conn, metadata.AppendToOutgoingContext(s.t.Context(), "authorization", "Bearer "+s.token)}
}

func (c stockCaller) read(key string) (count int64, version uint64, ok bool) {
	reply, err := recantpb.NewRecantClient(c).Get(c.ctx, &recantpb.GetRequest{Keys: []string{key}})
	if err != nil || reply.Records[0].Error != nil {
		return 0, 0, false
	}
	count, _ = strconv.ParseInt(string(reply.Records[0].Value), 10, 64) // an absent counter is zero
	return count, reply.Records[0].Version, true
}

// add makes one attempt, and returns the new count, or zero.
func (c stockCaller) add(key string) int64 {
	count, version, ok := c.read(key)
	if !ok {
		return 0
	}
	write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: fmt.Append(nil, count+1), IfVersion: version}
	if reply, err := recantpb.NewRecantClient(c).Write(c.ctx, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}}); err != nil || reply.Results[0].Error != nil {
		return 0
	}
	return count + 1
}

// The nodes are so busy that all reads share calls, while one of them is cut off, loses its groups and returns.
func TestReadsThatLeaveOnTheBeatAreNeverStale(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(3)
	sh.groups, sh.fullCores = 3, true
	runScenario(t, sh, func(s *scenario) {
		time.Sleep(2 * time.Second) // the preferred leaders take their groups
		var saved [8]atomic.Int64
		var reads atomic.Int64
		var stop atomic.Bool
		var callers sync.WaitGroup
		repeat := func(via *machine, step func(c stockCaller)) {
			c := s.stockCaller(via)
			callers.Go(func() {
				defer c.Close()
				for !stop.Load() {
					step(c)
				}
			})
		}
		for k := range saved {
			repeat(s.machines[1], func(c stockCaller) {
				saved[k].Store(max(saved[k].Load(), c.add(fmt.Sprint("counter/", k))))
				time.Sleep(20 * time.Millisecond)
			})
		}
		for i := range 48 { // Each keeps to one counter, or all would soon be waiting for a group that is out of reach.
			repeat(s.machines[i/32], func(c stockCaller) {
				k := i % len(saved)
				least := saved[k].Load()
				if count, _, ok := c.read(fmt.Sprint("counter/", k)); ok && count < least {
					t.Errorf("counter %d was read as %d, after %d was saved", k, count, least)
					stop.Store(true)
				} else if ok {
					reads.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		if reads.Load() < 2*1200 {
			t.Errorf("%d reads in a second do not make two nodes busy", reads.Load())
		}
		rejoin := s.isolate(s.machines[0])
		for _, m := range s.machines[1:] {
			s.network.Reset(s.machines[0].host, m.host)
		}
		time.Sleep(1500 * time.Millisecond)
		rejoin()
		time.Sleep(time.Second)
		stop.Store(true)
		callers.Wait()
	})
}

// A racer who read while a save was on its way through the log would be sure to lose.
func TestAReadOfAContestedKeyWaitsForTheSaveInFlight(t *testing.T) {
	const key = "contested"
	sh := oneGroup(3)
	sh.latency = 10 * time.Microsecond
	runScenario(t, sh, func(s *scenario) {
		time.Sleep(2 * time.Second)
		for _, via := range s.machines {
			c := s.stockCaller(via)
			defer c.Close()
			before := c.add(key)
			var racers sync.WaitGroup
			for range 3 {
				racers.Go(func() { c.add(key) })
			}
			racers.Wait()
			racers.Go(func() { c.add(key) })
			time.Sleep(30 * sh.latency)
			if count, _, _ := c.read(key); count != before+2 {
				t.Errorf("through %s, the read gave %d, and not %d", via, count, before+2)
			}
			racers.Wait()
		}
	})
}

// If all the losers were told at once, each save would cost a try of every racer who is left: about 5,000 in all.
func TestACrowdAtOneKeyCostsAFewTriesForEachSave(t *testing.T) {
	const key, crowd = "contested", 99
	sh := oneGroup(3)
	sh.latency = 100 * time.Microsecond
	runScenario(t, sh, func(s *scenario) {
		time.Sleep(2 * time.Second)
		var tries atomic.Int64
		var racers sync.WaitGroup
		var c stockCaller
		for _, via := range s.machines {
			c = s.stockCaller(via)
			defer c.Close()
			for range crowd / len(s.machines) {
				racer := c
				racers.Go(func() {
					for tries.Add(1); racer.add(key) == 0; {
						tries.Add(1)
					}
				})
			}
		}
		racers.Wait()
		if count, _, _ := c.read(key); count != crowd || tries.Load() > 8*crowd {
			t.Errorf("%d saves took %d tries", count, tries.Load())
		}
	})
}
