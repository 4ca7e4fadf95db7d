package trace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

func TestSearchMatchesModel(t *testing.T) {
	slow.Test(t)
	beside(t)
	t.Run("no scans", func(t *testing.T) { traceModels(t, 300, 0, plenty) })
	t.Run("scans", func(t *testing.T) { traceModels(t, 300, 30, plenty) })
	t.Run("giving up", func(t *testing.T) { traceModels(t, 200, 5, 12_000) })
}

// sparseWorld has many keys and few targets, so that taint misses most of it. Some versions are shared
// between keys, some reads are stale, and some name no change.
func sparseWorld(seed uint64) (w *world, cut, end hlc.Timestamp) {
	rng := rand.New(rand.NewPCG(seed, 5))
	w = newWorld(1+rng.IntN(6), 1+rng.IntN(40), seed)
	const events = 900
	keys, aimed := 20+rng.IntN(300), []string{}
	someKey := func() string { return fmt.Sprint("k/", rng.IntN(keys)) }
	someVersion := func(key string, below hlc.Timestamp) hlc.Timestamp {
		return w.versionAt(key, below-1-hlc.Timestamp(rng.IntN(1+rng.IntN(int(below)))))
	}
	cut, end = 10+events/3, 10
	for range events {
		e := &entry{Change: change.Change{Key: someKey()}}
		group := w.groupOf(e.Key).entries
		if len(group) > 0 && group[len(group)-1].Version == end || rng.IntN(4) > 0 {
			end += 2
		}
		switch roll := rng.IntN(100); {
		case roll < 3 && end <= cut:
			e.kind, aimed = Target, append(aimed, e.Key)
		case roll < 3 && len(aimed) > 0:
			e.Key, aimed, end = aimed[0], aimed[1:], end+2
			e.kind, e.Restores = []Kind{Conflict, Undo, AlreadyUndone}[roll], someVersion(e.Key, end)
		case roll < 10:
			e.kind, e.Restores = Revert, someVersion(e.Key, end)
		case roll < 12 && end > cut:
			e.kind = Resolve
		default:
			e.kind = []Kind{Edit, Edit, Edit | Unconditional, Overwrite | Unconditional}[rng.IntN(4)]
			for range rng.IntN(3) {
				key := someKey()
				e.Reads = append(e.Reads, change.Ref{Key: key, Version: min(someVersion(key, end)+hlc.Timestamp(rng.IntN(10)/9), end-1)})
			}
			if roll < 14 && seed%2 == 0 {
				e.Scans = []change.Scan{{Prefix: someKey(), AsOf: end - 1 - hlc.Timestamp(rng.IntN(9))}}
			}
			if roll == 99 && end > cut {
				e.kind |= AfterCut
			}
		}
		e.Version, e.Prev, e.Actor = end, w.versionAt(e.Key, end), fmt.Sprint("actor", rng.IntN(3))
		w.add(e)
	}
	return w, cut, end
}

// lengths have a world traced by windows, by a search, and by a search that may give up.
var lengths = []int64{0, plenty, 12_000}

func TestPlansAndAdoptedPlansGiveTheOraclesSpans(t *testing.T) {
	slow.Test(t)
	beside(t)
	for seed := range seeds(300) {
		oracle, cut, end := sparseWorld(seed)
		want := swept(t, oracle, end)

		plan, _, _ := sparseWorld(seed)
		plan.length, plan.failOneIn, plan.loseOneIn, plan.cut, plan.packFrom = lengths[seed/3%3], 60, 200, cut, int(seed%3)*20
		if got := traced(t, plan, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: the plan gave\n%v, want\n%v", seed, got, want)
		}

		started, _, _ := sparseWorld(seed)
		started.plan, started.failOneIn, started.loseOneIn, started.cut, started.packFrom = plan, 60, 200, cut, plan.packFrom
		if seed%5 == 0 {
			plan.split(t, 0)
			started.split(t, 0)
		}
		started.intercept = func(_ *group, req *pb.StepRequest) {
			if req.GetDo() == pb.StepRequest_READ && req.GetAfter() < uint64(cut) {
				t.Fatalf("seed %d: the started plan reads from %d, below its cut", seed, req.GetAfter())
			}
		}
		if got := traced(t, started, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: the started plan gave\n%v, want\n%v", seed, got, want)
		}
		checkMarks(t, started, end)
	}
}

