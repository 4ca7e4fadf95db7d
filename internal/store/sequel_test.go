package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestACopyForAReplicaThatIsBehindDoesNotGrowWithHistory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var sizes [2]int
	for i, versions := range []int{20, 200} {
		peer, h := aged(t, versions)
		d, disk := newDice(1), newDisk(t)
		g := openStore(t, disk, catalogued()).Group(peer.id)
		h.applyTo(t, g, versions-5)
		asked := len(g.ShortManifest())
		sizes[i] = asked + must(shortCopy(peer, g))(t)
		same(t, "Whole", g.Whole(), true)
		d.checkAll(t, g, h.last().after)
		d.checkAll(t, openStore(t, d.crash(disk), catalogued()).Group(g.id), h.last().after)
	}
	if sizes[1] > sizes[0]*13/10 {
		t.Errorf("the manifests and copies have %v bytes", sizes)
	}
}

func TestAHealingReplicaCanGiveASequelToItsOwnCopy(t *testing.T) {
	whole, h := aged(t, 20)
	open := func() *Group { return openStore(t, newDisk(t), catalogued()).Group(whole.id) }
	behind, healing := open(), open()
	must(shortCopy(whole, healing))(t)
	for range 10 {
		h.editAll(t, whole)
	}
	h.catchUp(t, healing)
	h.applyTo(t, behind, 27)
	must(shortCopy(healing, behind))(t)
	same(t, "Whole", behind.Whole(), true)
	newDice(1).checkAll(t, behind, h.last().after)
}

func TestAHealingReplicaGivesASequelFromBeforeItsCopy(t *testing.T) {
	for _, c := range []struct{ behindAt, later int }{{5, 0}, {5, 3}, {19, 0}, {20, 3}} {
		whole, h := aged(t, 20)
		open := func() *Group { return openStore(t, newDisk(t), catalogued()).Group(whole.id) }
		behind, healing := open(), open()
		must(shortCopy(whole, healing))(t)
		for range c.later {
			h.editAll(t, whole)
		}
		h.catchUp(t, healing)
		h.applyTo(t, behind, c.behindAt)
		if c.behindAt == 5 {
			_, err := shortCopy(healing, behind)
			same(t, "without the segments, it is refused", errors.Is(err, ErrMissing), true)
		}
		noRows := linkTo(whole)
		noRows.refuses = string(wantsOldRows)
		same(t, "the error", healing.Heal(t.Context(), noRows.ask) != nil, true)

		altered := behind.appliedPlace()
		same(t, "Continues", healing.Continues(altered), true)
		altered.Chain[0]++
		same(t, "Continues, from another history", healing.Continues(altered), false)

		must(shortCopy(healing, behind))(t)
		same(t, "Whole", behind.Whole(), true)
		check(t, healing.Heal(t.Context(), linkTo(behind).ask))
		for _, g := range []*Group{behind, healing} {
			newDice(1).checkAll(t, g, h.last().after)
			check(t, g.Scrub(noStep))
		}
	}
}

func TestAnotherHistoryGetsNoSequel(t *testing.T) {
	peer, h := aged(t, 60)
	g, _ := newDice(1).lead(t, newDisk(t), 10)
	must(shortCopy(peer, g))(t)
	newDice(1).checkAll(t, g, h.last().after)
}

func TestASequelIsRefusedOnceItsReceiverHasChanged(t *testing.T) {
	peer, h := aged(t, 20)
	g := openStore(t, newDisk(t), catalogued()).Group(peer.id)
	h.applyTo(t, g, 10)
	var stream bytes.Buffer
	check(t, peer.Export(&stream, g.ShortManifest()))
	h.applyTo(t, g, 11)
	same(t, "it is refused", errors.Is(g.Import(&stream, 0), errMovedOn), true)
	same(t, "the newest record", must(g.Record("policy/1", hlc.Max))(t), h[11].after.record("policy/1", hlc.Max))
}
