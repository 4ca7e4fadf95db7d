package trace

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// stepsOf traces a chain with a fault before each request, checks the result, and returns how many steps were begun.
func stepsOf(t *testing.T, byScans bool, fault func(*group, *pb.StepRequest)) int {
	t.Helper()
	const hops = 100
	w, steps := chainWorld(hops, byScans), map[uint64]bool{}
	w.length = 20_000_000
	w.intercept = func(g *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_SEARCH || req.GetDo() == pb.StepRequest_READ {
			steps[req.GetStep()] = true
		}
		fault(g, req)
	}
	if !slices.Equal(traced(t, w, chainEnd), swept(t, chainWorld(hops, byScans), chainEnd)) {
		t.Error("the spans are not the oracle's")
	}
	return len(steps)
}

func TestOneSearchOutlastsManyLeaders(t *testing.T) {
	for _, byScans := range []bool{false, true} {
		var last uint32
		steps := stepsOf(t, byScans, func(g *group, req *pb.StepRequest) {
			if turn := req.GetTurn(); turn > last && (turn%10 == 1 || req.GetDo() == pb.StepRequest_CLOSE) {
				g.world.groups[turn%3].lose()
				last = turn
			}
		})
		if steps != 1 || last < 100 {
			t.Errorf("with new leaders up to turn %d, %d steps were begun", last, steps)
		}
	}
}

func TestAGroupThatAnswersOtherwiseDoesNotRejoin(t *testing.T) {
	var hidden *entry
	steps := stepsOf(t, false, func(g *group, req *pb.StepRequest) {
		const key = "ledger/00050"
		if w := g.world; hidden == nil {
			hidden = w.byRef[change.Ref{Key: key, Version: w.versions[key][0]}]
			hidden.Reads[0].Version--
		} else if req.GetDo() == pb.StepRequest_CLOSE && w.byRef[hidden.Reads[0]] == nil {
			hidden.Reads[0].Version++
			for _, g := range w.groups {
				g.lose()
			}
		}
	})
	if steps != 2 {
		t.Errorf("%d steps were begun", steps)
	}
}

func TestASearchEndsWhenNoLeaderLastsForAReplay(t *testing.T) {
	steps := stepsOf(t, false, func(g *group, req *pb.StepRequest) {
		if g == g.world.groups[0] && req.GetTurn() == 80 {
			g.lose()
		}
	})
	if steps < 2 {
		t.Errorf("%d steps were begun", steps)
	}
}

// unhurried has a world's groups take several calls over a request, and now and then get new leaders.
type unhurried struct{ *world }

func (u unhurried) Call(ctx context.Context, reqs Requests) (replies Replies, err error) {
	replies = Replies{}
	for _, g := range u.groups {
		if u.rng.IntN(300) == 0 {
			g.lose()
		}
		switch req := reqs[g.id]; {
		case req == nil:
		case req != g.asked && u.rng.IntN(int(g.id*g.id)) > 0:
			replies[g.id] = &pb.StepResponse{Pending: true}
		default:
			if replies[g.id], err = g.handle(ctx, req); err != nil {
				return nil, err
			}
		}
	}
	return replies, nil
}

func TestReplaysBesideGroupsAtWorkGiveTheOraclesSpans(t *testing.T) {
	for seed := range seeds(100) {
		oracle, _, end := sparseWorld(seed)
		w, _, _ := sparseWorld(seed)
		w.length = plenty
		d := w.driver(t)
		d.Cluster = unhurried{w}
		// The first half is not saved, so a new leader is further back than the others.
		if err := errors.Join(d.Advance(t.Context(), end/2, false, func() {}), d.Advance(t.Context(), end, true, func() {})); err != nil {
			t.Fatal(err)
		}
		if got, want := traced(t, w, end), swept(t, oracle, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got\n%v, want\n%v", seed, got, want)
		}
	}
}

func TestASearchOutlastsItsDriver(t *testing.T) {
	const hops, lostAt = 100, 80
	w, rounds := chainWorld(hops, false), 0
	w.length = 20_000_000
	first, replace := context.WithCancel(t.Context())
	defer replace()
	w.intercept = func(g *group, req *pb.StepRequest) {
		if g == w.groups[0] && req.GetDo() == pb.StepRequest_ROUND {
			if rounds++; rounds == lostAt {
				replace()
			}
		}
	}
	if err := w.driver(t).Advance(first, chainEnd, true, func() {}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first driver ended with %v", err)
	}
	if !slices.Equal(traced(t, w, chainEnd), swept(t, chainWorld(hops, false), chainEnd)) {
		t.Error("the spans are not the oracle's")
	}
	var broken error
	if rounds > hops+lostAt/2 {
		broken = errors.New("the next driver repeated the search's rounds")
	}
	knownbug.Shows(t, "any-new-leader-loses-a-search", broken)
}
