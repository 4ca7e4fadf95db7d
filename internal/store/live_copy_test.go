package store

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/store/live"
)

func hasBadPart(m *member) bool {
	return slices.ContainsFunc(m.live.files.Parts(), func(p live.Part) bool { return p.Bad })
}

// copyOfRotten spoils a byte of a member's live state, which it has not noticed, and refills another from it.
func (a *archived) copyOfRotten(fault archivetest.Fault) (source, refilled *member) {
	t := a.t
	source, floor := a.evicted()
	file := must(source.fs.OpenReadWrite(filesOf(t, source.Group, "live-")[0], vfs.WriteCategoryUnspecified))(t)
	must(file.WriteAt([]byte("rotten"), 20))(t)
	check(t, file.Close())
	source.store.opts.Archive.Forget()
	a.shelf.Set(fault)
	refilled = a.open(newDisk(t))
	if _, err := shortCopy(source.Group, refilled.Group); err != nil { // a replica asks again
		must(shortCopy(source.Group, refilled.Group))(t)
	}
	same(t, "Floor", refilled.Floor(), floor)
	return source, refilled
}

func TestACopyCarriesNoBadLivePartThatItsSourceCanMend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := newArchived(t, 1)
		source, refilled := a.copyOfRotten(archivetest.Sound)
		a.shelf.Set(archivetest.Down)
		for _, m := range []*member{refilled, source} {
			check(t, m.scrubLive(noStep))
			same(t, "a part is bad", hasBadPart(m), false)
		}
		time.Sleep(time.Minute)
	})
}

func TestTheReceiverOfABadLivePartKnowsItAndMendsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := newArchived(t, 1)
		source, refilled := a.copyOfRotten(archivetest.Down)
		same(t, "a part is bad", hasBadPart(refilled), true)
		a.shelf.Set(archivetest.Sound)
		time.Sleep(time.Minute)
		check(t, refilled.Heal(t.Context(), linkTo(source.Group).ask))
		for range 3 {
			time.Sleep(time.Minute)
			check(t, refilled.sweepIfDue())
		}
		check(t, refilled.scrubLive(noStep))
		same(t, "a part is still bad", hasBadPart(refilled), false)
	})
}

func TestABadLivePartIsStillKnownAfterARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := newArchived(t, 1)
		source, refilled := a.copyOfRotten(archivetest.Down)
		restart := func(m *member) *member {
			check(t, errors.Join(m.store.Checkpoint(), m.store.Close()))
			m = a.open(m.fs)
			a.catchUp(m)
			return m
		}
		sweep := func(m *member) (err error) {
			for range 3 {
				time.Sleep(time.Minute)
				err = m.sweepIfDue()
			}
			return err
		}
		refilled = restart(refilled)
		same(t, "the receiver knows", hasBadPart(refilled), true)

		check(t, source.fs.MkdirAll("/heir", 0o700))
		requireUnavailable(t, source.Group, sweep(source))
		check(t, source.live.files.Share("/heir"))
		same(t, "an heir knows", must(live.Open(source.fs, "/heir"))(t).BadBelowFloor(), true)
		source = restart(source)
		same(t, "the source knows", hasBadPart(source), true)

		a.shelf.Set(archivetest.Sound)
		check(t, sweep(source))
		source = restart(source)
		check(t, source.scrubLive(noStep))
		same(t, "a part is still bad", hasBadPart(source), false)
	})
}
