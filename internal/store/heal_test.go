package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func shortCopy(from, to *Group) (size int, _ error) {
	var stream bytes.Buffer
	if err := from.Export(&stream, to.ShortManifest()); err != nil {
		return 0, err
	}
	return stream.Len(), to.Import(&stream, 0)
}

// link is a way to a peer that breaks once it has carried some bytes.
type link struct {
	to            *Group
	left, carried int
	// refuses has the kinds of request that fail.
	refuses string
}

func linkTo(g *Group) *link { return &link{to: g, left: math.MaxInt} }

func (l *link) ask(request []byte, read func(io.Reader) error) error {
	if strings.IndexByte(l.refuses, request[0]) >= 0 {
		return io.ErrClosedPipe
	}
	var reply bytes.Buffer
	err := l.to.Supply(&reply, request)
	reply.Truncate(min(reply.Len(), l.left))
	l.left, l.carried = l.left-reply.Len(), l.carried+reply.Len()
	return errors.Join(read(&reply), err)
}

// checkRightOrMissing returns how many reads were refused.
func checkRightOrMissing(t *testing.T, g *Group, m model) (refused int) {
	t.Helper()
	answered := func(err error) bool {
		if err != nil && (!errors.Is(err, ErrMissing) || g.Whole()) {
			t.Fatalf("got %v with Whole() = %v", err, g.Whole())
		}
		if err != nil {
			refused++
		}
		return err == nil
	}
	for i, c := range m.changes {
		if record, err := g.Record(c.Key, c.Version); answered(err) {
			same(t, "Record", record, Record{Version: c.Version, Actor: c.Actor, Value: c.value})
		}
		if i%8 != 0 {
			continue
		}
		span, later := Range{c.Version - 1, hlc.Max}, m.changes[i:]
		if changes, err := collectChanges(g.Changes(span)); answered(err) {
			same(t, "the number of changes", len(changes), len(later))
		}
		if changes, err := collectChanges(g.Changes(span, Term{ByActor, "a"})); answered(err) {
			same(t, "the number of one actor's changes", len(changes), len(slices.DeleteFunc(slices.Clone(later), func(c modelChange) bool { return c.Actor != "a" })))
		}
		_, err := g.Chain(c.Version)
		answered(err)
	}
	_, err := g.Chain(g.Applied().Stamp)
	check(t, errors.Join(err, g.Scrub(noStep)))
	same(t, "Damaged", g.Damaged(), false)
	return refused
}

// aged returns a group in which a few records of some size each have many versions.
func aged(t testing.TB, versions int) (*Group, history) {
	g, h := openStore(t, newDisk(t), catalogued()).Group(testGroups[0]), newHistory()
	for range versions {
		h.editAll(t, g)
	}
	return g, h
}

const agedKeys = 20

func (h *history) editAll(t testing.TB, g *Group) {
	w, m := g.NewWriter(), h.last().after.clone()
	w.Begin(1)
	for i := range agedKeys {
		c := change.Change{Key: fmt.Sprint("policy/", i), Op: change.Put, Actor: string(rune('a' + i%3))}
		value := fmt.Appendf(nil, `{"premium":%d,"terms":%q}`, 1000+len(*h), strings.Repeat(c.Key, 70))
		check(t, w.Append(&c, Content{Value: value}))
		m.changes = append(m.changes, modelChange{c, value})
	}
	fragment, stamp := w.Commit()
	*h = append(*h, entry{fragment, stamp, m})
	h.catchUp(t, g)
}

func TestAShortCopyDoesNotGrowWithHistory(t *testing.T) {
	var sizes [2]int
	for i, versions := range []int{10, 100} {
		peer, _ := aged(t, versions)
		g := openStore(t, newDisk(t), catalogued()).Group(peer.id)
		sizes[i] = must(shortCopy(peer, g))(t)
		same(t, "Whole", g.Whole(), false)
	}
	if sizes[1] > sizes[0]*13/10 {
		t.Errorf("the copies have %v bytes", sizes)
	}
}

func TestAHealingReplicaWithItsLiveStateReadsAndWritesEveryRecord(t *testing.T) {
	t.Parallel()
	peer, h := aged(t, 100)
	d, disk := newDice(1), newDisk(t)
	g := openStore(t, disk, catalogued()).Group(peer.id)
	must(shortCopy(peer, g))(t)
	onlyKits := linkTo(peer)
	onlyKits.refuses = "sr"
	same(t, "healing fails", g.Heal(t.Context(), onlyKits.ask) != nil, true)
	check(t, g.store.Checkpoint())
	g = openStore(t, d.crash(disk), catalogued()).Group(g.id)
	for range 20 {
		for i := range agedKeys {
			key := fmt.Sprint("policy/", i)
			same(t, "the newest record", must(g.Record(key, hlc.Max))(t), h.last().after.record(key, hlc.Max))
		}
		h.editAll(t, g)
	}
	same(t, "some old reads are refused", checkRightOrMissing(t, g, h.last().after) > 0, true)
	check(t, g.Heal(t.Context(), linkTo(peer).ask)) // which has not seen those edits
	same(t, "Whole", g.Whole(), true)
	same(t, "Floor", g.Floor(), 0)
	d.checkAll(t, g, h.last().after)
}

