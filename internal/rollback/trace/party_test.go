package trace

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// inBothFormats runs a test before the finalize, and after it with the driver judging all plain scans.
func inBothFormats(t *testing.T, test func(t *testing.T, f format.Number)) {
	for _, f := range []format.Number{withoutKeptSearches, format.Newest} {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) { test(t, f) })
	}
}

const chainHops = 100

// effort has, by group, how often it began a search, and how many windows it read.
type effort struct{ searches, windows map[cluster.GroupID]int }

// searchedChain returns a world that is worth a search, with a fault before each request.
func searchedChain(f format.Number, byScans bool, fault func(*group, *pb.StepRequest)) (*world, effort) {
	w, e := chainWorld(chainHops, byScans), effort{map[cluster.GroupID]int{}, map[cluster.GroupID]int{}}
	w.length, w.format = 20_000_000, f
	w.intercept = func(g *group, req *pb.StepRequest) {
		fault(g, req)
		switch repeated := g.asked.GetStep() == req.GetStep() && g.asked.GetTurn() == req.GetTurn(); {
		case repeated:
		case req.GetDo() == pb.StepRequest_SEARCH && (g.part == nil || !g.part.kept) && !req.GetOnlyReaders():
			e.searches[g.id]++
		case req.GetDo() == pb.StepRequest_READ:
			e.windows[g.id]++
		}
	}
	return w, e
}

func checkChain(t *testing.T, w *world, byScans bool) {
	t.Helper()
	if !slices.Equal(traced(t, w, chainEnd), swept(t, chainWorld(chainHops, byScans), chainEnd)) {
		t.Error("the spans are not the oracle's")
	}
}

func (e effort) require(t *testing.T, searches map[cluster.GroupID]int) {
	t.Helper()
	if !maps.Equal(e.searches, searches) || len(e.windows) > 0 {
		t.Errorf("the groups began the searches %v, want %v, and read the windows %v", e.searches, searches, e.windows)
	}
}

func TestANewLeaderRepeatsOnlyItsOwnShare(t *testing.T) {
	inBothFormats(t, func(t *testing.T, f format.Number) {
		for _, byScans := range []bool{false, true} {
			want, last, closed := map[cluster.GroupID]int{1: 1, 2: 1, 3: 1}, 0, false
			w, e := searchedChain(f, byScans, func(g *group, req *pb.StepRequest) {
				if w, closes := g.world, req.GetDo() == pb.StepRequest_CLOSE; w.calls >= last+10 && !closed || closes && !closed {
					victim := w.groups[w.calls/10%3]
					if closes {
						victim = g
					}
					victim.lose()
					last, closed = w.calls, closes
					want[victim.id]++
				}
			})
			checkChain(t, w, byScans)
			// A hop takes a call, or three with a scan. A new leader hears all that it missed at once.
			if f == format.Newest && !byScans { // most only stand in, so a group repeats its share once more when the log is finished
				for g, n := range e.searches {
					want[g] = min(n, 3)
				}
			}
			if e.require(t, want); last < chainHops || w.calls > map[bool]int{false: 2, true: 5}[byScans]*chainHops {
				t.Errorf("it took %d calls, with new leaders up to call %d", w.calls, last)
			}
		}
	})
}

// One group's new leader is slow to catch up, and meanwhile another's takes over.
func TestANewLeaderHoldsUpNoOthersClose(t *testing.T) {
	inBothFormats(t, func(t *testing.T, f format.Number) {
		var closes []cluster.GroupID
		lost := map[cluster.GroupID]bool{}
		w, e := searchedChain(f, false, func(g *group, req *pb.StepRequest) {
			switch closing := req.GetDo() == pb.StepRequest_CLOSE; {
			case closing && g.id == 1 && !lost[1], closing && g.id == 2 && !lost[2]:
				lost[g.id] = true
				g.lose()
			case closing && !slices.Contains(closes, g.id):
				closes = append(closes, g.id)
			}
		})
		d := w.driver(t)
		d.Cluster = &stalling{world: w, stalls: func(g cluster.GroupID, req *pb.StepRequest) bool {
			if w.calls > 10*chainHops {
				t.Fatalf("only %v have closed", closes)
			}
			return g == 2 && !lost[2] && (!lost[1] || w.groups[0].part.search() == nil) && req.GetDo() == pb.StepRequest_CLOSE ||
				g == 1 && lost[1] && req.GetDo() == pb.StepRequest_ROUND && !slices.Contains(closes, 2)
		}}
		if err := d.Advance(t.Context(), chainEnd, true, func() {}); err != nil || !slices.Equal(closes, []cluster.GroupID{3, 2, 1}) {
			t.Errorf("the groups closed in the order %v: %v", closes, err)
		}
		e.require(t, map[cluster.GroupID]int{1: 2, 2: 2, 3: 1})
		checkChain(t, w, false)
	})
}

