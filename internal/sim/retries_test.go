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