// Before each request in turn, a group gets a new leader, or is divided, or is sent an old request again, or the driver is replaced.
func TestAFaultInAnyPhaseOfAStepChangesNothing(t *testing.T) {
	slow.Test(t)
	beside(t)
	phases := map[string]int{}
	for seed := range seeds(12) {
		oracle, _, end := sparseWorld(seed)
		want := swept(t, oracle, end)
		for at, reached := 0, true; reached; at++ {
			w, _, _ := sparseWorld(seed)
			w.length, w.roundBytes, reached = lengths[seed/2%2], 30*w.roundBytes, false
			var earlier []*pb.StepRequest
			w.intercept = func(g *group, req *pb.StepRequest) {
				if g.firstShard == 0 {
					earlier = append(earlier, req)
				}
				if reached || len(earlier) <= at/4 || g.firstShard != 2*uint32(at%(int(w.shards)/2)) {
					return
				}
				phases[fmt.Sprint(req.GetDo(), req.GetJudge())]++
				switch reached = true; at % 4 {
				case 0:
					g.lose()
				case 1:
					w.groups[0].ownPart().Handle(t.Context(), earlier[w.rng.IntN(len(earlier))]) //nolint:errcheck // nobody waits for it
				case 2:
					w.failOneIn = 1
				default:
					defer w.split(t, 2*uint32((at+1)%(int(w.shards)/2)))
				}
			}
			_ = w.driver(t).Advance(t.Context(), end/2, seed%2 == 0, func() {})
			if w.failOneIn = 0; !reached {
				_ = w.driver(t).Advance(t.Context(), end, true, func() {})
				w.failOneIn = 0
			}
			if got := traced(t, w, end); !slices.Equal(got, want) {
				t.Fatalf("seed %d, fault %d: got\n%v, want\n%v", seed, at, got, want)
			}
		}
	}
	if len(phases) != len(pb.StepRequest_Do_name)+1 {
		t.Errorf("faults came in only these phases: %v", phases)
	}
}

func TestSearchReadsNoUnrelatedChange(t *testing.T) {
	const hops, between = 200, 50
	w := newWorld(5, 1000, 0)
	w.length = plenty
	var last change.Ref
	for hop := range hops + 1 {
		e := &entry{Change: change.Change{Key: fmt.Sprint("chain", hop), Version: hlc.Timestamp(2 + hop*(between+1))}, kind: Target}
		if hop > 0 {
			e.kind, e.Reads = Overwrite, []change.Ref{last}
		}
		w.add(e)
		last = e.ref()
		for i := range hlc.Timestamp(between) { // the first reads another key that has the same version
			w.add(&entry{Change: change.Change{Key: fmt.Sprint("other", i), Version: e.Version + 1 + i, Reads: []change.Ref{{Key: "rates", Version: e.Version + i}}}})
		}
	}
	// The index goes by version alone, so one neighbour of each hop is read, but nothing follows from it.
	if d := w.saveThrough(t, last.Version); d.Saved().Derived != hops || w.changesRead != 2*hops+1 {
		t.Errorf("found %d of %d hops, and read %d changes", d.Saved().Derived, hops, w.changesRead)
	}
}

func TestASearchWithNoRoomGivesWayToWindows(t *testing.T) {
	oracle, _, end := sparseWorld(1)
	w, _, _ := sparseWorld(1)
	w.length, w.memory.SearchBytes = plenty, 100
	windows := 0
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_READ {
			windows++
		}
	}
	if got, want := traced(t, w, end), swept(t, oracle, end); !slices.Equal(got, want) || windows == 0 || w.memory.searches.underWay.Load() != 0 {
		t.Errorf("after %d windows, with %d bytes still held, got\n%v, want\n%v", windows, w.memory.searches.underWay.Load(), got, want)
	}
}
