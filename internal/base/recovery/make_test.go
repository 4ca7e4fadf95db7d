package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

type nodes = []cluster.NodeID

// atRest returns the reports of a cluster with one group, on its first nodes, that has committed ten entries.
func atRest(count, replicas int) (reports []Report) {
	layout := layoutFor(count, 4, replicas, 1)
	first := Members{Version: 1, Entry: Entry{1, 1}, Layout: 1, Voters: layout.Wanted(0)}
	for _, n := range layout.Nodes {
		report := Report{Node: n.ID, Layout: layout}
		if slices.Contains(first.Voters, n.ID) {
			report.Replicas = []Replica{{Standing: Current, Term: 2, Log: Log{Committed: Entry{2, 10}}, Known: first, Logged: []Members{first}, Stamp: 100}}
		}
		reports = append(reports, report)
	}
	return reports
}

func mustMake(t *testing.T, reports ...Report) *Plan {
	t.Helper()
	p, err := Make(Order{Actor: "ann", At: 500}, reports)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func equal[T any](t *testing.T, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

// Each voter is missing, empty, rebooted or current. The verdict is worked out here from every majority that could have held a write.
func TestEveryMixOfStandingsGetsItsVerdict(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		for mix := range 1 << (2 * size) {
			state := func(i int) int { return mix >> (2 * i) & 3 }
			var reports []Report
			for i, r := range atRest(size, size) {
				if r.Replicas[0].Standing = Standing(max(0, state(i)-1)); state(i) == 1 {
					r.Replicas[0] = Replica{}
				}
				if state(i) > 0 {
					reports = append(reports, r)
				}
			}
			weakest := 3
			for holders := range 1 << size {
				var states []int
				for i := range size {
					if holders>>i&1 == 1 {
						states = append(states, state(i))
					}
				}
				if len(states) > size/2 {
					weakest = min(weakest, slices.Max(states))
				}
			}
			p, err := Make(Order{}, reports)
			if possible := len(reports) > size/2 && slices.ContainsFunc(reports, Report.hasData); possible != (err == nil) {
				t.Fatalf("mix %b of %d: %v", mix, size, err)
			}
			if want := []Verdict{Gap, Gap, Vouched, Proved}[weakest]; err == nil && p.Groups[0].Verdict != want {
				t.Fatalf("mix %b of %d is %s, and should be %s", mix, size, p.Groups[0].Verdict, want)
			}
		}
	}
}

func TestAGapRunsFromTheLastCommittedStampToTheLatestClock(t *testing.T) {
	r := atRest(3, 3)
	r[0].Replicas[0].Log.Tail = []Entry{{2, 12}}
	r[1].Replicas, r[1].Latest = nil, 900
	p := mustMake(t, r[:2]...)
	equal(t, p.Layout.Gaps, []cluster.Gap{{Epoch: 1, LastShard: 3, After: 100, UpTo: 900}})
	equal(t, p.Layout.Recoveries, []cluster.Recovery{{Epoch: 1, At: 900, Actor: "ann"}})
	equal(t, p.Fenced, nodes{3})
	equal(t, p.Groups[0].Why, "a write may have reached only n2, n3")
	equal(t, len(r[0].Layout.Gaps)+len(r[0].Layout.Placed), 0)
}

func TestTheSourceHoldsEveryCommittedEntry(t *testing.T) {
	r := atRest(3, 3)
	r[0].Replicas[0].Log.Tail = []Entry{{3, 11}}
	r[1].Replicas[0].Log.Tail = []Entry{{2, 14}}
	equal(t, mustMake(t, r[:2]...).Groups[0].Source, 1)
	r[1].Replicas[0].Log.Committed = Entry{2, 11}
	equal(t, mustMake(t, r[:2]...).Groups[0].Source, 2)
}

func TestAHealingSourceKeepsAWholeReplicaOrSaysWhatIsMissing(t *testing.T) {
	r := atRest(4, 3)
	r[3].Replicas = slices.Clone(r[0].Replicas)
	for _, healing := range r[:2] {
		healing.Replicas[0].Lacks, healing.Replicas[0].Log.Tail = 80, []Entry{{2, 11}}
	}
	p := mustMake(t, r[0], r[1], r[3])
	equal(t, p.Layout.Holders(0), nodes{1, 2, 3, 4})
	equal(t, p.Loses(), false)
	short := mustMake(t, r[:2]...)
	equal(t, []any{int(short.Groups[0].Lacks), short.Loses(), short.WorseThan(p)}, []any{80, true, true})
}

// The heirs may have been started, on disks that have since been swapped for these.
func TestASealedParentIsNoProof(t *testing.T) {
	r := atRest(3, 3)[:2]
	seal := r[0].Replicas[0].Known
	seal.Version, seal.Entry, seal.Sealed = 2, Entry{2, 10}, true
	r[0].Replicas[0].Logged = []Members{seal}
	equal(t, mustMake(t, r...).Trusted(), nodes{1, 2})
}

func TestAFloorBeyondEveryLogTakesTheOperatorsWord(t *testing.T) {
	r := atRest(3, 3)[:2]
	r[1].Replicas[0].Floor = Entry{2, 11}
	equal(t, mustMake(t, r...).Trusted(), nodes{2})
	r[1].Replicas[0].Log = Log{}
	equal(t, mustMake(t, r...).Groups[0].Verdict, Gap)
}

func TestASpareNodeMakesUpAMajority(t *testing.T) {
	r := atRest(5, 3)
	p := mustMake(t, r[0], r[3], r[4])
	equal(t, p.Layout.Wanted(0), nodes{1, 2, 4})
	equal(t, p.Layout.Control, nodes{1, 4, 5})
}

func TestFencedDisksGoOnOnlyIfNoOtherHasData(t *testing.T) {
	for name, fence := range map[string]func(r []Report){
		"by an epoch":        func(r []Report) { r[0].FencedBy, r[1].Epoch, r[2].Epoch = "a.", "a.", "a." },
		"by a contradiction": func(r []Report) { r[0].Contradicted = true },
	} {
		t.Run(name, func(t *testing.T) {
			r := atRest(3, 3)
			fence(r)
			p := mustMake(t, r...)
			equal(t, []any{p.Fenced, p.Loses()}, []any{nodes{1}, false})
			r[1].Replicas = nil
			p = mustMake(t, r[:2]...)
			equal(t, []any{p.Fenced, p.Loses(), p.Epoch().Descends(r[2].Epoch)}, []any{nodes{3}, true, true})
		})
	}
}

func TestTheGapCoversAnEpochThatFencedDisksRanOnBeside(t *testing.T) {
	r := atRest(3, 3)
	r[0].FencedBy, r[0].FencedSince, r[1].Epoch, r[1].Replicas = "a.", 60, "a.", nil
	equal(t, mustMake(t, r[:2]...).Layout.Gaps, []cluster.Gap{{Epoch: 2, LastShard: 3, After: 60, UpTo: 500}})
}

func TestARefusalSaysWhatToDo(t *testing.T) {
	for want, spoil := range map[string]func(r []Report) []Report{
		"some in between are on neither": func(r []Report) []Report {
			r[0].Replicas[0].Log.Committed, r[0].Replicas[0].Stamp, r[0].Replicas[0].Lacks = Entry{2, 20}, 200, 150
			return r[:2]
		},
		"no node is left":                       func([]Report) []Report { return nil },
		"start more of n2, n3, or an empty":     func(r []Report) []Report { return r[:1] },
		"A fenced node (n1) counts":             func(r []Report) []Report { r[0].FencedBy, r[1].Epoch = "a.", "a."; return r[:2] },
		"restore from a backup":                 func(r []Report) []Report { r[0].Replicas, r[1].Replicas = nil, nil; return r[:2] },
		"n1 and n2 come of separate recoveries": func(r []Report) []Report { r[0].Epoch, r[1].Epoch = "a.", "b."; return r },
		"n1 has data of a group that no layout": func(r []Report) []Report { r[0].Replicas[0].Group = 7; return r },
		"n2 and n1 hold different histories": func(r []Report) []Report {
			r[0].Replicas[0].Log.Committed, r[1].Replicas[0].Log.Committed = Entry{4, 11}, Entry{3, 12}
			return r
		},
	} {
		if _, err := Make(Order{}, spoil(atRest(3, 3))); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
	}
}

func TestAnIDOutlastsWritesAndFreezesButNotANewGap(t *testing.T) {
	r := atRest(3, 3)[:2]
	first := mustMake(t, r...)
	r[1].Replicas[0].Log.Committed, r[1].Nonce = Entry{3, 50}, 7
	frozen := mustMake(t, r[1], r[0])
	equal(t, []bool{frozen.ID() == first.ID(), frozen.Epoch().PartedFrom(first.Epoch())}, []bool{true, true})
	r[0].Replicas[0].Standing = Lost
	lossy := mustMake(t, r...)
	equal(t, []bool{lossy.ID() == first.ID(), lossy.WorseThan(first), first.WorseThan(lossy)}, []bool{false, true, false})
}

func TestAnIDChangesIfADiskGoesBackOrNeedsAVouch(t *testing.T) {
	r := atRest(3, 3)[:2]
	last := mustMake(t, r...)
	for _, worsen := range []func(){
		func() { r[0].Replicas[0].Standing = Rebooted },
		func() { r[1].Replicas[0].Standing = Rebooted },
		func() { r[1].Replicas = nil },
		func() { r[0].Replicas[0].Stamp-- },
	} {
		worsen()
		next := mustMake(t, r...)
		equal(t, []bool{next.ID() == last.ID(), next.WorseThan(last), last.WorseThan(next)}, []bool{false, true, false})
		last = next
	}
}

func TestEpochsDescendOrPart(t *testing.T) {
	e := Epoch("a.b.")
	equal(t, []bool{e.Descends(""), e.Descends("a."), e.Descends(e), e.PartedFrom("a.c."), e.PartedFrom("a.b.c.")}, []bool{true, true, false, true, false})
	equal(t, []Epoch{e.Ancestor(0), e.Ancestor(1), e.Ancestor(5)}, []Epoch{"", "a.", e})
	equal(t, e.Describe(), "2 (b)")
}

func TestOneOfTwoVotersNeedsTheDiskOfTheReplicaThatIsAway(t *testing.T) {
	r := atRest(4, 3)
	two := Members{Version: 3, Entry: Entry{2, 9}, Layout: 1, Voters: nodes{1, 2}, Away: 3}
	for _, voter := range r[:2] {
		voter.Replicas[0].Known, voter.Replicas[0].Logged = two, []Members{two}
	}
	for i, want := range []Verdict{Proved, Proved, Gap} {
		equal(t, mustMake(t, r[0], r[1+i]).Groups[0].Verdict, want)
	}
}

func TestAnotherRunsFirstNodeMustShowThatItHasTakenNoPlan(t *testing.T) {
	r := atRest(3, 3)
	r[0].Freezes, r[1].Freezes = []Freeze{{First: Disk{1, 7}}}, []Freeze{{First: Disk{1, 7}}}
	equal(t, mustMake(t, r...).Groups[0].Verdict, Proved)
	equal(t, mustMake(t, r[1:]...).Groups[0].Verdict, Gap)
	r[0].Freezes[0].Rebooted = true
	equal(t, mustMake(t, r...).Trusted(), nodes{1})
	r[0].Freezes = nil
	equal(t, mustMake(t, r...).Trusted(), nodes{1})
	r[0].Replicas = nil
	equal(t, mustMake(t, r...).Groups[0].Verdict, Gap)
}
