package audit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// The change that fixed each commit time is another actor's, in another group.
func TestAnActorsFirstIsItsEarliestCommit(t *testing.T) {
	s := openStore(t)
	g, job, rng := s.Group(0), budget.New(64).Start(budget.Query, ""), rand.New(rand.NewPCG(1, 2))
	defer job.Pause()
	want, w := map[string]uint64{}, g.NewWriter()
	for n := range 6000 {
		w.Begin(1<<60 + hlc.Timestamp(n)<<20)
		c := change.Change{Key: fmt.Sprint("k", n), Op: change.Put, Actor: fmt.Sprint("clerk", n/500), Members: 2}
		c.Txn.Commit = w.Upcoming() - hlc.Timestamp(rng.Uint64N(1<<26))
		require(t, w.Append(&c, store.Content{Value: []byte("1")}))
		fragment, _ := w.Commit()
		require(t, g.Apply(g.Applied().Index+1, 1, fragment))
		if first, seen := want[c.Actor]; !seen || uint64(c.Commit()) < first {
			want[c.Actor] = uint64(c.Commit())
		}
	}
	check := func(when string) {
		total, got := newCounter([]string{ByActor}), map[string]uint64{}
		for after, end := hlc.Timestamp(0), g.Applied().Stamp; after < end; {
			batch := countBatch{counter: total, matcher: (&Filter{}).Compile(), job: job, group: g, rest: store.Range{After: after, UpTo: end}, began: time.Now()}
			require(t, batch.run(t.Context()))
			after = batch.rest.After
		}
		for name, count := range total.actors.counts {
			got[name] = count.First
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s, the actors begin at %v, and not %v", when, got, want)
		}
	}
	check("before they are indexed")
	require(t, s.Checkpoint())
	for worked := true; worked; {
		var err error
		worked, err = g.MaintainIndex(func() error { return nil })
		require(t, err)
	}
	check("by the stored counts")
}