// crampedDisk has room for writes, and not for kits.
type crampedDisk struct{ vfs.FS }

func (crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 15 << 20, UsedBytes: 85 << 20, TotalBytes: 100 << 20}, nil
}

func TestHealingOnACrampedDiskFetchesNoLiveState(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	peer, h := aged(t, 100)
	s := must(Open(crampedDisk{vfs.Default}, t.TempDir(), nil, catalogued()))(t)
	t.Cleanup(func() { check(t, s.Close()) })
	g := must(s.Add(peer.id))(t)
	must(shortCopy(peer, g))(t)
	onlyKits := linkTo(peer)
	onlyKits.refuses = "sr"
	same(t, "healing fails", g.Heal(t.Context(), onlyKits.ask) != nil, true)
	same(t, "the floor of the kits", g.healingFloor(), 0)
	check(t, g.Heal(t.Context(), linkTo(peer).ask))
	same(t, "refused reads", checkRightOrMissing(t, g, h.last().after), 0)
}

func TestHealingGoesOnFromWhereItBrokeOff(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	peer, h := aged(t, 100)
	heal := func(bytesAtOnce int) (carried int) {
		d, disk := newDice(1), newDisk(t)
		g := openStore(t, disk, catalogued()).Group(peer.id)
		must(shortCopy(peer, g))(t)
		for attempts := 0; !g.Whole(); attempts++ {
			l := &link{to: peer, left: bytesAtOnce}
			if err := g.Heal(t.Context(), l.ask); attempts > 50 {
				t.Fatal(err)
			}
			check(t, g.store.Checkpoint())
			carried, disk = carried+l.carried, d.crash(disk)
			g = openStore(t, disk, catalogued()).Group(g.id)
		}
		d.checkAll(t, g, h.last().after)
		return carried
	}
	once := heal(math.MaxInt)
	if broken := heal(once / 8); broken > once*13/10 {
		t.Errorf("healing took %d bytes at one go, and %d in pieces", once, broken)
	}
}

func TestAPowerLossAtAnyWriteOfHealingLosesNothing(t *testing.T) {
	t.Parallel()
	peer, h := aged(t, 6)
	disk := newCrashRecorder(t)
	g := openStore(t, disk, catalogued()).Group(peer.id)
	must(shortCopy(peer, g))(t)
	images := disk.during(func() { check(t, g.Heal(t.Context(), linkTo(peer).ask)) })
	same(t, "there were many writes", len(images) > orShort(50, 10), true)
	same(t, "after it, Whole", openStore(t, disk.disk.CrashClone(vfs.CrashCloneCfg{}), catalogued()).Group(g.id).Whole(), true)
	for _, image := range images {
		after := openStore(t, image, catalogued()).Group(g.id)
		after.store.tidy()
		checkRightOrMissing(t, after, h.last().after)
		check(t, after.Heal(t.Context(), linkTo(peer).ask))
		same(t, "reads that are refused", checkRightOrMissing(t, after, h.last().after), 0)
		same(t, "the files", len(filesOf(t, after, "data-0")), len(filesOf(t, peer, "data-0")))
		check(t, after.store.Close())
	}
}

func TestACopyFromAHealingReplicaTakesNoHistoryAway(t *testing.T) {
	whole, h := aged(t, 20)
	open := func() *Group { return openStore(t, newDisk(t), catalogued()).Group(whole.id) }
	behind, halfHealed, healing := open(), open(), open()
	h.applyTo(t, behind, 10)
	must(shortCopy(whole, halfHealed))(t)
	_ = halfHealed.Heal(t.Context(), (&link{to: whole, left: 8000, refuses: "r"}).ask) // it breaks off
	must(shortCopy(whole, healing))(t)
	for _, g := range []*Group{behind, halfHealed} {
		noSequel := copyRequest{held: g.manifest(), short: g.spares()}
		if err := healing.Export(io.Discard, noSequel.encode()); !errors.Is(err, ErrMissing) {
			t.Errorf("the source gave %v", err)
		}
		before := g.MissingBytes()
		_, err := shortCopy(healing, g)
		same(t, "a sequel is refused, for want of segments", errors.Is(err, ErrMissing), g == behind)
		same(t, "an empty sequel is given", err == nil, g == halfHealed)
		same(t, "MissingBytes", g.MissingBytes(), before)
		var forAnother bytes.Buffer
		check(t, healing.Export(&forAnother, open().ShortManifest()))
		same(t, "the receiver refuses it too", g.Import(&forAnother, 0) != nil, true)
	}
	must(shortCopy(whole, behind))(t)
	same(t, "one that was whole stays so", behind.Whole(), true)
	same(t, "two that heal do not make each other whole", healing.Heal(t.Context(), linkTo(halfHealed).ask) != nil, true)
	checkRightOrMissing(t, healing, h.last().after)
}

