package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAForgedReplicaThatRestartsOnSlowLinksServesNothingFalse(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		s.write(leader, 3)
		forged, last := others[0], s.acked[len(s.acked)-1]
		s.awaitRest()
		forged.stop()
		folder, _ := forged.disk.Mount()
		evidencetest.ForgeOn(t, folder, "/", "1200", "9999")
		late := slowness{late: 600 * time.Millisecond}
		for _, m := range s.except(forged) {
			defer both(s.slowRoute(m.host, forged.host, late), s.slowRoute(forged.host, m.host, late))()
		}
		forged.start()
		read := func() error {
			reply, err := call(forged, api.Read, &recantpb.ReadRequest{Keys: []string{last.Key}, AsOf: last.Version})
			if err == nil && reply.Records[0].Error == nil && string(reply.Records[0].Value) != string(valueOf(last.Key)) {
				t.Errorf("it answers %v", reply.Records[0])
			}
			return err
		}
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() { _ = read() }) // it may be refused
			time.Sleep(200 * time.Millisecond)
		}
		readers.Wait()
		s.await(read)
	})
}
