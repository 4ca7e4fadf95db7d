package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/index"
	"github.com/harbor-mutual/recant/recantpb"
)

func versionsOf(t testing.TB, changes iter.Seq2[*change.Change, error], keep func(*change.Change) bool) (versions []hlc.Timestamp) {
	t.Helper()
	for c, err := range changes {
		if err != nil {
			t.Fatal(err)
		}
		if keep == nil || keep(c) {
			versions = append(versions, c.Version)
		}
	}
	return versions
}

// checkReaders compares ReadersOf and Scanners with a scan, for sparse and dense versions.
func (d dice) checkReaders(t testing.TB, g *Group) {
	t.Helper()
	var read []hlc.Timestamp
	versionsOf(t, g.Changes(Range{UpTo: hlc.Max}), func(c *change.Change) bool {
		for _, r := range c.Reads {
			read = append(read, r.Version)
		}
		return false
	})
	slices.Sort(read)
	read = slices.Compact(read)
	for _, oneIn := range []int{1, 3, 40} {
		var wanted []hlc.Timestamp
		for _, version := range read {
			if d.oneIn(oneIn) {
				wanted = append(wanted, version+hlc.Timestamp(d.IntN(4)/3))
			}
		}
		slices.Sort(wanted)
		isWanted := map[hlc.Timestamp]bool{}
		for _, version := range wanted {
			isWanted[version] = true
		}
		span, last := Range{UpTo: hlc.Max}, uint64(g.Applied().Stamp)+1
		if d.oneIn(2) {
			span = Range{hlc.Timestamp(d.Uint64N(last)), hlc.Timestamp(d.Uint64N(2 * last))}
		}
		same(t, "readers", versionsOf(t, g.ReadersOf(wanted, span, noStep), nil), versionsOf(t, g.Changes(span), func(c *change.Change) bool {
			return slices.ContainsFunc(c.Reads, func(r change.Ref) bool { return isWanted[r.Version] })
		}))
		same(t, "scanners", versionsOf(t, g.Scanners(span, noStep), nil), versionsOf(t, g.Changes(span), func(c *change.Change) bool { return len(c.Scans) > 0 }))
	}
}

func TestReadersAreThoseThatAScanFinds(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(10) {
		d := newDice(seed)
		g, _ := d.lead(t, newDisk(t), 200)
		d.checkReaders(t, g)
		maintain(t, g)
		d.checkReaders(t, g)
		d.checkCounts(t, g)
	}
}

// checkCounts compares Counts with a scan.
func (d dice) checkCounts(t testing.TB, g *Group) {
	t.Helper()
	last := uint64(g.Applied().Stamp) + 1
	for _, span := range []Range{{UpTo: hlc.Max}, {hlc.Timestamp(d.Uint64N(last)), hlc.Timestamp(d.Uint64N(2 * last))}} {
		detail := index.Detail(d.IntN(2))
		got, want, reached := totals{}, totals{}, span.After
		for c, err := range g.Changes(span) {
			if err != nil {
				t.Fatal(err)
			}
			one := []index.Count{{
				Labels:  index.Labels{Actor: c.Actor, Via: c.Via, Run: c.Run, Rollback: c.Rollback, System: recantpb.IsSystemKey(c.Key)},
				Changes: 1, First: c.Version, Last: c.Version,
			}}
			want.add(index.Counted{Counts: one, Hours: one}, detail)
		}
		for piece, err := range g.Counts(span, detail, noStep) {
			check(t, err)
			if slices.ContainsFunc(piece.Counts, func(c index.Count) bool { return c.First <= reached || c.Last > piece.UpTo }) {
				t.Fatalf("a count lies outside its piece, (%v, %v]", reached, piece.UpTo)
			}
			got.add(piece, detail)
			reached = piece.UpTo
		}
		same(t, "counts", got, want)
	}
}

// totals has the changes, first version and last version for each set of labels, and for those in each hour.
type totals map[string][3]uint64

func (m totals) add(piece index.Counted, detail index.Detail) {
	add := func(hour string, c index.Count) {
		name := strings.Join([]string{hour, c.Actor, c.Via, c.Run, c.Rollback, strconv.FormatBool(c.System)}, "/")
		m[name] = [3]uint64{m[name][0] + c.Changes, min(cmp.Or(m[name][1], uint64(c.First)), uint64(c.First)), max(m[name][2], uint64(c.Last))}
	}
	for _, c := range piece.Counts {
		add("", c)
	}
	for _, c := range piece.Hours {
		if detail == index.HoursByVia {
			c.Labels = index.Labels{Via: c.Via, System: c.System}
		}
		add(c.Last.Time().Format("2006-01-02T15"), c)
	}
}

