package store

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

var emptiedTables = []Table{Rollbacks, IndexTable(0), IndexTable(fieldindex.Slots - 1)}

// fillTables gives some groups a row in each of the emptiedTables, or else empties those.
func fillTables(t *testing.T, filled bool, groups ...*Group) {
	w := groups[0].NewWriter()
	w.Begin(1)
	for _, table := range emptiedTables {
		if w.DropRows(table, "\xff"); filled {
			w.SetRow(table, "c", []byte("stale"))
		}
	}
	fragment, _ := w.Commit()
	for _, g := range groups {
		check(t, g.Apply(g.Applied().Index+1, 1, fragment))
	}
}

func requireEmptied(t *testing.T, g *Group) {
	for _, table := range emptiedTables {
		for row, err := range g.Rows(table, "", "") {
			t.Errorf("table %d of group %d still has %q: %v", table, g.id, row, err)
		}
	}
}

func TestHeirsLackTheRowsThatWereDroppedAfterTheirPreparation(t *testing.T) {
	parent := openStore(t, newDisk(t), tiny).Group(testGroups[0])
	fillTables(t, true, parent)
	check(t, parent.PrepareHeirs(t.Context(), halves(parent, 10, cluster.Span{Last: testShards - 1})))
	fillTables(t, false, parent)
	check(t, parent.Divide(t.Context(), halves(parent, 10, cluster.Span{Last: testShards - 1})))
	requireEmptied(t, parent.store.Group(10))
	requireEmptied(t, parent.store.Group(11))
}

func TestASequelTakesAwayTheRowsThatWereDropped(t *testing.T) {
	peer, h := aged(t, 20)
	g := openStore(t, newDisk(t), catalogued()).Group(peer.id)
	h.catchUp(t, g)
	fillTables(t, true, peer, g)
	fillTables(t, false, peer)
	must(shortCopy(peer, g))(t)
	requireEmptied(t, g)
}
