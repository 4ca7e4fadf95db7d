package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// A long chain makes the new trace save its spans before it has come to the resolve.
func TestASettledRecordHasNoMarkWhileItsRollbackIsTracedAgain(t *testing.T) {
	beginWithEarlierRules(t)
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		f := &firm{scenario: s, client: s.dial()}
		defer f.client.Close()
		chain := []client.Ref{f.create(client.Write{Key: "rate", Value: []byte("9"), Run: "bad"})}
		for i := range 100 {
			chain = append(chain, f.create(client.Write{Key: fmt.Sprint("link/", i), Value: []byte("9"), Reads: chain[i:]}))
		}
		id := f.rollBack("bad")
		answer(s, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: "link/0", IfVersion: uint64(chain[1].Version), Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP})
		f.openKeys(id)
		s.restartWithNewRules()
		check := func() {
			for key, open := range map[string]int{"link/0": 0, "link/99": 1} {
				if r, _ := get(s.machines[0], key); r != nil && len(r.GetOpenConflicts()) != open {
					s.t.Fatalf("%s should have %d marks: %v", key, open, r)
				}
			}
		}
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(5 * time.Millisecond) {
			check()
		}
	})
}

// The new trace rests after the last change to a record, and sleeps through those that mean nothing to it. The old one went further.
func TestAQuietClusterMarksWhatItsNewTraceOpens(t *testing.T) {
	for name, c := range map[string]struct {
		unrelated int
		failover  bool
	}{"no later change": {}, "unrelated changes": {unrelated: 8}, "and a new leader": {unrelated: 8, failover: true}} {
		t.Run(name, func(t *testing.T) {
			beginWithEarlierRules(t)
			runScenario(t, oneGroup(3), func(s *scenario) {
				via := s.machines[0]
				source := via.overwrite("clerk", "source", via.overwrite("job", "rate"))
				invoice := via.overwrite("clerk", "invoice", source)
				id := via.undoJob()
				repair := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "invoice", Value: []byte("2"), IfVersion: invoice.Version, Resolves: id}
				for i := range 20 { // a call's last scans are left to the trace
					repair.Scans = append(repair.Scans, &recantpb.ScanRange{Prefix: fmt.Sprint("empty/", i), AsOf: invoice.Version})
				}
				repair.Scans = append(repair.Scans, &recantpb.ScanRange{Prefix: "source", AsOf: invoice.Version})
				repaired := answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{repair}}).Results[0]
				if repaired.Error != nil {
					s.t.Fatal(repaired.Error)
				}
				for i := range c.unrelated {
					via.overwrite("clerk", fmt.Sprint("unrelated/", i))
				}
				via.setSuspended("nobody", true) // a system record, so that the list takes the old trace past the last change
				if open := answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}).Conflicts; len(open) != 1 {
					s.t.Fatalf("format 3 should take the invoice for repaired, and lists %v", open)
				}
				s.upgradeRules()
				// This has the new trace saved up to the repair, and no further.
				answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, AsOf: repaired.Version})
				if c.failover {
					leader, _ := s.roles()
					leader.kill()
					leader.start()
				}
				via.awaitMark("invoice", id)
			})
		})
	}
}
