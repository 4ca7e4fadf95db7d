package evidence_test

import "testing"

func TestACheckpointBuildsOnTheLast(t *testing.T) {
	h := start(t)
	h.fill(0, 100)
	h.settle()
	h.checkpoint(nil)
	h.fill(100, 1000)
	h.Kill(0)
	h.Restart(0)
	h.AwaitReady(0)
	before := h.hashed()
	if h.checkpoint(nil); h.hashed()-before < 900 {
		t.Errorf("after 900 changes, a checkpoint hashed only %v", h.hashed()-before)
	}
	before = h.hashed()
	last := h.checkpoint(nil)
	if h.hashed() != before {
		t.Errorf("after no change, a checkpoint hashed %v", h.hashed()-before)
	}
	h.await("the checkpoint to be verified", func() bool {
		v := h.verify(last)
		if len(v.Alterations) > 0 {
			t.Fatal(v)
		}
		return v.Intact && v.Changes >= 1000
	})
}

func (h *harness) hashed() (changes float64) {
	for node := range everyNode {
		changes += h.metric(node, "recant_changes_hashed_total")
	}
	return changes
}
