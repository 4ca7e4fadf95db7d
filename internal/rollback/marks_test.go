package rollback_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// There is room for some twenty marks on each node.
func TestReadsAreMarkedBeyondTheRoomForMarks(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := newHarness(t, func(o *node.Options) { o.ConflictMarkBytes = 2 << 10 })
	d := h.tangle("job", 300)
	h.eventually("reads mark every key", func() bool { return h.marked(d) == 300 })
	ids, bad := h.undoJobs("small", 3)
	h.markLate("late/", ids, bad)

	seen := call(h, api.GetConflict, &recantpb.GetConflictRequest{Id: d.id, Key: d.key(7)}).GetCurrent().GetVersion()
	if _, err := try(h.keyed("once"), h, api.Resolve, &recantpb.ResolveRequest{Id: d.id, Key: d.key(7), Action: merge, IfVersion: seen}); err != nil {
		t.Fatal(err)
	}
	if n := h.marked(d); n != 299 {
		t.Errorf("just after one resolve, %d records are marked", n)
	}
	h.Kill(0)
	if n := h.marked(d); n != 299 {
		t.Errorf("under new leaders, %d records are marked", n)
	}
	h.awaitEnd(h.startMerge(d))
	if n := h.marked(d); n != 0 {
		t.Errorf("just after a job has resolved them all, %d records are marked", n)
	}
}
