package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// sentToPeers returns the bytes that each machine has sent to the others.
func (w *world) sentToPeers() []int {
	bytes := make([]int, len(w.machines))
	for i, from := range w.machines {
		for _, to := range w.except(from) {
			bytes[i] += w.network.Sent(from.host, to.host)
		}
	}
	return bytes
}

func TestASearchTellsEachNodeItsNewsOnce(t *testing.T) {
	slow.Test(t)
	sh := withGroups(farApart(), 3, 64)
	sh.latency = oneGroup(3).latency
	runScenario(t, sh, func(s *scenario) {
		job, letters := &recantpb.WriteRequest{}, &recantpb.WriteRequest{}
		for i := range 5000 {
			job.Writes = append(job.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("bad/", i), Value: []byte("1"), Actor: "job"})
		}
		var derived []string
		for i, result := range answer(s, api.Write, job).Results[:90] {
			derived = append(derived, fmt.Sprint("letter/", i))
			letters.Writes = append(letters.Writes, &recantpb.Write{
				Op: recantpb.Op_OP_PUT, Key: derived[i], Value: []byte("1"), Reads: []*recantpb.Ref{{Key: job.Writes[i].Key, Version: result.Version}},
			})
		}
		answer(s, api.Write, letters)
		s.awaitRest()
		before, id := s.sentToPeers(), s.machines[0].undoJob()
		sent := s.sentToPeers()
		for i := range sent {
			sent[i] -= before[i]
		}
		if s.requireConflicts(id, derived...); slices.Max(sent) > 2*slices.Min(sent) {
			t.Errorf("the nodes sent %d bytes", sent)
		}
	})
}
