package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
)

// Some heads change, and are checkpointed, while the others are being read in.
func TestALeaderThatMissesHeadsReadsThemAllIn(t *testing.T) {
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
