package store

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestABusyNewLeaderFillsItsGapsOnlyOnceItHasLedForLongAndIsNotStrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newDisk(t)
		old := must(Open(disk, testDir, testGroups, roomy))(t)
		s := newDice(1).scatter(t, old.Group(testGroups[0]), 100, 2000)
		check(t, errors.Join(old.Checkpoint(), old.Close()))

		var strained atomic.Bool
		opts := roomy
		opts.SettleTime, opts.Strained = 0, strained.Load
		g := openStore(t, disk, opts).Group(testGroups[0])
		inherited, w := must(g.VersionAt("k0", hlc.Max))(t), g.NewWriter()
		lead := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; {
				time.Sleep(10 * time.Second)
				w.Begin(hlc.FromTime(time.Now()))
				check(t, w.Append(&change.Change{Key: "busy", Op: change.Put}, Content{Value: s.text(100)}))
				flush(t, w)
				check(t, g.store.Checkpoint())
			}
		}
		must(g.claim(g.Applied().Stamp))(t) // as on a follower
		lead(9 * time.Minute)
		same(t, "an inherited value has a kit within minutes", g.covers(inherited), false)
		strained.Store(true)
		lead(3 * time.Minute)
		same(t, "it has one under strain", g.covers(inherited), false)
		strained.Store(false)
		lead(time.Minute)
		same(t, "it has one in the end", g.covers(inherited), true)
	})
}

func TestAFollowerThatCannotAffordKitsAsksAgainOnlyOnceItsHistoryHasGrown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, newDisk(t), Options{CacheBytes: 1 << 20, KitCopyBytes: wholeKits})
		g := s.Group(testGroups[0])
		data := newDice(3).scatter(t, g, 100, 100_000)
		listed := func() bool {
			time.Sleep(11 * time.Minute)
			g.live.sweeping.take()
			defer g.live.sweeping.give()
			heads := g.live.heads
			g.live.heads = 0
			return heads > 0
		}
		data.run(t, 1)
		same(t, "the first sweep lists the heads", listed(), true)
		data.run(t, 1)
		same(t, "so does one after a change", listed(), false)
		data.writer.Begin(1)
		for range 40_000 {
			check(t, data.writer.Append(&change.Change{Key: "busy", Op: change.Put}, Content{Value: data.text(500)}))
		}
		flush(t, data.writer)
		check(t, s.Checkpoint())
		same(t, "so does one after many", listed(), true)
	})
}
