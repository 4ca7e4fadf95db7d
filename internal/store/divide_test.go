package store

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/index"
	"github.com/harbor-mutual/recant/recantpb"
)

const testShards = 8

var toBoth = DivideByKey(func(Row) (string, bool) { return "", false })

// halves divides some shards between two new groups, and gives both every row of retries and rollbacks.
func halves(g *Group, first cluster.GroupID, shards cluster.Span) Division {
	middle, at := (shards.First+shards.Last)/2, g.Applied()
	return Division{
		Shards: testShards, Index: at.Index, Term: at.Term, Members: []byte("heir"),
		Heirs: cluster.Ranges{{Group: first, First: shards.First, Last: middle}, {Group: first + 1, First: middle + 1, Last: shards.Last}},
		Rows:  Dividers(map[*State]NewRowDivider{RetriesState: toBoth, RollbacksState: toBoth}),
	}
}

func (m model) within(r cluster.Range) model {
	m = m.clone()
	m.siblings = map[hlc.Timestamp]bool{}
	m.changes = slices.DeleteFunc(slices.Clone(m.changes), func(c modelChange) bool {
		m.siblings[c.Version] = !r.Span().Has(recantpb.ShardOf(c.Key, testShards))
		return m.siblings[c.Version]
	})
	return m
}

// checkHeir requires an heir to show only its own changes, and yet to have its parent's hash chain.
func (d dice) checkHeir(t *testing.T, heir *Group, m model, chain Hash) {
	t.Helper()
	same(t, "some changes are its own", len(m.changes) > 0, true)
	d.checkAll(t, heir, m)
	requireNoForgery(t, heir)
	same(t, "the chain", must(heir.Chain(hlc.Max))(t), chain)
	check(t, heir.Scrub(noStep))
	var counted, readers, wantReaders int
	for piece, err := range heir.Counts(Range{UpTo: heir.Applied().Stamp}, index.HoursByAll, noStep) {
		check(t, err)
		for _, c := range piece.Counts {
			counted += int(c.Changes)
		}
	}
	if len(must(heir.Ancestors())(t)) > 0 { // its counts are of its siblings' changes too
		counted -= len(m.siblings) - len(m.changes)
	}
	same(t, "the changes counted", counted, len(m.changes))
	var read []hlc.Timestamp
	for _, c := range m.changes {
		for _, ref := range c.Reads {
			read = append(read, ref.Version)
		}
		wantReaders += min(len(c.Reads), 1)
	}
	for _, err := range heir.ReadersOf(union(read, nil), Range{UpTo: heir.Applied().Stamp}, noStep) {
		check(t, err)
		readers++
	}
	same(t, "the readers", readers, wantReaders)
}

// linkingInTurn keeps links apart from the recording of crashes. Pebble 2.1's MemFS.Link takes a read lock twice, and
// would deadlock with one.
type linkingInTurn struct{ *crashRecorder }

func (c linkingInTurn) Link(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.disk.Link(from, to)
}

func TestACrashAtAnyWriteOfADivisionLeavesEachHeirWholeOrAbsent(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, format := range []cluster.Format{2, cluster.Supported.Newest} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { crashDivision(t, format) })
	}
}

func crashDivision(t *testing.T, format cluster.Format) {
	d, disk := newDice(1), newCrashRecorder(t)
	parent, log := d.lead(t, linkingInTurn{disk}, 40)
	check(t, parent.store.Close())
	parent = openStore(t, linkingInTurn{disk}, inFormat(format, tiny)).Group(parent.id)
	all := cluster.Span{Last: testShards - 1}
	check(t, parent.PrepareHeirs(t.Context(), halves(parent, 10, all)))
	for w := parent.NewWriter(); len(log) < 46; log.catchUp(t, parent) {
		d.propose(t, w, &log)
	}
	division, chain := halves(parent, 10, all), must(parent.Chain(hlc.Max))(t)
	check(t, parent.store.Checkpoint())
	crashes := disk.during(func() { check(t, parent.Divide(t.Context(), division)) })
	seen := map[int]bool{}
	for n, crashed := range crashes {
		s := openStore(t, crashed, tiny)
		heirs := len(s.Groups()) - len(testGroups)
		seen[heirs] = true
		if n == len(crashes)-1 {
			same(t, "the heirs that were durable", heirs, 2)
		}
		for _, name := range must(crashed.List(crashed.PathJoin(testDir, historyDir)))(t) {
			same(t, name+" is left", strings.HasSuffix(name, unbornSuffix), false)
		}
		if n%4 == 0 || heirs > 0 {
			check(t, s.Group(parent.id).Divide(t.Context(), division))
			check(t, s.Drop(s.Group(parent.id)))
			for _, r := range division.Heirs {
				d.checkHeir(t, s.Group(r.Group), log.last().after.within(r), chain)
			}
		}
		check(t, s.Close())
	}
	same(t, "there were crashes before and after", seen[0] && seen[2], true)
}