// stalling has some requests of a world stay pending, without being begun.
type stalling struct {
	*world
	stalls  func(cluster.GroupID, *pb.StepRequest) bool
	stalled Requests
}

func (s *stalling) Call(ctx context.Context, reqs Requests) (Replies, error) {
	passed, stalled := Requests{}, Requests{}
	for _, id := range slices.Sorted(maps.Keys(reqs)) {
		req := reqs[id]
		if req.GetPoll() && s.stalled[id] != nil {
			req = s.stalled[id]
		}
		if passed[id] = req; s.stalls(id, req) {
			stalled[id] = req
			delete(passed, id)
		}
	}
	replies, err := s.world.Call(ctx, passed)
	for id := range stalled {
		replies[id] = &pb.StepResponse{Pending: true}
	}
	s.stalled = stalled
	return replies, err
}

func TestASplitsChildrenSearchOnlyTheirOwnShares(t *testing.T) {
	inBothFormats(t, func(t *testing.T, f format.Number) {
		for _, byScans := range []bool{false, true} {
			w, e := searchedChain(f, byScans, func(g *group, req *pb.StepRequest) {
				if w := g.world; w.calls == chainHops/2 {
					w.split(t, 4)
				} else if req.GetDo() == pb.StepRequest_CLOSE && g.id == 1 {
					w.split(t, 2)
				}
			})
			checkChain(t, w, byScans)
			e.require(t, map[cluster.GroupID]int{1: 1, 2: 1, 3: 1, 4: 1, 5: 1, 6: 1, 7: 1})
		}
	})
}

func TestASearchGoesOnAfterAGroupWasUnavailable(t *testing.T) {
	inBothFormats(t, func(t *testing.T, f format.Number) {
		w, e := searchedChain(f, false, func(g *group, _ *pb.StepRequest) { g.world.failOneIn = map[int]int{0: 1}[g.world.calls%7] })
		d, failures := w.driver(t), 0
		for d.Advance(t.Context(), chainEnd, false, func() {}) != nil {
			failures++
		}
		if e.require(t, map[cluster.GroupID]int{1: 1, 2: 1, 3: 1}); failures < chainHops/7 || d.Progress().Derived != chainHops {
			t.Errorf("after %d failures: %+v", failures, d.Progress())
		}
	})
}

func TestASearchOutlastsItsDriver(t *testing.T) {
	for _, c := range []struct{ byScans, gap bool }{{false, false}, {true, false}, {false, true}} {
		first, replace := context.WithCancel(t.Context())
		defer replace()
		const lostAt = 80
		w, e := searchedChain(format.Newest, c.byScans, func(g *group, _ *pb.StepRequest) {
			if g.world.calls == lostAt {
				replace()
			}
		})
		d := w.driver(t)
		if err := d.Advance(first, chainEnd-1, true, func() {}); !errors.Is(err, context.Canceled) {
			t.Fatalf("the first driver ended with %v", err)
		}
		want := map[cluster.GroupID]int{1: 1, 2: 2, 3: 1}
		if w.groups[1].lose(); c.gap { // what they hold may have been built on a lost change
			w.gaps, want = 1, map[cluster.GroupID]int{1: 2, 2: 2, 3: 2}
		}
		config := d.DriverConfig
		config.Inherited = true
		d, err := NewDriver(config)
		if err == nil {
			err = d.Advance(t.Context(), chainEnd-1, true, func() {})
		}
		if e.require(t, want); err != nil || !c.byScans && !c.gap && w.calls > chainHops+lostAt/2 {
			t.Errorf("with %+v it took %d calls: %v", c, w.calls, err)
		}
		checkChain(t, w, c.byScans)
	}
}

