package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// These tests time what the Go client's callers see of a failure.

// serving is a cluster in which every node leads, and has room to log what the tests write.
func serving(nodes int) shape {
	sh := oneGroup(3)
	sh.nodes, sh.groups, sh.blockBytes, sh.segmentBytes, sh.logFileBytes, sh.retainBytes = nodes, nodes, 4<<10, 1<<20, 1<<20, 8<<20
	return sh
}

// staff save a new record every 10 ms, whether or not the earlier ones have been answered.
type staff struct {
	client *client.Client
	stop   func()

	mu    sync.Mutex
	saves []save
}

type save struct {
	key   string
	began time.Time
	took  time.Duration
}

func (s *scenario) dial() *client.Client {
	c, err := client.Dial(s.t.Context(), client.Config{
		Addrs: []string{s.machines[0].address()}, Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)},
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return c
}

// startStaff returns once leadership has come to rest, and the nodes have seen what their links are like.
func (s *scenario) startStaff() *staff {
	time.Sleep(2 * time.Second)
	st := &staff{client: s.dial()}
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			running.Go(func() {
				key, began := fmt.Sprint("claim/", i), time.Now()
				if _, err := st.client.Put(s.t.Context(), client.Write{Key: key, Value: []byte("1")}); err != nil {
					s.t.Errorf("saving %s: %v", key, err)
				}
				st.mu.Lock()
				defer st.mu.Unlock()
				st.saves = append(st.saves, save{key, began, time.Since(began)})
			})
			time.Sleep(10 * time.Millisecond)
		}
	})
	st.stop = sync.OnceFunc(func() { cancel(); running.Wait(); _ = st.client.Close() })
	time.Sleep(time.Second)
	return st
}

// longest returns the longest of the saves that began while fn ran, and that have ended within two seconds more.
func (st *staff) longest(fn func()) (longest time.Duration) {
	from := time.Now()
	fn()
	until := time.Now()
	time.Sleep(2 * time.Second)
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, s := range st.saves {
		if !s.began.Before(from) && !s.began.After(until) {
			longest = max(longest, s.took)
		}
	}
	return longest
}

func (s *scenario) requireWithin(limit, took time.Duration, what string) {
	s.t.Helper()
	if s.t.Logf("%s: %v", what, took); took > limit {
		s.t.Errorf("%s: %v is over %v", what, took, limit)
	}
}

// elections counts the terms in which some node has begun to lead.
func (w *world) elections() int { return strings.Count(w.diary.String(), "msg=leading") }

// leads counts the groups that a machine leads.
func (m *machine) leads() int {
	status, err := m.status()
	if err != nil {
		m.world.t.Fatal(err)
	}
	return len(slices.DeleteFunc(status.Groups, func(g *recantpb.GroupStatus) bool { return g.Leader != m.name }))
}

func TestAKilledProcessIsHardlyNoticed(t *testing.T) {
	slow.Test(t)
	runScenario(t, serving(5), func(s *scenario) {
		st := s.startStaff()
		defer st.stop()
		for _, m := range s.machines[:2] {
			s.requireWithin(50*time.Millisecond, st.longest(func() { m.kill(); time.Sleep(time.Second) }), "the longest save after a kill")
			s.requireWithin(50*time.Millisecond, st.longest(func() { m.start(); time.Sleep(time.Second) }), "the longest save after its return")
		}
	})
}

func TestASilentMachineStallsItsGroupsBrieflyAndItsReturnNotAtAll(t *testing.T) {
	slow.Test(t)
	runScenario(t, serving(5), func(s *scenario) {
		st := s.startStaff()
		defer st.stop()
		for _, m := range s.machines[:2] {
			s.requireWithin(350*time.Millisecond, st.longest(func() { m.losePower(0); time.Sleep(time.Second) }), "the longest save after a power loss")
			s.requireWithin(50*time.Millisecond, st.longest(func() { m.start(); time.Sleep(2 * time.Second) }), "the longest save after the reboot")
			if m.leads() == 0 {
				t.Errorf("%s has not taken its groups back", m)
			}
		}
	})
}

func TestARebootedFollowerCausesNoElection(t *testing.T) {
	slow.Test(t)
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			leader, others := s.roles()
			term := leader.replicaOf(leader).Term
			for _, missed := range []int{0, 10} {
				others[0].losePower(0)
				s.write(leader, missed)
				others[0].start()
				others[0].awaitState("follower")
				s.write(leader, 1)
				s.awaitHealth()
			}
			if now := leader.replicaOf(leader).Term; now != term {
				t.Errorf("with %d replicas, the term went from %d to %d", replicas, term, now)
			}
		})
	}
}

