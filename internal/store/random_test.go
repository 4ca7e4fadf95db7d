package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// replica is a store on a disk that can crash.
type replica struct {
	fs    *vfs.MemFS
	store *Store
}

func (r *replica) restart(t *testing.T, d dice) {
	durable := map[cluster.GroupID]Position{}
	for _, id := range testGroups {
		durable[id] = r.store.Group(id).Durable()
	}
	r.fs = d.crash(r.fs)
	check(t, r.store.Close())
	r.store = openStore(t, r.fs, tiny)
	for _, id := range testGroups {
		same(t, "the position after a crash", r.store.Group(id).Applied(), durable[id])
	}
}

// A leader and a follower of two groups go through writes, lagging applies, checkpoints, crashes and
// copies, and always answer as the model does.
func TestRandomOperationsMatchTheModel(t *testing.T) {
	slow.Test(t)
	for seed := range orShort[uint64](12, 2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomOperations(t, newDice(seed)) })
		})
	}
}

func runRandomOperations(t *testing.T, d dice) {
	var replicas [2]replica
	for i := range replicas {
		replicas[i].fs = newDisk(t)
		replicas[i].store = openStore(t, replicas[i].fs, tiny)
	}
	leader, follower := &replicas[0], &replicas[1]
	logs := []history{newHistory(), newHistory()}
	writers := make([]*Writer, len(logs))
	for range 1200 {
		i := d.IntN(len(logs))
		id, log, r := testGroups[i], &logs[i], &replicas[d.IntN(len(replicas))]
		g := r.store.Group(id)
		switch roll := d.IntN(100); {
		case roll < 40:
			if writers[i] == nil {
				log.catchUp(t, leader.store.Group(id))
				writers[i] = leader.store.Group(id).NewWriter()
			}
			d.propose(t, writers[i], log)
		case roll < 65:
			log.applyTo(t, g, len(*log)-1-d.IntN(min(len(*log), 5)))
		case roll < 70:
			check(t, r.store.Checkpoint())
			same(t, "Durable", g.Durable(), g.Applied())
		case roll < 72:
			if r.restart(t, d); r == leader {
				clear(writers)
			}
		case roll < 74:
			from, to := leader.store.Group(id), follower.store.Group(id)
			if log.catchUp(t, from); len(*log) > 1 {
				check(t, to.Import(exportFor(t, from, to), 0))
				same(t, "the position after a copy", to.Durable(), from.Applied())
			}
		default:
			d.checkPoints(t, g, log.stateOf(g))
			d.checkScans(t, g, log.stateOf(g))
		}
	}
	for i, id := range testGroups {
		a, b := leader.store.Group(id), follower.store.Group(id)
		for _, g := range []*Group{a, b} {
			logs[i].catchUp(t, g)
			d.checkAll(t, g, logs[i].last().after)
		}
		same(t, "the replicas' chains", must(a.Chain(hlc.Max))(t), must(b.Chain(hlc.Max))(t))
		for col := range columnCount {
			ours, theirs := a.manifest(), b.manifest()
			same(t, "there are sealed segments", len(ours[col]) > 0, true)
			for _, segment := range ours[col] {
				_, found := theirs.find(col, segment)
				same(t, "the replicas have the same segments", found, true)
			}
		}
	}
}
