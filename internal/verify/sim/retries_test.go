package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// A node's connection to the leader stalls with a creation in it. The node repeats the call on a new
// connection and reports that the key exists. The key is deleted, and then the first attempt arrives.
func TestARejectedWriteIsNotAppliedByItsLateFirstAttempt(t *testing.T) {
	slow.Test(t)
	const stall = 20 * time.Second
	sh := oneGroup(3)
	sh.nodes = 4
	runScenario(t, sh, func(s *scenario) {
		leader, via := s.machines[0], s.machines[3]
		write := func(via *machine, w *recantpb.Write) recantpb.Code {
			resp, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}})
			if err != nil {
				t.Fatal(err)
			}
			return resp.Results[0].Error.GetCode()
		}
		time.Sleep(2 * time.Second) // the preferred leader takes the group
		for round := range 12 {
			key := fmt.Sprint("late/", round)
			if code := write(via, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1")}); code != 0 {
				t.Fatal(code)
			}
			time.AfterFunc(10*time.Millisecond, s.network.Delay(via.host, leader.host, stall))
			if code := write(via, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("2"), IdempotencyKey: []byte(key)}); code != recantpb.Code_CODE_EXISTS {
				t.Fatalf("creating %s again gave %v", key, code)
			}
			if code := write(leader, &recantpb.Write{Op: recantpb.Op_OP_DELETE, Key: key, Overwrite: true}); code != 0 {
				t.Fatal(code)
			}
			time.Sleep(stall + time.Second)
			if record, err := get(leader, key); err != nil || record.Value != nil {
				t.Fatalf("%s should be absent, and reading it gave %v, %v", key, record, err)
			}
		}
	})
}

// The same, for a conditional write that is refused because its actor is suspended for a while.
func TestASuspendedWriteIsNotAppliedByItsLateFirstAttempt(t *testing.T) {
	slow.Test(t)
	const stall = 20 * time.Second
	sh := oneGroup(3)
	sh.nodes = 4
	runScenario(t, sh, func(s *scenario) {
		leader, via := s.machines[0], s.machines[3]
		write := func(w *recantpb.Write) *recantpb.WriteResult {
			resp, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}})
			if err != nil {
				t.Fatal(err)
			}
			return resp.Results[0]
		}
		suspend := func(suspended bool) {
			if _, err := call(leader, recantpb.RecantClient.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: suspended, Reason: "test"}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * time.Second)
		for round := range 12 {
			key := fmt.Sprint("late/", round)
			version := write(&recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1")}).Version
			suspend(true)
			time.AfterFunc(10*time.Millisecond, s.network.Delay(via.host, leader.host, stall))
			result := write(&recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("2"), IfVersion: version, Actor: "job", IdempotencyKey: []byte(key)})
			if result.Error.GetCode() != recantpb.Code_CODE_ACTOR_SUSPENDED {
				t.Fatalf("writing %s gave %v", key, result)
			}
			suspend(false)
			time.Sleep(stall + time.Second)
			if record, err := get(leader, key); err != nil || record.Version != version {
				t.Fatalf("%s should be unchanged, and reading it gave %v, %v", key, record, err)
			}
		}
	})
}

func (w *world) requireNodeState(subject *machine, want string) {
	w.t.Helper()
	if progress, err := call(w.machines[0], recantpb.RecantClient.GetNode, &recantpb.GetNodeRequest{Node: subject.name}); progress.GetState() != want {
		w.t.Fatalf("%s should be %s, and is %v, %v", subject, want, progress, err)
	}
}

// The same for the control group. A drain's first attempt arrives after the drain has been called off.
// The stall begins later in each round, since the node makes other calls before that one.
func TestALateDrainDoesNotUndoAnUndrain(t *testing.T) {
	slow.Test(t)
	const stall = 5 * time.Second
	sh := oneGroup(3)
	sh.nodes = 4
	runScenario(t, sh, func(s *scenario) {
		status := s.awaitRest()
		leader := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == status.Control.Leader })]
		via := s.except(holders(status.Control, s.machines)...)[0]
		for round := range 32 {
			time.AfterFunc(time.Duration(round)*time.Millisecond/2, func() {
				time.AfterFunc(5*time.Millisecond, s.network.Delay(via.host, leader.host, stall))
			})
			if err := via.ask(drain, via); err != nil {
				t.Fatal(err)
			}
			if err := leader.ask(undrain, via); err != nil {
				t.Fatal(err)
			}
			time.Sleep(stall + time.Second)
			s.requireNodeState(via, "active")
		}
	})
}

// A client's first attempt can be as late as a node's. Its idempotency key gives it away, at any node.
func TestARepeatedChangeToTheLayoutDoesNotUndoALaterOne(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(3)
	sh.nodes = 4
	runScenario(t, sh, func(s *scenario) {
		spare := s.except(holders(s.awaitRest().Control, s.machines)...)[0]
		change := func(via int, key string, action recantpb.NodeAction) {
			if _, err := call(s.machines[via], keyed(key, recantpb.RecantClient.ChangeNode), &recantpb.ChangeNodeRequest{Node: spare.name, Action: action}); err != nil {
				t.Fatal(err)
			}
		}
		change(0, "changes nothing", undrain)
		change(0, "first", drain)
		change(1, "changes nothing", undrain)
		s.requireNodeState(spare, "drained")
		change(1, "first", undrain) // another request, for all that it has the same key
		change(2, "first", drain)
		s.requireNodeState(spare, "active")

		for via, seconds := range []uint64{100, 200, 100} {
			if _, err := call(s.machines[via], keyed(fmt.Sprint(seconds), recantpb.RecantClient.Configure), &recantpb.ConfigureRequest{ReplaceAfterS: seconds}); err != nil {
				t.Fatal(err)
			}
		}
		if got := s.awaitRest().Settings.ReplaceAfterS; got != 200 {
			t.Errorf("nodes are replaced after %d s, and the last new request said 200", got)
		}

		time.Sleep(10 * time.Minute)
		change(0, "first", drain) // the key has lapsed
		s.requireNodeState(spare, "drained")
	})
}

func keyed[Req, Resp any](key string, rpc method[Req, Resp]) method[Req, Resp] {
	return func(c recantpb.RecantClient, ctx context.Context, req Req, _ ...grpc.CallOption) (Resp, error) {
		return rpc(c, metadata.AppendToOutgoingContext(ctx, "idempotency-key", key), req)
	}
}
