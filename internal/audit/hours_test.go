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

func TestAChangeCountsInTheHourOfItsCommit(t *testing.T) {
	g, job, rng := openStore(t).Group(0), budget.New(64).Start(budget.Query, ""), rand.New(rand.NewPCG(1, 2))
	defer job.Pause()
	const hour = hlc.Timestamp(time.Hour)
	anyScale := func(bits int) hlc.Timestamp { return hlc.Timestamp(rng.Uint64N(2 << rng.IntN(bits))) }
	want, w := map[string]uint64{}, g.NewWriter()
	for n := range 1200 { // thirty around each hour's end
		w.Begin((500_000+hlc.Timestamp(n/30))*hour + anyScale(10+n%30) - anyScale(40-n%30)*hlc.Timestamp(max(10-n%30, 0)))
		c := change.Change{Key: fmt.Sprint("k", n), Op: change.Put, Actor: "job", Txn: change.TxnID{Commit: w.Upcoming() - anyScale(44)}, Members: 2}
		require(t, w.Append(&c, store.Content{Value: []byte("1")}))
		fragment, _ := w.Commit()
		require(t, g.Apply(g.Applied().Index+1, 1, fragment))
		want[c.Commit().Time().Truncate(time.Hour).Format(time.RFC3339)]++
	}
	for _, filter := range []Filter{{}, {Actors: []string{"job"}}, {Prefix: "k"}} {
		total, got := newCounter([]string{ByHour}), map[string]uint64{}
		for after, end := hlc.Timestamp(0), g.Applied().Stamp; after < end; {
			batch := countBatch{counter: total, matcher: filter.Compile(), job: job, group: g, rest: store.Range{After: after, UpTo: end}, began: time.Now()}
			require(t, batch.run(t.Context()))
			after = batch.rest.After
		}
		for name, count := range total.hours.counts {
			got[name] = count.Changes
		}
		if !maps.Equal(got, want) {
			t.Errorf("%+v counts %v, and not %v", filter, got, want)
		}
	}
}
