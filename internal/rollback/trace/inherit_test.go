package trace

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// Every driver dies, and the groups get new leaders with it, in its third window or in the middle of a search.
func TestATraceEndsThoughNoDriverLasts(t *testing.T) {
	for _, length := range []int64{0, 1_000_000} {
		w := targetedWorld()
		w.roundBytes, w.length = 100*usualEventBytes*windowsPart, length
		for lives := 0; ; lives++ {
			if lives == 100 {
				t.Fatalf("with a history of %d, the trace has not ended", length)
			}
			ctx, die := context.WithCancel(t.Context())
			reads := 0
			w.intercept = func(_ *group, req *pb.StepRequest) {
				if req.GetDo() == pb.StepRequest_READ {
					reads++
				}
				if reads > 2*len(w.groups) || req.GetDo() == pb.StepRequest_SEARCH {
					die()
				}
			}
			c := w.driver(t).DriverConfig
			c.Inherited, c.Wasted = lives > 0, time.Duration(lives)*10*time.Millisecond
			d, err := NewDriver(c)
			if err != nil {
				t.Fatal(err)
			}
			err = d.Advance(ctx, manyTargets, true, func() {})
			if die(); err == nil {
				break
			}
			for _, g := range w.groups {
				g.lose()
			}
		}
		if w.intercept = nil; !slices.Equal(traced(t, w, manyTargets), swept(t, targetedWorld(), manyTargets)) {
			t.Error("the spans are not the oracle's")
		}
	}
}