func maintain(t testing.TB, g *Group) {
	t.Helper()
	for must(g.MaintainIndex(noStep))(t) {
	}
}

func indexFiles(g *Group) (paths []string) {
	names, _ := g.store.fs.List(g.indexDir()) // there may be no folder yet
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, g.store.fs.PathJoin(g.indexDir(), name))
	}
	return paths
}

// runsOfJobs has full parts of 32 blocks, in which most changes share their labels.
var runsOfJobs = Options{CacheBytes: 1 << 20, BlockBytes: 128, SegmentBytes: 64 << 10}

// writeJobs applies that many batches, over some hours. Their changes read old versions, and a few scan.
func (d dice) writeJobs(t testing.TB, g *Group, batches int) {
	w := g.NewWriter()
	for range batches {
		now := g.Applied().Stamp + 1000
		w.Begin(now + hlc.Timestamp(d.Int64N(int64(time.Minute))))
		c := change.Change{Op: change.Put, Actor: fmt.Sprint("job", d.IntN(3)), Run: d.name(), Via: d.name()}
		for range d.IntN(30) {
			c.Key, c.Reads, c.Scans = d.key(), nil, nil
			if d.oneIn(50) {
				c.Key = recantpb.SystemPrefix + c.Key
			}
			for d.oneIn(2) {
				c.Reads = append(c.Reads, change.Ref{Key: "r", Version: hlc.Timestamp(d.Uint64N([]uint64{3, uint64(now)}[d.IntN(2)]))})
			}
			if d.oneIn(100) {
				c.Scans = []change.Scan{{Prefix: "k", AsOf: now}}
			}
			check(t, w.Append(&c, Content{Value: []byte("1")}))
		}
		flush(t, w)
	}
}

// The index goes through merges, crashes, and files that are lost, cut short or changed.
func TestIndexGivesTheSameAnswersWhateverBecomesOfItsFiles(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range orShort[uint64](4, 1) {
		d, fs := newDice(seed), newDisk(t)
		s := openStore(t, fs, runsOfJobs)
		for range 120 {
			g := s.Group(testGroups[0])
			files := indexFiles(g)
			switch roll := d.IntN(20); {
			case roll < 7:
				d.writeJobs(t, g, d.IntN(20))
			case roll < 9:
				check(t, s.Checkpoint())
			case roll < 12:
				maintain(t, g)
			case roll < 13:
				fs = d.crash(fs)
				check(t, s.Close())
				s = openStore(t, fs, runsOfJobs)
			case roll < 16 && len(files) > 0:
				d.spoil(t, fs, files[d.IntN(len(files))])
			default:
				d.checkReaders(t, g)
				d.checkCounts(t, g)
				check(t, g.index.Check(func(r index.Range) error { return fmt.Errorf("the index of %v is forged", r) }, noStep))
			}
			same(t, "the group is damaged", g.Damaged(), false)
		}
	}
}

func (d dice) spoil(t testing.TB, fs vfs.FS, path string) {
	file := must(fs.Open(path))(t)
	data := must(io.ReadAll(file))(t)
	check(t, errors.Join(file.Close(), fs.Remove(path)))
	switch roll := d.IntN(4); {
	case roll == 0 || len(data) == 0:
		return
	case roll == 1:
		data = data[:d.IntN(len(data))]
	default:
		data[d.IntN(len(data))] ^= 1 << d.IntN(8)
	}
	check(t, durable.Write(fs, path, data))
}

// countedReads counts the reads of change records.
func countedReads(fs vfs.FS, reads *atomic.Int64) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "meta-") {
			reads.Add(1)
		}
		return nil
	}))
}

