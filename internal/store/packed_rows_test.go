package store

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func (a *archived) shrink(m *member) {
	for must(m.work.Shrink(a.t.Context(), unpaced))(a.t) {
		continue
	}
}

// oldRows counts the rows of the chain and the index.
func oldRows(t testing.TB, g *Group) (all, packed int) {
	rows := must(g.cursor())(t)
	defer rows.Close()
	for ok := rows.Seek(""); ok; ok = rows.Next() {
		if isOldRow(rows.Key, hlc.Max) {
			all++
		}
		if isPacked(rows.Key, rows.Value) {
			packed++
		}
	}
	return all, packed
}

// checkRows compares the chain, and each name's blocks from every time on, with the author's, which packs nothing.
func (a *archived) checkRows(g *Group) {
	t, upTo := a.t, g.Applied().Stamp
	t.Helper()
	listed := func(g *Group, terms []Term, first, last hlc.Timestamp) (blocks []hlc.Timestamp) {
		check(t, g.eachListedBlock(prefixesOf(terms), first, last, func(block hlc.Timestamp) bool { blocks = append(blocks, block); return true }))
		return blocks
	}
	for field := range fieldCount {
		for _, name := range []string{"a", "ab", "b", "rare"} {
			terms := []Term{{field, name}}
			same(t, "all of a name's blocks", listed(g, terms, 0, upTo), listed(a.author, terms, 0, upTo))
		}
	}
	changes := a.log.stateOf(g).changes
	for range 40 {
		at, later := changes[a.IntN(len(changes))].Version-hlc.Timestamp(a.IntN(2)), changes[a.IntN(len(changes))].Version
		same(t, "the chain", must(g.Chain(at))(t), must(a.author.Chain(at))(t))
		terms := []Term{{ByActor, a.name()}, {ByRun, "rare"}}
		same(t, "two names' blocks", listed(g, terms, at, later), listed(a.author, terms, at, later))
	}
	check(t, g.Scrub(noStep))
}

func TestAPowerLossAtAnyWriteOfShrinkingChangesNoAnswer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, disk := newArchived(t, 1), newCrashRecorder(t)
	g := openStore(t, linkingInTurn{disk}, a.options(a.shelf)).Group(testGroups[0])
	m := &member{g, disk.disk, g.Archiving()}
	a.grow(400)
	a.catchUp(m)
	check(t, g.store.Checkpoint())
	maintain(t, g)
	a.prepare(m, a.log.last().stamp)
	check(t, m.work.Evict(m.Floor()))
	rowsBefore, _ := oldRows(t, g)
	for _, crashed := range disk.during(func() { a.shrink(m) }) {
		after := a.open(crashed)
		a.checkRows(after.Group)
		a.checkReaders(t, after.Group)
		check(t, after.store.Close())
	}
	if rows, _ := oldRows(t, g); rows > rowsBefore*2/3 {
		t.Errorf("of %d rows, %d are left", rowsBefore, rows)
	}
	a.checkAll(t, g, a.log.last().after)
	a.checkCounts(t, g)
	files := indexFiles(g)
	requireNoForgery(t, g)
	same(t, "the stubs after their check", indexFiles(g), files)
}

// The healing replica's copy is older than what its peer has evicted and packed, and it asks another peer for every other reply.
func TestHealingTakesRowsInTurnFromPeersThatHavePackedThemAndNot(t *testing.T) {
	slow.Test(t)
	for seed := range orShort[uint64](4, 1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			a := newArchived(t, seed)
			var healing []*member
			for range 6 {
				a.grow(70)
				healing = append(healing, a.open(newDisk(t)))
				must(shortCopy(a.author, healing[len(healing)-1].Group))(t)
			}
			packer := a.open(newDisk(t))
			a.prepare(packer, a.log.last().stamp)
			check(t, packer.work.Evict(packer.Floor()))
			a.shrink(packer)
			for _, m := range healing {
				check(t, m.Heal(t.Context(), func(request []byte, read func(io.Reader) error) error {
					if request[0] == wantsOldRows && !a.oneIn(3) {
						return linkTo(packer.Group).ask(request, read)
					}
					return linkTo(a.author).ask(request, read)
				}))
				a.catchUp(m)
				check(t, m.store.Checkpoint())
				a.checkRows(m.Group)
			}
			last := healing[len(healing)-1]
			_, packed := oldRows(t, last.Group)
			same(t, "some rows came packed", packed > 0, true)
			a.prepare(last, a.log.last().stamp)
			check(t, last.work.Evict(last.Floor()))
			a.shrink(last)
			a.checkRows(last.Group)
		})
	}
}

func TestAnArchivedIndexOutlastsAnOutageAndIsBuiltAgainIfItIsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := newArchived(t, 1)
		m, _ := a.evicted()
		a.checkReaders(t, m.Group)
		a.shrink(m)
		stubs, objects := indexFiles(m.Group), a.shelf.Under("indexes/")
		same(t, "some parts have left", len(objects) > 0, true)
		lookUp := func() (err error) {
			m.store.opts.Archive.Forget()
			for _, err = range m.Scanners(Range{UpTo: hlc.Max}, noStep) {
				continue
			}
			return err
		}
		a.shelf.Set(archivetest.Down)
		requireUnavailable(t, m.Group, lookUp())
		same(t, "the stubs", indexFiles(m.Group), stubs)
		a.shelf.Set(archivetest.Sound)
		time.Sleep(time.Minute)
		for name := range objects {
			a.shelf.Replace(name, nil)
		}
		a.shelf.Replace("markers/m", nil) // as if the folder were not mounted
		requireUnavailable(t, m.Group, lookUp())
		same(t, "the stubs", indexFiles(m.Group), stubs)
		a.shelf.Replace("markers/m", []byte("m"))
		check(t, lookUp())
		a.checkReaders(t, m.Group)
		same(t, "the parts that were built again leave too", must(m.work.Shrink(t.Context(), unpaced))(t), true)
		time.Sleep(time.Minute)
	})
}