func TestADriverThatIsLostAmidTheCloseRepeatsNoChain(t *testing.T) {
	first, replace := context.WithCancel(t.Context())
	defer replace()
	w, _ := searchedChain(format.Newest, false, func(*group, *pb.StepRequest) {})
	d := w.driver(t)
	d.Cluster = &stalling{world: w, stalls: func(g cluster.GroupID, req *pb.StepRequest) bool {
		if g == 3 && w.groups[0].asked.GetDo() == pb.StepRequest_CLOSE {
			replace()
		}
		return g == 3 && req.GetDo() == pb.StepRequest_CLOSE
	}}
	if err := d.Advance(first, chainEnd, true, func() {}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first driver ended with %v", err)
	}
	w.groups[2].lose() // it is the driver's own
	d, w.calls = w.driver(t), 0
	d.Inherited = true
	if err := d.Advance(t.Context(), chainEnd, true, func() {}); err != nil {
		t.Fatal(err)
	}
	var broken error
	if w.calls > chainHops/2 {
		broken = fmt.Errorf("the next driver took %d calls for a chain of %d hops", w.calls, chainHops)
	}
	checkChain(t, w, false)
	knownbug.Shows(t, "driver-lost-amid-close-repeats-search", broken)
}

// History does not change under a search, unless a recovery loses some. A group that then finds more, or less, ends the search.
func TestAGroupThatFindsOtherTaintDoesNotRejoin(t *testing.T) {
	inBothFormats(t, func(t *testing.T, f format.Number) {
		for _, c := range []struct{ foundAtFirst, closing bool }{{false, true}, {true, false}, {true, true}} {
			const key = "ledger/00050"
			set := func(w *world, found bool) {
				if e := w.byRef[change.Ref{Key: key, Version: w.versions[key][0]}]; (w.byRef[e.Reads[0]] != nil) != found {
					e.Reads[0].Version ^= 1
				}
			}
			changed := false
			w, e := searchedChain(f, false, func(g *group, req *pb.StepRequest) {
				if w := g.world; !changed && (req.GetDo() == pb.StepRequest_CLOSE || !c.closing && w.calls == 80) {
					changed, w.gaps = true, 1
					set(w, !c.foundAtFirst)
					for _, g := range w.groups {
						if c.closing || g == w.groupOf(key) {
							g.lose()
						}
					}
				}
			})
			oracle := chainWorld(chainHops, false)
			set(w, c.foundAtFirst)
			set(oracle, !c.foundAtFirst)
			var log strings.Builder
			w.log = slog.New(slog.NewTextHandler(&log, nil))
			if !slices.Equal(traced(t, w, chainEnd), swept(t, oracle, chainEnd)) || !changed {
				t.Errorf("with %+v, the spans are not the oracle's", c)
			}
			if strings.Count(log.String(), errOtherTaint.Error()) != 1 || strings.Count(log.String(), "way=search took")+e.windows[1] != 2 {
				t.Errorf("with %+v, one search should end for other taint, and one more step follow. There were %d windows, and the log is:\n%s", c, e.windows[1], &log)
			}
		}
	})
}

func TestASearchEndsWhenAGroupsLeadersNeverCatchUp(t *testing.T) {
	beside(t)
	inBothFormats(t, func(t *testing.T, f format.Number) {
		w, e := searchedChain(f, false, func(g *group, req *pb.StepRequest) {
			if g.id == 1 && g.world.calls > 80 && req.GetDo() == pb.StepRequest_ROUND && g.part != nil && g.part.search() != nil {
				g.lose()
			}
		})
		if checkChain(t, w, false); e.windows[1] == 0 {
			t.Errorf("it read no windows: %v", e)
		}
	})
}

