package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// readyClient returns a Go client that has read a key often enough to be connected to its witnesses.
func (s *scenario) readyClient(key string) *client.Client {
	c, err := client.Dial(s.t.Context(), client.Config{
		Addrs: []string{s.machines[0].address()}, Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)},
	})
	for i := 0; i < 10 && err == nil; i++ {
		_, err = c.Get(s.t.Context(), key)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	time.Sleep(200 * time.Millisecond) // for it to finish fetching routes
	return c
}

func (s *scenario) overwrite(via *machine, key, value string) {
	reply, err := call(via, recantpb.RecantClient.Write,
		&recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(value), Overwrite: true}}})
	if err != nil || reply.Results[0].Error != nil {
		s.t.Fatal(reply, err)
	}
}

func TestAReadWithWitnessesWaitsForNoProbe(t *testing.T) {
	const key, apart = "witnessed", 10 * time.Millisecond
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			time.Sleep(2 * time.Second) // the preferred leader takes the group
			leader, others := s.roles()
			s.overwrite(leader, key, "1")
			for _, from := range s.machines {
				for _, to := range s.except(from) {
					defer s.network.Lengthen(from.host, to.host, apart)()
				}
			}
			c := s.readyClient(key)
			defer c.Close()
			began := time.Now()
			if record, err := c.Get(s.t.Context(), key); string(record.Value) != "1" || time.Since(began) >= apart {
				t.Errorf("the Go client read %v, %v in %v", record, err, time.Since(began))
			}
			if replicas > 3 { // one follower and the leader are no majority
				return
			}
			_, _ = get(others[0], key) // which connects
			began = time.Now()
			if record, err := get(others[0], key); err != nil || time.Since(began) >= 3*apart {
				t.Errorf("a follower read %v, %v in %v", record, err, time.Since(began))
			}
		})
	}
}

func confirmed(key string, how recantpb.Confirmation) *recantpb.GetRequest {
	return &recantpb.GetRequest{Keys: []string{key}, Grouping: recantpb.Grouping_GROUPING_SEPARATE, Confirmation: how}
}

// The callers can still reach the deposed leader, and with five replicas a follower that is cut off with it.
func TestADeposedLeadersWitnessesProveNoStaleRead(t *testing.T) {
	const key = "witnessed"
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			time.Sleep(2 * time.Second)
			deposed, others := s.roles()
			s.overwrite(deposed, key, "1")
			c := s.readyClient(key)
			defer c.Close()
			minority, majority := append(set(deposed), others[:replicas/2-1]...), others[replicas/2-1:]
			// This is what the leader would go on saying if it were frozen, clocks and all.
			frozen := s.getOne(deposed, confirmed(key, recantpb.Confirmation_CONFIRMATION_BY_CALLER))
			proofs := func() (count int) {
				for _, m := range s.machines {
					if slices.Contains(frozen.Testimonies, s.getOne(m, confirmed(key, recantpb.Confirmation_CONFIRMATION_TESTIFY)).Testimonies[0]) {
						count++
					}
				}
				return count
			}
			if int(frozen.TestimoniesNeeded) != replicas/2 || proofs() != replicas-1 {
				t.Errorf("%d replicas testify for %v", proofs(), frozen)
			}
			defer s.isolate(minority...)()
			for _, m := range majority {
				s.network.Reset(deposed.host, m.host)
			}
			s.overwrite(majority[0], key, "2")
			if count := proofs(); count >= int(frozen.TestimoniesNeeded) {
				t.Errorf("%d replicas still testify for the deposed leader", count)
			}
			var readers sync.WaitGroup
			for _, via := range minority {
				readers.Go(func() {
					if record, err := get(via, key); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
						t.Errorf("a read through %s gave %v, %v", via, record, err)
					}
				})
			}
			if record, err := c.Get(s.t.Context(), key); string(record.Value) != "2" {
				t.Errorf("the Go client read %v, %v", record, err)
			}
			readers.Wait()
		})
	}
}

// Some values are too large for a shared call, and some keys are absent.
func TestReadsThatShareACallEachGetTheirOwnRecord(t *testing.T) {
	sh := oneGroup(3)
	sh.groups = 6
	runScenario(t, sh, func(s *scenario) {
		const keys = 120 // each has a connection, and a listener holds 128
		valueOf := func(i int) string { return fmt.Sprintf(`"%0*d"`, []int{1, 3000, 100_000}[i%10/4], i) }
		for i := range keys - 20 {
			s.overwrite(s.machines[1], fmt.Sprint("shared/", i), valueOf(i))
		}
		var readers sync.WaitGroup
		for i := range keys {
			readers.Go(func() {
				key, want := fmt.Sprint("shared/", i), valueOf(i)
				if i >= keys-20 {
					want = ""
				}
				if record, err := get(s.machines[1], key); record.GetKey() != key || string(record.GetValue()) != want {
					t.Errorf("%s gave %.100v, %v", key, record, err)
				}
			})
		}
		readers.Wait()
	})
}
