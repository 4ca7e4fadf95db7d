package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
)

// These groups have several times leastSpareBytes of records.
const budgetKeys = 8000

func TestAFollowerWithAShortHistoryKeepsNoSecondCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, newDisk(t), Options{CacheBytes: 1 << 20, KitCopyBytes: wholeKits})
		g := s.Group(testGroups[0])
		newDice(3).age(t, g, budgetKeys, 2)
		check(t, s.Checkpoint())
		time.Sleep(12 * time.Minute)
		same(t, "bytes of live state", s.LiveBytes(), 0)
	})
}

func TestABusyLeadersGarbageStaysBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, s := newDice(4), openStore(t, newDisk(t), Options{CacheBytes: 4 << 20, MemoryBytes: 1, SegmentBytes: 1 << 20, KitCopyBytes: wholeKits})
		g := s.Group(testGroups[0])
		values := d.age(t, g, budgetKeys, 1)
		check(t, s.Checkpoint())
		w := g.NewWriter()
		time.Sleep(time.Minute)
		least, most := s.LiveBytes(), uint64(0)
		for round := range 120 {
			w.Begin(1)
			for range budgetKeys / 50 {
				k := d.IntN(budgetKeys)
				content := d.edit(values[k])
				check(t, w.Append(&change.Change{Key: fmt.Sprint("k", k), Op: change.Put, Actor: "a"}, content))
				values[k] = content.Value
			}
			if flush(t, w); round%10 == 0 {
				check(t, s.Checkpoint())
			}
			time.Sleep(3 * time.Second)
			most = max(most, s.LiveBytes())
		}
		if t.Logf("from %d bytes to at most %d", least, most); least < 2*leastSpareBytes || most > least*7/4 {
			t.Error("that is over the bound")
		}
	})
}