func TestALogWithNoRoomStillEndsTheSearch(t *testing.T) {
	for _, loses := range []bool{false, true} {
		w, e := searchedChain(format.Newest, false, func(g *group, _ *pb.StepRequest) {
			if loses && g.world.calls == 80 {
				g.lose()
			}
		})
		w.unhurried = true
		d := w.driver(t)
		d.Memory = &Memory{SearchBytes: 10 * entryBytes, WindowBytes: plenty}
		if err := d.Advance(t.Context(), chainEnd, true, func() {}); err != nil || !loses && e.searches[1] != 1 {
			t.Errorf("%v, after %v", err, e)
		}
		checkChain(t, w, false)
	}
}

// Groups are slow, lose their leaders and are split, calls fail, and drivers are replaced.
func TestSearchesInTheNewestFormatMatchTheModels(t *testing.T) {
	slow.Test(t)
	beside(t)
	for name, newModel := range map[string]func(seed uint64, events int) *model{
		"reads":   newModel,
		"scans":   func(seed uint64, events int) *model { return newScanningModel(seed, events, 50) },
		"late":    newLaggingModel,
		"repairs": newRepairingModel,
	} {
		t.Run(name, func(t *testing.T) {
			var log strings.Builder
			defer func() {
				if strings.Contains(log.String(), errOtherTaint.Error()) || !strings.Contains(log.String(), "rejoined=1") {
					t.Error("no group rejoined, or one was wrongly taken to have found other taint")
				}
			}()
			traceEach(t, 60, plenty, func(seed uint64, events int) *model {
				m := newModel(seed, events)
				m.format, m.unhurried, m.fewScans = format.Newest, seed/3%2 == 0, int(seed%7/6)*plenty
				m.log = slog.New(slog.NewTextHandler(&log, nil))
				m.intercept = func(g *group, req *pb.StepRequest) {
					if seed%2 == 0 && req.GetDo() != pb.StepRequest_READ {
						req.ReadBytes = 60
					}
					if shard := 2 * m.rng.Uint32N(m.shards/2); m.rng.IntN(300) == 0 && shard != g.firstShard {
						m.split(t, shard)
					}
				}
				return m
			})
		})
	}
}

func TestLeadersThatStandInGiveTheOraclesSpans(t *testing.T) {
	beside(t)
	var log strings.Builder
	standIns := 0
	for seed := range seeds(200) {
		oracle, _, end := sparseWorld(seed)
		w, _, _ := sparseWorld(seed)
		w.length, w.format, w.log = plenty, format.Newest, slog.New(slog.NewTextHandler(&log, nil))
		w.loseOneIn, w.unhurried = 60, seed%3 == 0
		first, replace := context.WithCancel(t.Context())
		w.intercept = func(g *group, req *pb.StepRequest) {
			if req.GetOnlyReaders() {
				standIns++
			}
			if g.part != nil && g.part.search() != nil && g.part.search().onlyReaders && w.rng.IntN(10) == 0 {
				replace() // the next driver must not take that for a whole search
			}
		}
		_ = w.driver(t).Advance(first, end, true, func() {})
		replace()
		d := w.driver(t)
		d.Inherited, w.loseOneIn = true, w.loseOneIn*int(seed/2%2)
		if err := d.Advance(t.Context(), end, true, func() {}); err != nil {
			t.Fatal(err)
		}
		if got, want := traced(t, w, end), swept(t, oracle, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got\n%v, want\n%v", seed, got, want)
		}
	}
	if standIns == 0 || strings.Contains(log.String(), errOtherTaint.Error()) {
		t.Errorf("%d leaders stood in, or one was wrongly taken to have found other taint", standIns)
	}
}

