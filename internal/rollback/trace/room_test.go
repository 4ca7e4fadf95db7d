package trace

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

const manyTargets = 3000

// targetedWorld has only targets. Its windows would take them all.
func targetedWorld() *world {
	w := newWorld(2, plenty, 0)
	for v := hlc.Timestamp(2); v <= manyTargets; v++ {
		w.add(&entry{Change: change.Change{Key: claim(int(v)), Version: v}, kind: Target})
	}
	return w
}

// Each trace begins while all those before it are in the middle of a window.
func TestANodesTracesShareItsMemoryForWindows(t *testing.T) {
	const traces, room = 30, 8 << 20
	memory := &Memory{Keys: plenty, BacklogBytes: plenty, WindowBytes: room}
	want := swept(t, targetedWorld(), manyTargets)
	var firstWindows []int
	var run func()
	run = func() {
		w, began := targetedWorld(), false
		w.memory, w.atRest = memory, len(firstWindows) < traces
		w.intercept = func(_ *group, req *pb.StepRequest) {
			if req.GetAtRest() != w.atRest {
				t.Errorf("a request to %v says that its being at rest is %t", req.GetDo(), req.GetAtRest())
			}
			if req.GetDo() == pb.StepRequest_READ && !began {
				if began, firstWindows = true, append(firstWindows, windowsPart*int(req.GetWindowBytes())); w.atRest {
					run()
				}
			}
		}
		if !slices.Equal(traced(t, w, manyTargets), want) {
			t.Error("a trace's spans are not the oracle's")
		}
	}
	run()
	sum := 0
	for _, bytes := range firstWindows[:traces] {
		sum += bytes
	}
	if sum > room+traces*windowsPart*leastWindowBytes || firstWindows[traces] != room/2 || memory.windows.atRest.Load() != 0 {
		t.Errorf("the windows took %v, and %d bytes are still held", firstWindows, memory.windows.atRest.Load())
	}
}

func TestOldRollbacksSearchesLeaveRoomForANewOnes(t *testing.T) {
	w := targetedWorld()
	w.length = plenty
	w.memory.searches.atRest.Store(w.memory.SearchBytes)
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_READ {
			t.Fatal("the search gave up")
		}
	}
	traced(t, w, manyTargets)
}

func TestANodesTracesShareItsMemoryForUnsavedSpans(t *testing.T) {
	const room = 200 << 10
	memory, held := &Memory{Keys: plenty, BacklogBytes: room, WindowBytes: plenty}, 0
	for range 20 {
		w := targetedWorld()
		w.memory = memory
		if err := w.driver(t).Advance(t.Context(), manyTargets, false, func() {}); err != nil {
			t.Fatal(err)
		}
		for _, g := range w.groups {
			held += g.part.backlog.bytes()
		}
	}
	if held == 0 || held > room {
		t.Errorf("%d bytes of spans are unsaved, with room for %d", held, room)
	}
}

func TestADroppedStepHoldsNoWindow(t *testing.T) {
	w := targetedWorld()
	d := w.driver(t)
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_BEGIN {
			w.failOneIn = 1
		}
	}
	held := func() bool { return slices.ContainsFunc(w.groups, func(g *group) bool { return g.part.window != nil }) }
	if err := d.Advance(t.Context(), manyTargets, false, func() {}); err == nil || !held() {
		t.Fatalf("the step should fail with its windows read: %v", err)
	}
	w.failOneIn = 0
	if d.DropStep(t.Context()); held() {
		t.Error("a window is still held")
	}
}
