package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A node's connection to the leader stalls with a creation in it. The node repeats the call on a new
// connection and reports that the key exists. The key is deleted, and then the first attempt arrives.
func TestARejectedWriteIsNotAppliedByItsLateFirstAttempt(t *testing.T) {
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