func TestNoRowsAreTakenFromAnotherHistory(t *testing.T) {
	peer, _ := aged(t, 10)
	other, _ := newDice(1).lead(t, newDisk(t), 200)
	g := openStore(t, newDisk(t), catalogued()).Group(peer.id)
	must(shortCopy(peer, g))(t)
	before := g.MissingBytes()
	for range 2 * kitAttempts {
		same(t, "healing fails", g.Heal(t.Context(), linkTo(other).ask) != nil, true)
	}
	same(t, "MissingBytes", g.MissingBytes(), before)
	_ = g.Heal(t.Context(), (&link{to: peer, left: math.MaxInt, refuses: "r"}).ask) // only the rows are left
	same(t, "healing fails", g.Heal(t.Context(), linkTo(other).ask) != nil, true)
	same(t, "Whole", g.Whole(), false)
}

func TestASegmentThatPeersHaveEvictedMeanwhileComesFromTheArchive(t *testing.T) {
	a := newArchived(t, 1)
	a.grow(120)
	peer, m, floor := a.open(newDisk(t)), a.open(newDisk(t)), a.log.last().stamp
	a.prepare(peer, floor)
	must(shortCopy(peer.Group, m.Group))(t)
	check(t, peer.work.Evict(floor))
	check(t, m.Heal(t.Context(), linkTo(peer.Group).ask))
	a.shelf.Set(archivetest.Down)
	a.checkAll(t, m.Group, a.log.last().after)
}

// Three replicas lose their disks, crash, fall behind, heal in pieces from each other and evict, in any order.
// The only rule is that a disk is lost only while another replica is whole.
func TestHealingThroughCrashesCopiesAndEvictionsMatchesTheModel(t *testing.T) {
	slow.Test(t)
	for seed := range orShort[uint64](6, 1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runHealing(newArchived(t, seed), seed%2 == 0) })
		})
	}
}

func runHealing(a *archived, evicts bool) {
	t, members := a.t, []*member{a.open(newDisk(a.t)), a.open(newDisk(a.t)), a.open(newDisk(a.t))}
	a.grow(30)
	for _, m := range members {
		a.catchUp(m)
	}
	refused := 0
	for range orShort(250, 120) {
		i := a.IntN(3)
		m, other := members[i], members[(i+1+a.IntN(2))%3]
		switch roll := a.IntN(100); {
		case roll < 20:
			a.grow(2)
		case roll < 35:
			a.catchUp(m)
		case roll < 45:
			if a.catchUp(other); other.Whole() {
				check(t, errors.Join(other.store.Checkpoint(), m.store.Close()))
				members[i] = a.open(newDisk(t))
				source := members[(i+1+a.IntN(2))%3]
				a.catchUp(source)
				must(shortCopy(source.Group, members[i].Group))(t)
			}
		case roll < 52:
			a.catchUp(other)
			if _, err := shortCopy(other.Group, m.Group); other.Whole() || !errors.Is(err, ErrMissing) {
				check(t, err)
			}
		case roll < 70:
			l := &link{to: other.Group, left: a.IntN(1 << (10 + a.IntN(8)))}
			same(t, "Heal succeeds just when it ends whole", m.Heal(t.Context(), l.ask) == nil, m.Whole())
		case roll < 78:
			disk, whole := a.crash(m.fs), m.Whole()
			check(t, m.store.Close())
			members[i] = a.open(disk)
			a.catchUp(members[i])
			same(t, "after a crash, Whole", members[i].Whole(), whole)
		case roll < 82 && evicts && m.Whole():
			a.prepare(m, a.log.last().stamp)
			check(t, m.work.Evict(m.Floor()))
		default:
			refused += checkRightOrMissing(t, m.Group, a.log.stateOf(m.Group))
		}
	}
	same(t, "some reads were refused", refused > 0, true)
	whole := members[slices.IndexFunc(members, func(m *member) bool { return m.Whole() })]
	a.catchUp(whole)
	for _, m := range members {
		a.catchUp(m)
		check(t, m.Heal(t.Context(), linkTo(whole.Group).ask))
		a.checkAll(t, m.Group, a.log.last().after)
	}
	time.Sleep(time.Minute)
}

func FuzzSupply(f *testing.F) {
	g, h := aged(f, 5)
	at := g.appliedPlace()
	f.Add(kitsRequest(at, []hlc.Timestamp{h.last().after.changes[3].Version, at.Stamp}))
	f.Add(segmentsRequest(dataColumn, 3, 4))
	f.Add(oldRowsRequest(at, "i"))
	f.Fuzz(func(t *testing.T, request []byte) {
		_ = g.Supply(io.Discard, request) // any error will do
		same(t, "Damaged", g.Damaged(), false)
	})
}
