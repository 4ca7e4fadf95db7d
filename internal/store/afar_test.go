package store

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func TestTheIndexIsChosenOnlyWhereKeysWouldNeedTheArchive(t *testing.T) {
	a := newArchived(t, 5)
	m, floor := a.evicted()
	a.shelf.Set(archivetest.Down)
	var old []string
	for i := range 8 {
		old = append(old, fmt.Sprint("k", i))
	}
	nobody, local := []Term{{ByActor, "nobody"}}, m.columns[metaColumn].LocalFrom()
	for name, c := range map[string]struct {
		span Range
		keys []string
		upTo hlc.Timestamp
	}{
		"recent history":         {Range{floor, hlc.Max}, old, 0},
		"old history":            {Range{0, local - 2}, old, local - 2},
		"all history":            {Range{0, hlc.Max}, old, local - 1},
		"all of a young history": {Range{0, hlc.Max}, []string{"new"}, 0},
	} {
		upTo, _ := m.IndexBeatsKeys(c.span, nobody, c.keys)
		same(t, name, upTo, c.upTo)
	}
}
