package sim

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// metric returns one that has no labels.
func (m *machine) metric(name string) float64 {
	t := m.world.t
	t.Helper()
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return m.world.callers.Dial(ctx, address)
	}
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+string(m.host)+":1/metrics", nil)
	succeed(t, err)
	req.Header.Set("Authorization", "Bearer "+m.world.token)
	resp, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(req)
	succeed(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	succeed(t, err)
	found := regexp.MustCompile(`(?m)^recant_` + name + ` (\S+)$`).FindSubmatch(text)
	if found == nil {
		t.Fatalf("%s has no %s in %s", m, name, text)
	}
	value, err := strconv.ParseFloat(string(found[1]), 64)
	succeed(t, err)
	return value
}

// marked is a rollback's conflicts, of which every third is settled.
type marked struct {
	id   string
	keys []string
	refs []*recantpb.Ref
}

func markSome(via *machine) marked {
	var m marked
	bad := via.overwrite("job", "policy")
	for i := range 30 {
		m.keys = append(m.keys, fmt.Sprint("bill/", i))
		m.refs = append(m.refs, via.overwrite("billing", m.keys[i], bad))
	}
	m.id = via.undoJob()
	for i, key := range m.keys {
		if via.awaitMark(key, m.id); i%3 == 0 {
			via.settleByKeeping(m.id, m.refs[i])
		}
	}
	return m
}

// readThroughout checks the marks of every read that is served until stop is called.
func (m marked) readThroughout(via *machine) (stop func()) {
	t := via.world.t
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			served := 0
			for ; ctx.Err() == nil; time.Sleep(15 * time.Millisecond) {
				resp, _ := call(via, recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: m.keys})
				for i, r := range resp.GetRecords() {
					if r.Error != nil {
						continue
					}
					if served++; slices.Contains(r.OpenConflicts, m.id) != (i%3 != 0) {
						t.Errorf("%s read %v", via, r)
						return
					}
				}
			}
			if served == 0 {
				t.Error("no read was served")
			}
		})
	}
	return func() { cancel(); readers.Wait() }
}

func (s *scenario) requireNoLookUps(when string) {
	for _, m := range s.machines {
		if n := m.metric("mark_lookups_total"); n > 0 {
			s.t.Errorf("%s, %s has looked up %v marks", when, m, n)
		}
	}
}

func TestAFailoverAFailbackAndASplitLookUpNoMarks(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		first, others := s.roles()
		m := markSome(others[0])
		defer m.readThroughout(others[0])()
		first.kill()
		s.write(others[0], 1)
		first.start()
		s.await(func() error {
			if leader := others[0].leader(); leader != first {
				return fmt.Errorf("%s still leads", leader)
			}
			return nil
		})
		s.requireNoLookUps("after a failover and a failback")
		s.splitInto(4)
		s.awaitGroups(4)
		s.requireNoLookUps("after two splits")
	})
}

// Heirs begin with their parent's marks, and later read their own.
func TestHeirsKeepTheirOwnMarksWhileTheyShareThemAndAfterwards(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		m := markSome(via)
		s.splitInto(2)
		s.awaitGroups(2)
		for round, pause := range []time.Duration{0, 65 * time.Second} {
			time.Sleep(pause)
			late := make([]*recantpb.Ref, 8)
			for i := range late {
				late[i] = via.overwrite("billing", fmt.Sprint("late/", round, i), m.refs[1])
			}
			for _, ref := range late {
				via.awaitMark(ref.Key, m.id)
			}
			via.settleByKeeping(m.id, late[0])
			stop := m.readThroughout(via)
			s.machines[1].stop() // its followers take over
			s.machines[1].wait()
			for i, ref := range late {
				if r, err := get(via, ref.Key); err != nil || slices.Contains(r.OpenConflicts, m.id) != (i > 0) {
					t.Errorf("read %v, %v", r, err)
				}
			}
			s.machines[1].start()
			s.awaitHealth()
			stop()
		}
		s.requireNoLookUps("at the end")
	})
}

// The log is not kept for it, so the node that returns takes a copy, and the marks that it read at its start are out of date.
func TestAReplicaThatTakesACopyReadsItsMarksAgain(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		first, others := s.roles()
		heal := s.isolate(first)
		s.write(others[0], 1)
		m := markSome(others[0])
		s.write(others[0], 400)
		time.Sleep(35 * time.Second) // a checkpoint cuts the log
		var copied atomic.Bool
		s.diary.watch(func(line string) { copied.CompareAndSwap(false, strings.Contains(line, "copy")) })
		defer m.readThroughout(others[0])()
		heal()
		s.await(func() error {
			if leader := others[0].leader(); leader != first {
				return fmt.Errorf("%s still leads", leader)
			}
			return nil
		})
		time.Sleep(100 * time.Millisecond)
		if s.requireNoLookUps("after the copy"); !copied.Load() {
			t.Error("no copy was taken")
		}
	})
}
