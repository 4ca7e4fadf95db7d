package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// nineQuickNodes commit in far less time than their clocks differ by. No node shares a group with all the others.
func nineQuickNodes(t *testing.T, test func(s *scenario)) {
	sh := oneGroup(3)
	sh.nodes, sh.groups, sh.latency, sh.syncTime = 9, 9, 100*time.Microsecond, 50*time.Microsecond
	runScenario(t, sh, func(s *scenario) {
		for i, m := range s.machines {
			m.skew.Store(int64(i) * int64(10*time.Millisecond) / 8)
		}
		time.Sleep(4 * time.Second)
		test(s)
	})
}

func TestWritesWithNoTokenSortInTheOrderOfTheirAcknowledgements(t *testing.T) {
	slow.Test(t)
	nineQuickNodes(t, func(s *scenario) {
		rng := rand.New(rand.NewPCG(1, 2))
		for range 200 {
			time.Sleep(upTo(rng, 50*time.Millisecond))
			s.write(pick(rng, s.machines...), 1)
			s.write(pick(rng, s.machines...), 1)
			if a, b := s.acked[len(s.acked)-2], s.acked[len(s.acked)-1]; b.Version <= a.Version {
				s.t.Fatalf("%s followed %s, and sorts %v before it", b.Key, a.Key, time.Duration(a.Version-b.Version))
			}
		}
	})
}

// keyOn returns a new key in a group whose replicas are all on the given machines.
func (s *scenario) keyOn(side []*machine) string {
	for {
		s.keys++
		key := fmt.Sprint("policy/", s.keys)
		elsewhere := func(id cluster.NodeID) bool { return !slices.Contains(side, s.machines[id-1]) }
		if !slices.ContainsFunc(s.layout.Holders(s.layout.GroupOf(key)), elsewhere) {
			return key
		}
	}
}

func create(via *machine, key string) (*recantpb.WriteResult, error) {
	reply, err := call(via, recantpb.RecantClient.Write,
		&recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)}}})
	if err != nil {
		return nil, err
	}
	return reply.Results[0], nil
}

// Three nodes are cut off, and go on serving their own group. Their doubt grows far past a commit's length,
// so only the wait keeps the order, however a caller learns of the first write.
func TestOrderHoldsAcrossAPartition(t *testing.T) {
	slow.Test(t)
	for _, length := range []time.Duration{10 * time.Second, 40 * time.Second} {
		t.Run(length.String(), func(t *testing.T) { writeAcrossAPartition(t, length) })
	}
}

func writeAcrossAPartition(t *testing.T, length time.Duration) {
	nineQuickNodes(t, func(s *scenario) {
		few, many := s.policyHolders() // any other three could not tell which tokens have been revoked
		mustCreate := func(via *machine, key string) uint64 {
			result, err := create(via, key)
			if err != nil || result.Error != nil {
				s.t.Errorf("creating %s: %v, %v", key, result, err)
			}
			return result.GetVersion()
		}
		heal := s.isolate(few...)
		time.Sleep(length)
		for how, learns := range map[string]func(key string) bool{
			"an acknowledgement": nil,
			"a get":              func(key string) bool { record, _ := get(few[1], key); return len(record.GetValue()) > 0 },
			"a snapshot": func(key string) bool {
				reply, err := call(few[1], recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{key}})
				return err == nil && len(reply.Records[0].Value) > 0
			},
			"a refusal": func(key string) bool {
				result, _ := create(few[1], key)
				return result.GetError().GetCode() == recantpb.Code_CODE_EXISTS
			},
		} {
			var first uint64
			var writing sync.WaitGroup
			key := s.keyOn(few)
			writing.Go(func() { first = mustCreate(few[0], key) })
			if learns == nil {
				writing.Wait()
			} else {
				time.Sleep(time.Millisecond) // it has committed, and its reply is waiting
				if !learns(key) {
					s.t.Errorf("%s does not show the write", how)
				}
			}
			second := mustCreate(many[0], s.keyOn(many))
			writing.Wait()
			if second <= first {
				s.t.Errorf("a write followed %s, and sorts %v before its cause", how, time.Duration(first-second))
			}
		}

		if length > 30*time.Second && !strings.Contains(s.diary.String(), "time is in doubt") {
			s.t.Error("no node has said that its time is in doubt")
		}
		heal()
	})
}

// Three nodes start far from the rest, and cannot tell that their own clocks are slow. Each side commits far sooner than it can ask the other.
func TestOrderHoldsBetweenDistantNodes(t *testing.T) {
	nineQuickNodes(t, func(s *scenario) {
		few, many := s.policyHolders()
		for _, m := range few {
			m.stop()
			m.skew.Store(int64(-15 * time.Millisecond))
			for _, other := range many {
				defer both(s.network.Lengthen(m.host, other.host, 40*time.Millisecond), s.network.Lengthen(other.host, m.host, 40*time.Millisecond))()
			}
		}
		for _, m := range few {
			m.start()
		}
		time.Sleep(5 * time.Second)
		var last uint64
		for _, side := range [][]*machine{many, few, many, few} {
			result, err := create(side[0], s.keyOn(side))
			if err != nil || result.Version <= last {
				s.t.Fatalf("a write through %s followed version %d, and gave %v, %v", side[0], last, result, err)
			}
			last = result.Version
		}
	})
}
