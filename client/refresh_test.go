package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestALostNodeThatIsAskedForRoutesHoldsUpNoNewsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		c := dial(t, f.config())
		mustPut(t, c, keyOn(1), "1")
		time.Sleep(time.Second)
		f.nodes[0].pause() // it is the first to be asked about node 1
		f.nodes[1].pause()
		f.with(func() {
			f.leaders = [fakeNodes]uint32{2, 2, 2}
			f.amend = func(_ int, routes *recantpb.RoutesResponse) {
				routes.Nodes[0].Silent, routes.Nodes[1].Silent = true, true
			}
		})
		began := time.Now()
		mustPut(t, c, keyOn(1), "2")
		if took := time.Since(began); took > 400*time.Millisecond {
			t.Errorf("the save took %v", took)
		}
	})
}
