package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// Its disk may have been changed while it was down, and nobody is there to say so.
func TestAReplicaThatStartsAloneDoesNotAnswerForThePast(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(3)
	sh.nodes, sh.groups = 6, 6
	runScenario(t, sh, func(s *scenario) {
		_, rest := s.policyHolders()
		var key string
		var holders []*machine
		for _, g := range s.layout.Ranges.Groups() {
			var spared, others []*machine
			for _, id := range s.layout.Groups[g] {
				if m := s.machines[id-1]; slices.Contains(rest, m) {
					others = append(others, m)
				} else {
					spared = append(spared, m)
				}
			}
			if len(spared) < 2 {
				key, holders = s.nameIn(int(g), ""), slices.Concat(spared, others)
			}
		}
		alone := holders[0]
		written := alone.overwrite("ann", key)
		readPast := func() error {
			reply, err := call(alone, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{key}, AsOf: written.Version})
			if err == nil && reply.Records[0].Version != written.Version {
				t.Fatalf("%v was written, and %v read", written, reply)
			}
			return err
		}
		time.Sleep(time.Minute) // for a checkpoint
		holders[1].kill()
		holders[2].kill()
		time.Sleep(10 * time.Second)
		if err := readPast(); err != nil {
			t.Fatalf("a replica that has run all along: %v", err)
		}
		alone.stop()
		alone.start()
		time.Sleep(10 * time.Second)
		if err := readPast(); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "no majority has confirmed its history") {
			t.Errorf("after its start: %v", err)
		}
		holders[1].start()
		s.await(readPast)
		holders[1].kill()
		time.Sleep(10 * time.Second)
		if err := readPast(); err != nil {
			t.Errorf("alone again, after a comparison: %v", err)
		}
		holders[1].start()
		holders[2].start()
	})
}
