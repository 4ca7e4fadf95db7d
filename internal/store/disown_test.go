package store

import (
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADisownedGroupStaysSoThroughACrashUntilItIsReplacedWhole(t *testing.T) {
	d, disk := newDice(1), newDisk(t)
	sound, h := d.lead(t, newDisk(t), 150)
	g := openStore(t, disk, tiny).Group(sound.id)
	h.catchUp(t, g)
	check(t, g.Disown("node/kept/1", "why"))
	segments := slices.DeleteFunc(must(disk.List(g.dir))(t), func(name string) bool { return name == disownedFile })

	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	s := must(Open(disk, testDir, testGroups, tiny))(t)
	g = s.Group(sound.id)
	same(t, "disowned and damaged", errors.Is(g.Disowned(), ErrDamaged) && g.Damaged(), true)
	same(t, "it gives no copy", errors.Is(g.Export(io.Discard, nil), ErrDamaged), true)
	check(t, g.Import(exportFor(t, sound, g), 0))
	check(t, errors.Join(g.Disowned(), s.Close()))

	g = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), tiny).Group(sound.id)
	check(t, g.Disowned())
	d.checkAll(t, g, h.last().after)
	live, kept := must(disk.List(g.dir))(t), must(disk.List("node/kept/1"))(t)
	for _, name := range append(segments, "state", "reason.txt") {
		if slices.Contains(live, name) || !slices.Contains(kept, name) {
			t.Errorf("%s should be in the evidence, and only there", name)
		}
	}
}

// ownVolume lets no link lead out of the store.
type ownVolume struct{ vfs.FS }

func (v ownVolume) Link(from, to string) error {
	if !strings.HasPrefix(to, testDir+"/") {
		return syscall.EXDEV
	}
	return v.FS.Link(from, to)
}

func TestAStoreOnItsOwnVolumeKeepsTheEvidenceThere(t *testing.T) {
	disk := newDisk(t)
	sound, h := newDice(1).lead(t, newDisk(t), 150)
	g := openStore(t, ownVolume{disk}, tiny).Group(sound.id)
	h.catchUp(t, g)
	check(t, g.Disown("elsewhere/1", "why"))
	segments := slices.DeleteFunc(must(disk.List(g.dir))(t), func(name string) bool { return name == disownedFile })
	check(t, g.Import(exportFor(t, sound, g), 0))
	kept := must(disk.CrashClone(vfs.CrashCloneCfg{}).List(testDir + "/diverged/1"))(t)
	same(t, "the segments that are kept", slices.Sorted(slices.Values(kept)), slices.Sorted(slices.Values(segments)))
}

func TestHistoryInPiecesOfAnySizeLeadsToTheChain(t *testing.T) {
	d := newDice(2)
	g, h := d.lead(t, newDisk(t), 150)
	var at Place
	for end := h.last().stamp; at.Stamp < end; {
		fragment, reached, err := g.History(Range{at.Stamp, end}, 1+d.IntN(40), []int{1, 2000, math.MaxInt}[d.IntN(3)], noStep)
		check(t, err)
		at = must(at.Follow(fragment, nil))(t)
		same(t, "the place", at, Place{reached, must(g.Chain(reached))(t)})
	}
}
