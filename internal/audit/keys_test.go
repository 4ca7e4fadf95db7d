package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openStore returns a store with one empty group, and blocks of a few changes each.
func openStore(t *testing.T) *store.Store {
	s, err := store.Open(vfs.NewMem(), "/store", []cluster.GroupID{0}, store.Options{
		CacheBytes: 8 << 20, BlockBytes: 256, SegmentBytes: 64 << 10, Unpaced: true,
	})
	require(t, err)
	t.Cleanup(func() { require(t, s.Close()) })
	return s
}

func appendChanges(t *testing.T, g *store.Group, count int, nth func(n int) change.Change) {
	w := g.NewWriter()
	w.Begin(1)
	for n := range count {
		c := nth(n)
		c.Op = change.Put
		require(t, w.Append(&c, store.Content{Value: []byte("1")}))
	}
	fragment, _ := w.Commit()
	require(t, g.Apply(g.Applied().Index+1, 1, fragment))
}

func TestKeysAndNamesAreFoundByTheShorterWay(t *testing.T) {
	s := openStore(t)
	g, job := s.Group(0), budget.New(64).Start(budget.Query, "")
	defer job.Pause()
	for half := range 2 { // the second is not in the stored index
		require(t, s.Checkpoint())
		appendChanges(t, g, 10_000, func(n int) change.Change {
			c := change.Change{Key: fmt.Sprint("busy/", n%2), Actor: "job", Via: "app"}
			switch {
			case n%2500 == half:
				c.Actor = "seldom"
			case n%201 == 0:
				c.Actor, c.Run = "sometimes", "nightly"
			case n%1000 == 500:
				c.Key = "quiet"
			}
			return c
		})
	}
	busy := []string{"busy/0"}
	for _, test := range []struct {
		Filter
		mostRead int
	}{
		{Filter{Keys: busy, Actors: []string{"nobody"}}, 0},
		{Filter{Keys: busy, Actors: []string{"seldom"}}, 8},
		{Filter{Prefix: "busy/1", Actors: []string{"seldom", "nobody"}}, 8},
		{Filter{Keys: busy, Actors: []string{"sometimes"}}, 400}, // which changes its way partway
		{Filter{Keys: busy, Run: "nightly"}, 400},
		{Filter{Keys: []string{"quiet"}, Via: "app"}, 20},
		{Filter{Keys: []string{"quiet"}, Actors: []string{"sometimes"}}, 20},
	} {
		for _, span := range []store.Range{{UpTo: hlc.Max}, {After: 403, UpTo: 17_000}} {
			matcher, read := test.Compile(), 0
			var got, want []hlc.Timestamp
			for c, err := range matcher.Candidates(t.Context(), job, g, span) {
				if require(t, err); matcher.Matches(c) {
					got = append(got, c.Version)
				}
				read++
			}
			for c, err := range g.Skim(span) {
				if err == nil && matcher.Matches(c) {
					want = append(want, c.Version)
				}
			}
			if !slices.Equal(got, want) || read > test.mostRead {
				t.Errorf("%+v in %v: read %d changes to find %d, and there are %d", test.Filter, span, read, len(got), len(want))
			}
		}
	}
}
