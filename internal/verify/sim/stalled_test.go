package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// stall takes the majority from a group whose leader goes on leading another. It returns that leader.
func (s *scenario) stall() (leader *machine, stalled func(key string) bool, heal func()) {
	holders := s.layout.Groups[0]
	lost := set(s.machines[holders[1]-1], s.machines[holders[2]-1])
	for _, m := range lost {
		m.kill()
	}
	return s.machines[holders[0]-1], func(key string) bool {
			group := s.layout.Groups[s.layout.GroupOf(key)]
			return slices.Contains(group, holders[1]) && slices.Contains(group, holders[2])
		}, func() {
			for _, m := range lost {
				m.start()
			}
		}
}

func keysWhere(prefix string, n int, wanted func(string) bool) (keys []string) {
	for i := 0; len(keys) < n; i++ {
		if key := fmt.Sprint(prefix, "/", i); wanted(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Small parts of batches share requests. Other jobs keep writing to the stalled group, alone and among others.
func TestBatchesForHealthyGroupsDoNotWaitBehindAStalledOne(t *testing.T) {
	slow.Test(t)
	sh := serving(5)
	sh.groups = 10
	runScenario(t, sh, func(s *scenario) {
		time.Sleep(3 * time.Second)
		c := s.dial()
		defer c.Close()
		job := func(keys []string, value []byte) {
			writes := make([]client.Write, len(keys))
			for i, key := range keys {
				writes[i] = client.Write{Op: client.OpPut, Key: key, Value: value}
			}
			for _, result := range c.Write(s.t.Context(), writes) {
				if result.Err != nil {
					s.t.Errorf("a job's write: %v", result.Err)
					return
				}
			}
		}
		job(keysWhere("first", 100, func(string) bool { return true }), []byte("1"))
		_, stalled, heal := s.stall()
		var jobs sync.WaitGroup
		var longest time.Duration
		for i := range 200 {
			jobs.Go(func() {
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
				job(keysWhere(fmt.Sprint("stalled/", i), 10, stalled), []byte(`"`+strings.Repeat("x", 100)+`"`))
			})
			jobs.Go(func() {
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
				began := time.Now()
				job(keysWhere(fmt.Sprint("healthy/", i), 100, func(key string) bool { return !stalled(key) }), []byte("1"))
				s.mu.Lock()
				defer s.mu.Unlock()
				longest = max(longest, time.Since(began))
			})
			jobs.Go(func() {
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
				job(keysWhere(fmt.Sprint("mixed/", i), 100, func(string) bool { return true }), []byte("1"))
			})
		}
		time.Sleep(2500 * time.Millisecond)
		heal()
		jobs.Wait()
		s.requireWithin(50*time.Millisecond, longest, "the longest batch for healthy groups")
	})
}

// A node sends each group a long batch in several transactions.
func TestTheHealthyPartOfABatchIsAppliedWhileTheRestIsStalled(t *testing.T) {
	sh := serving(5)
	sh.groups = 10
	runScenario(t, sh, func(s *scenario) {
		time.Sleep(3 * time.Second)
		via, stalled, heal := s.stall()
		healthy := s.layout.GroupOf(keysWhere("any", 1, func(key string) bool { return !stalled(key) })[0])
		keys := append(keysWhere("stalled", 1, stalled), keysWhere("healthy", 600, func(key string) bool { return s.layout.GroupOf(key) == healthy })...)
		req := &recantpb.WriteRequest{}
		for _, key := range keys {
			req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1")})
		}
		var batch sync.WaitGroup
		batch.Go(func() { _, _ = call(via, recantpb.RecantClient.Write, req) })
		time.Sleep(200 * time.Millisecond)
		if _, err := get(via, keys[len(keys)-1]); err != nil {
			t.Errorf("the last write for the healthy group, after 200 ms: %v", err)
		}
		heal()
		batch.Wait()
	})
}

func TestAForwardedCallLeavesASilentLeaderThatTheNodeHasNoLinkTo(t *testing.T) {
	runScenario(t, serving(12), func(s *scenario) {
		time.Sleep(3 * time.Second)
		linked := func(a, b cluster.NodeID) bool {
			hubsOfA, _ := s.layout.HubsOf(a)
			hubsOfB, _ := s.layout.HubsOf(b)
			return a == b || slices.Contains(s.layout.PeersOf(a), b) || slices.Contains(hubsOfA, b) || slices.Contains(hubsOfB, a)
		}
		for g, holders := range s.layout.Groups {
			i := slices.IndexFunc(s.layout.Nodes, func(n cluster.Node) bool { return !linked(n.ID, holders[0]) })
			if i < 0 {
				continue
			}
			via, leader := s.machines[i], s.machines[holders[0]-1]
			key := keysWhere("policy", 1, func(key string) bool { return int(s.layout.GroupOf(key)) == g })[0]
			put := func() {
				reply, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{
					{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1"), Overwrite: true, IdempotencyKey: []byte(time.Now().String())},
				}})
				if err != nil || reply.Results[0].Error != nil {
					t.Errorf("a save: %v, %v", reply, err)
				}
			}
			put()
			leader.losePower(0)
			defer leader.start()
			began := time.Now()
			put()
			s.requireWithin(400*time.Millisecond, time.Since(began), "a save")
			return
		}
		t.Fatal("every node has a link to every leader")
	})
}
