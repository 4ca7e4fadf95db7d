package store

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// Some heads change, and are checkpointed, while the others are being read in.
func TestALeaderThatMissesHeadsReadsThemAllIn(t *testing.T) {
	slow.Test(t)
	synctest.Test(t, func(t *testing.T) {
		const keys = 10 * warmAfterMisses
		d, disk, opts := newDice(1), vfs.NewMem(), Options{CacheBytes: 64 << 20}
		heads := map[string]hlc.Timestamp{}
		write := func(w *Writer, count int, pick func(n int) int) {
			w.Begin(1)
			for n := range count {
				c := &change.Change{Key: fmt.Sprint(pick(n)), Op: change.Put, Actor: "job"}
				check(t, w.Append(c, Content{Value: []byte("1")}))
				heads[c.Key] = c.Version
			}
			flush(t, w)
			check(t, w.group.store.Checkpoint())
		}
		g := openStore(t, disk, opts).Group(testGroups[0])
		write(g.NewWriter(), keys, func(n int) int { return n })
		check(t, g.store.Close())

		g = openStore(t, disk, opts).Group(g.id)
		w := g.NewWriter()
		write(w, warmAfterMisses, func(n int) int { return n })
		for range 10 {
			time.Sleep(warmRest)
			write(w, 100, func(int) int { return d.IntN(keys) })
		}
		time.Sleep(time.Second)
		before := g.headMisses.Load()
		for key, head := range heads {
			same(t, "the head", must(g.head(key))(t), head)
		}
		// A batch that a checkpoint overtakes is left out.
		same(t, "most heads were read in", g.headMisses.Load()-before < keys/2, true)
	})
}

func TestWarmingFillsOnlyTheGroupsPartOfTheCache(t *testing.T) {
	const count = 3 * PrefetchBatch
	disk, opts, value := vfs.NewMem(), Options{CacheBytes: 64 << 20}, []byte(`"`+strings.Repeat("x", 1000)+`"`)
	g := openStore(t, disk, opts).Group(testGroups[0])
	w := g.NewWriter()
	w.Begin(1)
	var keys []string
	for n := range count {
		keys = append(keys, fmt.Sprintf("%04d", n))
		check(t, w.Append(&change.Change{Key: keys[n], Op: change.Put, Actor: "job"}, Content{Value: value}))
	}
	flush(t, w)
	check(t, g.store.Checkpoint())
	check(t, g.store.Close())

	g = openStore(t, disk, opts).Group(g.id)
	same(t, "values that are not cached after a restart", len(g.Uncached(keys)), count)
	check(t, g.Warm(200, func() error { return nil }))
	cold := len(g.Uncached(keys))
	same(t, "one of 200 groups has some values cached, and not all", cold > 0 && cold < count, true)
	check(t, g.Warm(1, func() error { return nil }))
	same(t, "values that are not cached for the only group", len(g.Uncached(keys)), 0)
}