func TestIndexSparesTheHistory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var reads atomic.Int64
	d, fs := newDice(1), countedReads(newDisk(t), &reads)
	s := openStore(t, fs, runsOfJobs)
	g := s.Group(testGroups[0])
	d.writeJobs(t, g, 3000)
	check(t, s.Checkpoint())
	var rare change.Ref
	for c, err := range g.Changes(Range{UpTo: g.Applied().Stamp / 10}) {
		if check(t, err); len(c.Reads) > 0 && c.Reads[0].Version > 3 {
			rare = c.Reads[0]
		}
	}
	maintain(t, g)
	if files := indexFiles(g); len(files) > 12 {
		t.Errorf("about 200 parts were merged into %d", len(files))
	}
	check(t, s.Close())
	g = openStore(t, fs, runsOfJobs).Group(testGroups[0])
	all := Range{UpTo: hlc.Max}
	for what, ask := range map[string]func(){
		"the readers of one version": func() {
			same(t, "readers", len(versionsOf(t, g.ReadersOf([]hlc.Timestamp{rare.Version}, all, noStep), nil)), 1)
		},
		"the counts": func() { must(collect(g.Counts(all, index.HoursByVia, noStep)))(t) },
	} {
		reads.Store(0)
		if ask(); reads.Load() > 100 {
			t.Errorf("%s took %d reads of about 6,000 blocks", what, reads.Load())
		}
	}
	if pieces := must(collect(g.Counts(all, index.HoursByVia, noStep)))(t); pieces[0].UpTo < g.Applied().Stamp/5 {
		t.Errorf("the first 64 of about 200 parts were not counted at once, but up to %v of %v", pieces[0].UpTo, g.Applied().Stamp)
	}
	d.writeJobs(t, g, 1500) // enough to merge parts that have totals
	check(t, g.store.Checkpoint())
	maintain(t, g)
	for range 3 {
		d.checkCounts(t, g)
	}
}

// A copy can bring another history, whose versions and blocks lie where the old ones did.
func TestIndexOfAReplacedHistoryIsDropped(t *testing.T) {
	for _, crash := range []bool{false, true} {
		d, fs := newDice(1), newDisk(t)
		to, from := openStore(t, fs, runsOfJobs).Group(testGroups[0]), openStore(t, newDisk(t), runsOfJobs).Group(testGroups[0])
		newDice(2).writeJobs(t, to, 50)
		newDice(2).writeJobs(t, from, 50)
		newDice(3).writeJobs(t, to, 50)
		newDice(4).writeJobs(t, from, 100)
		maintain(t, to)
		first := indexFiles(to)[0]
		d.checkReaders(t, to)
		check(t, to.Import(exportFor(t, from, to), 0))
		if crash {
			to = openStore(t, d.crash(fs), runsOfJobs).Group(testGroups[0])
		}
		d.checkReaders(t, to)
		d.checkCounts(t, to)
		same(t, "the index of the shared history is kept", crash || slices.Contains(indexFiles(to), first), true)
	}
}

func TestLookUpsNeedNoRoomOnTheDisk(t *testing.T) {
	d, full := newDice(1), errors.New("no space left")
	g := openStore(t, errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".draft") {
			return full
		}
		return nil
	})), runsOfJobs).Group(testGroups[0])
	d.writeJobs(t, g, 100)
	_, err := g.MaintainIndex(noStep)
	same(t, "the disk's error is reported", errors.Is(err, full), true)
	d.checkReaders(t, g)
	same(t, "files left", indexFiles(g), nil)
	check(t, g.store.Checkpoint())
}

func TestLookUpsBesideWritesAndMerges(t *testing.T) {
	t.Parallel()
	g := openStore(t, newDisk(t), runsOfJobs).Group(testGroups[0])
	var others sync.WaitGroup
	var done atomic.Bool
	for seed := range uint64(3) {
		others.Go(func() {
			for d := newDice(seed); !done.Load(); {
				if seed == 0 {
					maintain(t, g)
					continue
				}
				span, hot := Range{hlc.Timestamp(d.Uint64N(uint64(g.Applied().Stamp) + 1)), g.Applied().Stamp}, []hlc.Timestamp{1}
				same(t, "readers", versionsOf(t, g.ReadersOf(hot, span, noStep), nil), versionsOf(t, g.Changes(span), func(c *change.Change) bool {
					return slices.Contains(c.Reads, change.Ref{Key: "r", Version: 1})
				}))
			}
		})
	}
	for d, n := newDice(9), 0; n < 60; n++ {
		d.writeJobs(t, g, 10)
		check(t, g.store.Checkpoint())
	}
	done.Store(true)
	others.Wait()
}

func TestWhileOneLookUpBuildsAPartTheOthersBuildNone(t *testing.T) {
	d := newDice(1)
	g, _ := d.lead(t, newDisk(t), 60)
	files := func() int {
		names, _ := g.store.fs.List(g.indexDir()) // the first part makes the folder
		return len(names)
	}
	others := sync.OnceFunc(func() {
		d.checkReaders(t, g)
		d.checkCounts(t, g)
		same(t, "the parts that the others built", files(), 0)
	})
	versionsOf(t, g.Scanners(Range{UpTo: hlc.Max}, func() error { others(); return nil }), nil)
	same(t, "the first has built some", files() > 0, true)
}