// A group that kept its search names versions whose causes the new log lacks, so its next leader catches up without having named them.
func TestLeadersThatFollowAKeptSearchAreNotTakenToFindOtherTaint(t *testing.T) {
	beside(t)
	var log strings.Builder
	for seed := range seeds(100) {
		w := chainWorld(chainHops, false)
		w.length, w.format, w.log, w.rng = plenty, format.Newest, slog.New(slog.NewTextHandler(&log, nil)), rand.New(rand.NewPCG(seed, 0))
		first, replace := context.WithCancel(t.Context())
		w.intercept = func(*group, *pb.StepRequest) {
			if w.calls == 80 {
				replace()
			}
		}
		_ = w.driver(t).Advance(first, chainEnd, true, func() {})
		replace()
		w.groups[seed%3].lose()
		d := w.driver(t)
		d.Inherited, d.roundBytes, w.loseOneIn = true, 30*bytesPerMention, 10+int(seed)
		if err := d.Advance(t.Context(), chainEnd, true, func() {}); err != nil {
			t.Fatal(err)
		}
		checkChain(t, w, false)
	}
	if n := strings.Count(log.String(), errOtherTaint.Error()); n > 0 {
		t.Errorf("%d searches were wrongly ended", n)
	}
}

// With no hash at all, a read of another key's equal version is taken for a tainted one.
func TestAMistakenReadTaintsNothing(t *testing.T) {
	var log strings.Builder
	for seed := range seeds(100) {
		oracle, _, end := sparseWorld(seed)
		w, _, _ := sparseWorld(seed)
		w.length, w.format, w.hashCut, w.log = plenty, format.Newest, 8, slog.New(slog.NewTextHandler(&log, nil))
		w.loseOneIn, w.unhurried = 300*int(seed%2), seed%3 == 0
		for life := range 3 { // the groups keep their mistakes for the next driver
			ctx, replace := context.WithCancel(t.Context())
			d, last := w.driver(t), w.calls+3+w.rng.IntN(10)
			d.Inherited, w.intercept = life > 0, func(*group, *pb.StepRequest) {
				if w.calls == last && life < 2 {
					replace()
				}
			}
			_ = d.Advance(ctx, end, true, func() {})
			replace()
		}
		if got, want := traced(t, w, end), swept(t, oracle, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got\n%v, want\n%v", seed, got, want)
		}
	}
	if !strings.Contains(log.String(), errMistaken.Error()) {
		t.Error("no read was mistaken")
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
	beside(t)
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

// The last group is slow over its share, and is the only one with scans. The first loses its leader meanwhile.
func TestAnEarlyLeaderStandsInAndThenUsesTheWaitForItsShare(t *testing.T) {
	const slowCalls = 60
	tried := 0
	for seed := range uint64(30) {
		oracle, _, end := sparseWorld(seed)
		w, _, _ := sparseWorld(seed)
		first, last := w.groups[0], len(w.groups)-1
		for _, g := range slices.Concat(w.groups[:last], oracle.groups[:last]) {
			for _, e := range g.entries {
				e.Scans = nil
			}
		}
		var onlyReaders []bool
		w.length, w.format, w.fewScans = plenty, format.Newest, int(seed/2%2)*plenty
		w.intercept = func(g *group, req *pb.StepRequest) {
			if g == first && req.GetDo() == pb.StepRequest_SEARCH && w.calls < slowCalls {
				onlyReaders = append(onlyReaders, req.GetOnlyReaders())
			} else if g == first && len(req.GetNews()) > 0 && len(onlyReaders) == 1 && w.calls < slowCalls/2 {
				g.lose()
			}
		}
		d := w.driver(t)
		d.Cluster = &stalling{world: w, stalls: func(g cluster.GroupID, req *pb.StepRequest) bool {
			return g == w.groups[last].id && req.GetDo() == pb.StepRequest_SEARCH && w.calls < slowCalls
		}}
		if err := d.Advance(t.Context(), end, true, func() {}); err != nil {
			t.Fatal(err)
		}
		if len(onlyReaders) > 1 {
			if tried++; !slices.Equal(onlyReaders, []bool{false, true, false}) {
				t.Errorf("seed %d: whether its leaders stood in: %v", seed, onlyReaders)
			}
		}
		if got, want := traced(t, w, end), swept(t, oracle, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got\n%v, want\n%v", seed, got, want)
		}
	}
	if tried < 10 {
		t.Errorf("only %d searches lost a leader", tried)
	}
}
