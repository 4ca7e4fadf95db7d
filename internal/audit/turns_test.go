package audit

import (
	"context"
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// A job whose context has ended gets no turn, so a search that comes to its end has gone round the scheduler.
func TestASearchThatFindsNothingStillNeedsATurn(t *testing.T) {
	g := openStore(t).Group(0)
	appendChanges(t, g, 100, func(int) change.Change { return change.Change{Key: "busy", Actor: "job"} })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, filter := range []Filter{{Actors: []string{"nobody"}}, {Run: "never"}, {Keys: []string{"busy"}, Actors: []string{"nobody"}}} {
		var refusal error
		for _, err := range filter.Compile().Candidates(ctx, budget.New(1).Start(budget.Query, ""), g, store.Range{UpTo: hlc.Max}) {
			refusal = err
		}
		if !errors.Is(refusal, context.Canceled) {
			t.Errorf("%+v was searched for with no turn: %v", filter, refusal)
		}
	}
}