func TestHeirsOfHeirsShareTheArchiveAndAreCopiedAsTheyAre(t *testing.T) {
	t.Parallel()
	a := newArchived(t, 2)
	parent, _ := a.evicted()
	s, chain, marks := parent.store, must(parent.Chain(hlc.Max))(t), must(parent.ArchiveMarks())(t)
	first := halves(parent.Group, 10, cluster.Span{Last: testShards - 1})
	check(t, parent.Divide(t.Context(), first))
	second := halves(s.Group(10), 12, first.Heirs[0].Span())
	check(t, s.Group(10).Divide(t.Context(), second))
	check(t, s.Drop(parent.Group))
	check(t, s.Drop(s.Group(10)))
	other, archived := openStore(t, newDisk(t), a.options(a.shelf)), int64(0)
	for _, r := range append(second.Heirs, first.Heirs[1]) {
		heir, copied := s.Group(r.Group), must(other.Add(r.Group))(t)
		same(t, "the share that is remembered before the copy", must(copied.share())(t), share{})
		check(t, copied.Import(exportFor(t, heir, copied), 0))
		for _, g := range []*Group{heir, copied} {
			same(t, "some history is only in the archive", g.LocalFrom() > 0 && g.Floor() >= g.LocalFrom(), true)
			a.checkHeir(t, g, a.log.last().after.within(r), chain)
		}
		archived += must(heir.ArchiveMarks())(t).Bytes
	}
	same(t, "the archive's size, over all heirs", archived, marks.Bytes)
}

func TestAnHeirIsMostlyInheritedUntilItHasAsMuchOfItsOwn(t *testing.T) {
	t.Parallel()
	s := openStore(t, newDisk(t), catalogued())
	grow := func(g *Group, entries int) {
		for w := g.NewWriter(); entries > 0; entries-- {
			w.Begin(1)
			check(t, w.Append(&change.Change{Key: "k", Op: change.Put, Actor: "ann"}, Content{Value: fmt.Appendf(nil, "%q", rand.Text()+rand.Text())}))
			fragment, _ := w.Commit()
			check(t, g.Load(fragment))
		}
	}
	parent := s.Group(testGroups[0])
	grow(parent, 1000)
	division := halves(parent, 10, cluster.Span{Last: testShards - 1})
	check(t, parent.Divide(t.Context(), division))
	heir := s.Group(division.Heirs.Holding(recantpb.ShardOf("k", testShards)).Group)
	for _, want := range []bool{true, true, false} {
		same(t, "it is mostly inherited", heir.MostlyInherited(), want)
		grow(heir, 650)
		check(t, s.Checkpoint())
	}
}

func TestAGroupThatIsDroppedLeavesNothingOfItsPreparedHeirs(t *testing.T) {
	t.Parallel()
	disk := newDisk(t)
	parent, _ := newDice(3).lead(t, disk, 20)
	check(t, parent.PrepareHeirs(t.Context(), halves(parent, 10, cluster.Span{Last: testShards - 1})))
	lastRow := func() string { return must(parent.store.db.LastKey(10, "", afterTableRows))(t) }
	same(t, "an heir has rows", lastRow() != "", true)
	check(t, parent.store.Drop(parent))
	same(t, "its last row", lastRow(), "")
	same(t, "the folders", must(disk.List(disk.PathJoin(testDir, historyDir)))(t), []string{"7"})
}

// BenchmarkDivide times what callers wait for, in a group of a million keys that has had 10,000 changes since its heirs were prepared.
func BenchmarkDivide(b *testing.B) {
	for _, prepared := range []bool{false, true} {
		b.Run(fmt.Sprint("prepared=", prepared), func(b *testing.B) {
			s := must(Open(vfs.Default, b.TempDir(), testGroups, Options{Unpaced: true}))(b)
			defer s.Close()
			g := s.Group(testGroups[0])
			w, written := g.NewWriter(), 0
			write := func(changes int) {
				for range changes / 1000 {
					w.Begin(1)
					for range 1000 {
						written++
						c := &change.Change{Key: fmt.Sprint("policy/", written%1_000_000), Op: change.Put, Actor: fmt.Sprint("staff/", written*7919%40_000)}
						check(b, w.Append(c, Content{Value: []byte(`{"premium":1200}`)}))
					}
					fragment, _ := w.Commit()
					check(b, g.Load(fragment))
				}
			}
			write(4_000_000)
			for first := cluster.GroupID(10); b.Loop(); first += 2 {
				b.StopTimer()
				d := halves(g, first, cluster.Span{Last: testShards - 1})
				if check(b, s.Checkpoint()); prepared {
					check(b, g.PrepareHeirs(b.Context(), d))
				}
				write(10_000)
				b.StartTimer()
				check(b, g.Divide(b.Context(), d))
			}
		})
	}
}
