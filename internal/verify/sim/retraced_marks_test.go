package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// A long chain makes the new trace save its spans before it has come to the resolve.
func TestASettledRecordHasNoMarkWhileItsRollbackIsTracedAgain(t *testing.T) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	cluster.Supported.Newest = cluster.Format3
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
		for _, m := range s.machines {
			m.stop()
			m.wait()
		}
		cluster.Supported = supported
		startAll(s.machines...)
		s.awaitHealth()
		finalized := make(chan struct{})
		go func() {
			defer close(finalized)
			answer(s, api.Finalize, &recantpb.FinalizeRequest{})
		}()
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
		<-finalized
	})
}
