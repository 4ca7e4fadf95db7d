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