// It can hear callers, but not yet its peers.
func TestAReturningNodeDrawsNoCallsBeforeItKnowsTheLeaders(t *testing.T) {
	slow.Test(t)
	runScenario(t, serving(3), func(s *scenario) {
		st := s.startStaff()
		defer st.stop()
		m := s.machines[1]
		m.kill()
		time.Sleep(time.Second)
		heal := s.isolate(m)
		defer heal()
		m.start()
		time.Sleep(100 * time.Millisecond)
		routes, err := call(m, recantpb.RecantClient.Routes, &recantpb.RoutesRequest{})
		if err != nil {
			t.Fatal(err)
		}
		for _, g := range routes.Groups {
			if routes.Nodes[g.Replicas[0]].Name == m.name {
				t.Errorf("it names itself first for the shards from %d", g.FirstShard)
			}
		}
		s.requireWithin(50*time.Millisecond, st.longest(func() { time.Sleep(time.Second) }), "the longest save")
	})
}

func TestASlowNodeHandsOverUntilItIsQuickAgain(t *testing.T) {
	slow.Test(t)
	for name, fault := range map[string]func(*machine) (heal func()){
		"network": func(m *machine) func() {
			heal := func() {}
			for _, other := range m.world.except(m) {
				heal = both(heal, m.world.network.Lengthen(m.host, other.host, 20*time.Millisecond))
			}
			return heal
		},
		"disk": func(m *machine) func() {
			m.disk.SetSyncTime(15 * time.Millisecond)
			return func() { m.disk.SetSyncTime(m.world.syncTime) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, serving(3), func(s *scenario) {
				st := s.startStaff()
				defer st.stop()
				m := s.machines[1]
				heal := fault(m)
				defer heal()
				time.Sleep(2 * time.Second)
				if m.leads() > 0 {
					t.Fatal("after 2 s, it still leads")
				}
				before := s.elections()
				time.Sleep(8 * time.Second)
				if n := s.elections() - before; n > 0 {
					t.Errorf("while it stayed slow, there were %d more elections", n)
				}
				st.stop()
				heal()
				s.await(func() error {
					if m.leads() == 0 {
						return fmt.Errorf("%s leads nothing", m)
					}
					return nil
				})
			})
		})
	}
}

func TestAJitteryNetworkBringsNoStormOfElections(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		disturb func(s *scenario, round int)
		allowed int
	}{
		"every packet is up to 150 ms late": {func(s *scenario, _ int) {
			for _, from := range s.machines {
				for _, to := range s.except(from) {
					defer s.network.Delay(from.host, to.host, 150*time.Millisecond)()
				}
			}
			time.Sleep(3 * time.Second)
		}, 0},
		// The first stall of each node costs its two groups an election, and their return another.
		"each node stalls in turn for 350 ms": {func(s *scenario, round int) {
			heal := s.isolate(s.machines[round%len(s.machines)])
			time.Sleep(350 * time.Millisecond)
			heal()
			time.Sleep(2650 * time.Millisecond)
		}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, serving(3), func(s *scenario) {
				time.Sleep(3 * time.Second)
				before := s.elections()
				for round := range 30 {
					c.disturb(s, round)
				}
				if n := s.elections() - before; n > c.allowed {
					t.Errorf("there were %d elections in 90 s", n)
				}
			})
		})
	}
}

// One group loses its majority while its leader still leads another, so that saves for both go to one node.
func TestSavesForHealthyGroupsDoNotWaitBehindAStalledOne(t *testing.T) {
	slow.Test(t)
	sh := serving(5)
	sh.groups = 10
	runScenario(t, sh, func(s *scenario) {
		st := s.startStaff()
		defer st.stop()
		holders := s.layout.Groups[0]
		lost := set(s.machines[holders[1]-1], s.machines[holders[2]-1])
		stalled := func(key string) bool {
			group := s.layout.Groups[s.layout.GroupOf(key)]
			return slices.Contains(group, holders[1]) && slices.Contains(group, holders[2])
		}
		for _, m := range lost {
			m.kill()
		}
		time.Sleep(100 * time.Millisecond)
		from, c := time.Now(), st.client
		var callers sync.WaitGroup
		var longest time.Duration
		for i := range 600 {
			callers.Go(func() { // they come in bursts, and so share requests
				time.Sleep(time.Duration(i/20) * 50 * time.Millisecond)
				key, began := fmt.Sprint("quote/", i), time.Now()
				if _, err := c.Put(s.t.Context(), client.Write{Key: key, Value: []byte("1")}); err != nil {
					t.Errorf("saving %s: %v", key, err)
				}
				if st.mu.Lock(); !stalled(key) {
					longest = max(longest, time.Since(began))
				}
				st.mu.Unlock()
			})
		}
		time.Sleep(time.Until(from.Add(2 * time.Second)))
		for _, m := range lost {
			m.start()
		}
		callers.Wait()
		s.requireWithin(50*time.Millisecond, longest, "the longest save for a healthy group")
	})
}

// Callers over HTTP, and plain gRPC, have a node forward their calls.
func TestAForwardedCallLeavesASilentLeaderOnceItIsReplaced(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		key, err := s.tryWrite(others[1])
		leader.losePower(0)
		defer leader.start()
		began := time.Now()
		if err == nil {
			_, err = get(others[1], key)
		}
		if err != nil {
			t.Fatal(err)
		}
		s.requireWithin(400*time.Millisecond, time.Since(began), "a read")
	})
}
