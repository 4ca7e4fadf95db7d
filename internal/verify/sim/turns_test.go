package sim

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

const mismatch = recantpb.Code_CODE_VERSION_MISMATCH

func (s *scenario) getOne(via *machine, req *recantpb.GetRequest) *recantpb.Record {
	s.t.Helper()
	reply, err := call(via, recantpb.RecantClient.Get, req)
	if err != nil {
		s.t.Fatal(err)
	}
	return reply.Records[0]
}

func (s *scenario) takeTurn(via *machine, key string) *recantpb.Record {
	return s.getOne(via, &recantpb.GetRequest{Keys: []string{key}, ForUpdate: true})
}

// endTurn ends a turn in both ways, each in a goroutine, and returns a wait for their codes.
func endTurn(via *machine, offered *recantpb.Record) func() (declined, saved recantpb.Code) {
	declined, saved := make(chan recantpb.Code, 1), make(chan recantpb.Code, 1)
	go func() {
		reply, err := call(via, recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: []string{offered.Key}, DeclinedTurn: offered.Turn})
		if err != nil {
			declined <- recantpb.CodeOf(err)
			return
		}
		declined <- reply.Records[0].Error.GetCode()
	}()
	go func() {
		saved <- put(via, &recantpb.Write{Key: offered.Key, Value: []byte(`"built"`), IfVersion: offered.Version, Turn: offered.Turn})
	}()
	return func() (_, _ recantpb.Code) { return <-declined, <-saved }
}

func put(via *machine, w *recantpb.Write) recantpb.Code {
	w.Op = recantpb.Op_OP_PUT
	reply, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}})
	if err != nil {
		return recantpb.CodeOf(err)
	}
	return reply.Results[0].Error.GetCode()
}

// A leader that is cut off offers a value that it cannot commit.
func TestNothingRestsOnAnOfferThatIsLost(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		const key = "offered"
		leader, others := s.roles()
		if code := put(leader, &recantpb.Write{Key: key, Value: []byte(`"real"`)}); code != 0 {
			t.Fatal(code)
		}
		heal := s.isolate(leader)
		go put(leader, &recantpb.Write{Key: key, Value: []byte(`"lost"`), Overwrite: true})
		time.Sleep(50 * time.Millisecond)
		offered := s.takeTurn(leader, key)
		if string(offered.Value) != `"lost"` {
			t.Fatalf("the proposal in flight was not offered: %v", offered)
		}
		atTheOldLeader := endTurn(leader, offered)
		if record, err := get(leader, key); err == nil {
			t.Errorf("a plain read with no majority gave %v", record)
		}
		if declined, saved := atTheOldLeader(); declined == 0 || saved == 0 {
			t.Errorf("with no majority, declining gave %v and saving %v", declined, saved)
		}
		if declined, saved := endTurn(others[0], offered)(); declined != mismatch || saved != mismatch {
			t.Errorf("at the new leader, declining gave %v and saving %v", declined, saved)
		}

		// The new leader could have given the lost version to another value. The turn must then tell them apart.
		present := s.takeTurn(others[0], key)
		offered.Version = present.Version
		if _, saved := endTurn(others[0], offered)(); saved != mismatch || string(present.Value) != `"real"` {
			t.Errorf("the key has %v, and a save with its version and the old leader's turn gave %v", present, saved)
		}
		if declined, saved := endTurn(others[0], present)(); declined != 0 || saved != 0 {
			t.Errorf("with the new leader's turn, declining gave %v and saving %v", declined, saved)
		}
		heal()
	})
}

// The followers answer probes, so the leader is confirmed, but their disks hold up the commit.
func TestOnlyAReadForAnUpdateSeesAProposalInFlight(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		const key, stall = "offered", 200 * time.Millisecond
		leader, others := s.roles()
		began := time.Now()
		for _, m := range others {
			m.disk.SetSyncTime(2 * stall)
			defer m.disk.SetSyncTime(s.syncTime)
		}
		go put(leader, &recantpb.Write{Key: key, Value: []byte("1")})
		time.Sleep(50 * time.Millisecond)
		offered := s.takeTurn(others[0], key)
		if plain, err := get(others[0], key); err != nil || plain.Version != 0 || string(offered.Value) != "1" {
			t.Fatalf("before the commit, the offer was %v, and a plain read gave %v, %v", offered, plain, err)
		}
		declined := s.getOne(others[0], &recantpb.GetRequest{Keys: []string{key}, DeclinedTurn: offered.Turn})
		if declined.Error != nil || declined.Version != offered.Version || time.Since(began) < stall {
			t.Errorf("declining gave %v after %v", declined, time.Since(began))
		}
	})
}

// Several keys share a client's requests. Each client declines one update in five.
func TestClientsThatTakeTurnsLoseNoRace(t *testing.T) {
	const clients, keys, updates = 6, 5, 10
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(2 * time.Second) // the preferred leader takes the group
		var editors sync.WaitGroup
		var runs atomic.Int32
		for range clients {
			c, err := client.Dial(s.t.Context(), client.Config{
				Addrs: []string{s.machines[0].address()}, Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			for key := range keys {
				editors.Go(func() {
					for i := range updates {
						verdict := []error{4: errors.ErrUnsupported}[i%5]
						_, err := c.Update(s.t.Context(), client.Write{Key: fmt.Sprint("counter/", key)}, func(old []byte) ([]byte, error) {
							runs.Add(1)
							n, _ := strconv.Atoi(string(old))
							return fmt.Append(nil, n+1), verdict
						})
						if !errors.Is(err, verdict) {
							t.Errorf("an update gave %v, not %v", err, verdict)
						}
					}
				})
			}
		}
		editors.Wait()
		if runs.Load() != clients*keys*updates {
			t.Errorf("%d updates ran their functions %d times", clients*keys*updates, runs.Load())
		}
		for key := range keys {
			if record, err := get(s.machines[1], fmt.Sprint("counter/", key)); string(record.GetValue()) != fmt.Sprint(clients*updates*4/5) {
				t.Errorf("a counter ended as %v, %v", record, err)
			}
		}
	})
}
