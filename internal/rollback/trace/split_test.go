package trace

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// A save writes the checkpoint at the cut, and is then cut short by the end of its group.
func TestHeirsThatCrossTheCutAgainCountEachTargetOnce(t *testing.T) {
	slow.Test(t)
	for seed := range seeds(30) {
		whole, cut, end := sparseWorld(seed)
		plan, _, _ := sparseWorld(seed)
		started, _, _ := sparseWorld(seed)
		whole.cut, plan.cut, started.cut, started.plan = cut, cut, cut, plan
		traced(t, whole, end)
		atCut, _ := whole.groups[0].rows.Get(cutRow)
		plan.groups[0].rows.Set(cutRow, atCut)
		plan.split(t, 0)
		started.split(t, 0)
		traced(t, plan, end)
		traced(t, started, end)
		if got, want := started.driver(t).Progress().Counts, whole.driver(t).Progress().Counts; got != want {
			t.Fatalf("seed %d: the started plan counts %+v, want %+v", seed, got, want)
		}
	}
}

// With little room for a backlog, a part may save as it reaches the cut. Its next leader goes on from there.
func TestAPlanThatSavesAtTheCutKeepsItsCheckpointThere(t *testing.T) {
	for seed := range uint64(10) {
		plan, cut, end := sparseWorld(seed)
		plan.cut, plan.maxBacklogBytes, plan.roundBytes = cut, 300, plenty
		if err := plan.driver(t).Advance(t.Context(), cut, false, func() {}); err != nil {
			t.Fatal(err)
		}
		for _, g := range plan.groups {
			g.lose()
		}
		plan.saveThrough(t, end)
		for _, g := range plan.groups {
			if c, err := readCheckpoint(g.rows, cutRow); err != nil || c.Through != cut {
				t.Errorf("seed %d: group %d has %+v at the cut %d: %v", seed, g.id, c, cut, err)
			}
		}
	}
}
