package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const familyShards, changesEach = 8, 1000

// family splits a group unevenly, down to five, and gives each generation changes of its own. It returns how many.
func family(t *testing.T, s *store.Store) (ranges cluster.Ranges, changes uint64) {
	unpaced := func() error { return nil }
	fill := func(r cluster.Range) {
		key := 0
		appendChanges(t, s.Group(r.Group), changesEach, func(n int) change.Change {
			for key++; !r.Span().Has(recantpb.ShardOf(fmt.Sprint(key), familyShards)); {
				key++
			}
			return change.Change{Key: fmt.Sprint(key), Actor: fmt.Sprint("actor-", n%2)}
		})
		changes += changesEach
	}
	ranges = cluster.Ranges{{Last: familyShards - 1}}
	fill(ranges[0])
	for n, at := range []int{0, 1, 0, 2} {
		r, parent := ranges[at], s.Group(ranges[at].Group)
		require(t, s.Checkpoint())
		for worked := true; worked; {
			var err error
			worked, err = parent.MaintainIndex(unpaced)
			require(t, err)
		}
		middle, id := (r.First+r.Last)/2, cluster.GroupID(2*n+1)
		heirs := cluster.Ranges{{Group: id, First: r.First, Last: middle}, {Group: id + 1, First: middle + 1, Last: r.Last}}
		require(t, parent.Divide(t.Context(), store.Division{
			Shards: familyShards, Heirs: heirs, Index: parent.Applied().Index, Term: 1,
			Rows: func(int, func(string) int, func(int, store.Table, store.Row)) store.RowDivider { return nil },
		}))
		require(t, s.Drop(parent))
		for _, heir := range heirs {
			if worked, err := s.Group(heir.Group).MaintainIndex(unpaced); worked || err != nil {
				t.Errorf("the heir of %v builds its index again: %v", heir, err)
			}
			fill(heir)
		}
		ranges = slices.Replace(ranges, at, at+1, heirs...)
	}
	return ranges, changes
}

func TestHeirsCountEachChangeOnceWhetherOrNotTheyAgree(t *testing.T) {
	s, job := openStore(t), budget.New(64).Start(budget.Query, "")
	defer job.Pause()
	ranges, changes := family(t, s)
	for odd := -1; odd < len(ranges); odd++ { // the heir whose history a recovery has changed
		lineages := map[cluster.GroupID]*wire.Lineage{}
		for i, r := range ranges {
			lineage, err := lineageOf(s.Group(r.Group))
			require(t, err)
			if lineages[r.Group] = lineage; i == odd {
				lineage.Ancestors[odd%2].Chain[0]++
			}
		}
		stretches := divideHistory(ranges, lineages)
		if (len(stretches) == int(changes/changesEach)) != (odd < 0) {
			t.Errorf("with heir %d at odds, there are %d stretches", odd, len(stretches))
		}
		for want, filter := range map[uint64]Filter{changes: {}, changes / 2: {Actors: []string{"actor-1"}}} {
			total := newCounter(nil)
			for _, part := range stretches {
				g := s.Group(part.group)
				for after, end := hlc.Timestamp(part.after), min(hlc.Timestamp(part.upTo), g.Applied().Stamp); after < end; {
					batch := countBatch{counter: total, matcher: filter.Compile(), job: job, group: g, shards: part.shards, rest: store.Range{After: after, UpTo: end}, began: time.Now()}
					require(t, batch.run(t.Context()))
					after = batch.rest.After
				}
			}
			if total.changes != want {
				t.Errorf("with heir %d at odds, %+v counts %d of %d", odd, filter, total.changes, want)
			}
		}
	}
}
