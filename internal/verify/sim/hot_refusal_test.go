package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// The record changes several times in each round trip to its leader.
func TestAKeyedResolveOfABusyRecordGetsItsRefusal(t *testing.T) {
	sh := oneGroup(3)
	sh.latency = 20 * time.Millisecond
	simulate(t, sh, func(w *world) {
		time.Sleep(5 * time.Second) // the preferred leader takes its group
		leader, others := w.roles()
		var stop atomic.Bool
		var editors sync.WaitGroup
		for range 8 {
			time.Sleep(15 * time.Millisecond)
			editors.Go(func() {
				for !stop.Load() {
					leader.overwrite("clerk", "busy")
				}
			})
		}
		time.Sleep(time.Second)
		resolve := &recantpb.ResolveRequest{Id: "rb-none", Key: "busy", Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, IfVersion: leader.overwrite("clerk", "busy").Version}
		_, err := call(others[0], keyed("once", recantpb.RecantClient.Resolve), resolve)
		if recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Code != recantpb.Code_CODE_NOT_FOUND {
			t.Errorf("the resolve gave %v", err)
		}
		stop.Store(true)
		editors.Wait()
	})
}
