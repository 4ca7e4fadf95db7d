package trace

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store"
)

func (g *group) Late(moment hlc.Timestamp) iter.Seq2[*change.Change, error] {
	return g.changes(store.Range{After: moment, UpTo: moment + longestLag + g.world.lag}, func(e *entry) bool { return e.Commit() <= moment })
}

func (g *group) Overhang(moment hlc.Timestamp) ([]store.Range, error) {
	return []store.Range{{After: moment, UpTo: moment + longestLag + g.world.lag}}, nil
}

// shownAt returns the version that a scan at a moment reads.
func (w *world) shownAt(key string, moment hlc.Timestamp) hlc.Timestamp {
	all := w.versions[key]
	if next, _ := slices.BinarySearch(all, moment+1); next < len(all) && w.byRef[change.Ref{Key: key, Version: all[next]}].Commit() <= moment {
		return all[next]
	}
	return w.versionAt(key, moment)
}

const longestLag = 32

// newLaggingModel has changes that are stored well after their commit times, and scans that read them in between.
func newLaggingModel(seed uint64, events int) *model {
	rng := rand.New(rand.NewPCG(seed, 0))
	m := &model{world: newWorld(1+rng.IntN(5), 1+rng.IntN(5), seed), byKey: map[string][]*entry{}, taint: map[change.Ref]bool{}}
	heads, taken := map[string]hlc.Timestamp{}, map[hlc.Timestamp]bool{}
	var all []*entry
	for i := range events {
		key, other, commit := modelKeys[rng.IntN(len(modelKeys))], modelKeys[rng.IntN(len(modelKeys))], hlc.Timestamp(10+2*i)
		if heads[key] > commit { // it is locked
			continue
		}
		e := &entry{Change: change.Change{Key: key, Version: commit, Prev: heads[key]}, kind: []Kind{Edit, Overwrite, Overwrite}[rng.IntN(3)]}
		if stored := commit + 1 + 2*hlc.Timestamp(rng.IntN(longestLag/2)); rng.IntN(2) == 0 && !taken[stored] {
			e.Version, e.Txn.Commit, taken[stored] = stored, commit, true
		}
		switch roll := rng.IntN(10); {
		case roll == 0:
			e.kind = Target
		case roll < 3 && heads[other] < commit:
			e.Reads = []change.Ref{{Key: other, Version: heads[other]}}
		case roll < 7:
			e.Scans = []change.Scan{{Prefix: other[:1], AsOf: commit - 1 - hlc.Timestamp(rng.IntN(4))}}
		}
		heads[key], m.end, all, m.byKey[key] = e.Version, max(m.end, e.Version), append(all, e), append(m.byKey[key], e)
	}
	slices.SortFunc(all, func(a, b *entry) int { return cmp.Compare(a.Version, b.Version) })
	for _, e := range all {
		m.add(e)
	}
	return m
}

func TestAScanReadsWhatWasCommittedByItsMoment(t *testing.T) {
	slow.Test(t)
	beside(t)
	t.Run("windows", func(t *testing.T) { traceEach(t, 60, 0, newLaggingModel) })
	t.Run("searches", func(t *testing.T) { traceEach(t, 60, plenty, newLaggingModel) })
}

// Each change that follows its key's decision is read as a late one, from just before that decision.
func TestALateChangeIsShownWithoutTheDecisionBeforeIt(t *testing.T) {
	beside(t)
	met := map[Kind]bool{}
	for seed := uint64(3); seed < 8000; seed += 4 { // these have every kind
		m := newModel(seed, 60)
		if err := m.driver(t).Advance(t.Context(), m.end, true, func() {}); err != nil {
			t.Fatal(err)
		}
		for key, all := range m.byKey {
			i := slices.IndexFunc(all, (*entry).isDecision)
			if i < 0 || i+1 == len(all) {
				continue
			}
			late := all[i+1].Version
			moment := Moment{At: all[i].Version - 1, Late: map[string]hlc.Timestamp{key: late}}
			met[all[i].kind], m.byKey[key] = true, slices.Delete(slices.Clone(all), i, i+1)
			check := func(h *History, err error) bool {
				if err != nil {
					t.Fatal(err)
				}
				got, want := fmt.Sprint(h.Conflict(late), h.Outcome(late)), fmt.Sprint(m.finding(key, late).conflict, m.outcomes(key, "", late)[key])
				if got != want {
					t.Errorf("with seed %d, %q at %v is %s, want %s", seed, key, moment, got, want)
				}
				return false
			}
			check(HistoryOf(m.groupOf(key).rows, key, moment))
			Histories(m.groupOf(key).rows, "", key, moment)(check)
		}
	}
	if len(met) != 4 {
		t.Errorf("the only kinds of decision were %v", met)
	}
}
