package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	file := must(fs.Open(path))(t)
	defer file.Close()
	return must(io.ReadAll(file))(t)
}

// harms are the ways in which a file goes bad. A flip also reaches those who have it open.
var harms = map[string]func(t *testing.T, d dice, fs vfs.FS, path string){
	"flip": func(t *testing.T, d dice, fs vfs.FS, path string) {
		if data := readFile(t, fs, path); len(data) > 0 {
			file, at := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))(t), d.IntN(len(data))
			must(file.WriteAt([]byte{data[at] ^ 1<<d.IntN(8)}, int64(at)))(t)
			check(t, file.Close())
		}
	},
	"shorten": func(t *testing.T, d dice, fs vfs.FS, path string) {
		data := readFile(t, fs, path)
		file := must(fs.Create(path, vfs.WriteCategoryUnspecified))(t)
		must(file.Write(data[:d.IntN(max(len(data), 1))]))(t)
		check(t, file.Close())
	},
	"remove": func(t *testing.T, _ dice, fs vfs.FS, path string) { check(t, fs.Remove(path)) },
}

func filesIn(t *testing.T, fs vfs.FS, dir string) []string {
	var paths []string
	for _, name := range must(fs.List(dir))(t) {
		if path := fs.PathJoin(dir, name); !must(fs.Stat(path))(t).IsDir() {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// checkRightOrDamaged requires each read to give the model's answer or ErrDamaged.
func checkRightOrDamaged(t *testing.T, g *Group, m model) {
	t.Helper()
	answered := func(err error) bool {
		if err != nil && (!errors.Is(err, ErrDamaged) || !g.Damaged()) {
			t.Fatalf("got %v with Damaged() = %v, want ErrDamaged and true", err, g.Damaged())
		}
		return err == nil
	}
	for _, c := range m.changes {
		if record, err := g.Record(c.Key, c.Version); answered(err) {
			same(t, "Record", record, Record{Version: c.Version, Actor: c.Actor, Value: c.value})
		}
		if got, err := g.Change(c.Version); answered(err) {
			same(t, "Change", got.Key, c.Key)
		}
	}
	for id, want := range m.rows {
		if row, err := g.Row(id.table, id.key); answered(err) {
			same(t, "Row", string(row), want)
		}
	}
	if changes, err := collectChanges(g.Changes(Range{UpTo: hlc.Max})); answered(err) {
		same(t, "the number of changes", len(changes), len(m.changes))
	}
	if changes, err := collectChanges(g.Changes(Range{UpTo: hlc.Max}, Term{ByActor, "a"})); answered(err) {
		want := slices.DeleteFunc(slices.Clone(m.changes), func(c modelChange) bool { return c.Actor != "a" })
		same(t, "the number of one actor's changes", len(changes), len(want))
	}
}

func TestABadSegmentIsNeverServedAndImportRepairsIt(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for _, when := range []string{"open", "closed"} {
			t.Run(name+" while "+when, func(t *testing.T) {
				t.Parallel()
				d, sound := newDice(7), newDisk(t)
				peer, log := d.lead(t, newDisk(t), 70)
				g := openStore(t, sound, tiny).Group(peer.id)
				log.applyTo(t, g, 50)
				check(t, g.store.Checkpoint())

				for _, path := range filesIn(t, sound, g.dir) {
					var calls atomic.Int32
					disk, opts := sound.CrashClone(vfs.CrashCloneCfg{}), tiny
					opts.OnDamage = func(id cluster.GroupID) { calls.Add(int32(id)) }
					if when == "closed" {
						harm(t, d, disk, path)
					}
					s := openStore(t, disk, opts)
					g := s.Group(peer.id)
					if when == "open" {
						harm(t, d, disk, path)
					} else if name != "flip" {
						same(t, "Damaged at Open", g.Damaged(), true)
					}
					checkRightOrDamaged(t, g, log.stateOf(g))
					log.catchUp(t, g)
					check(t, s.Checkpoint())
					checkRightOrDamaged(t, g, log.stateOf(g))
					if err := g.Scrub(noStep); !errors.Is(err, ErrDamaged) {
						t.Fatalf("%s: Scrub = %v, want ErrDamaged", path, err)
					}
					same(t, "OnDamage was called once, for the group", calls.Load(), int32(g.id))
					if err := g.Export(io.Discard, nil); !errors.Is(err, ErrDamaged) {
						t.Fatalf("%s: Export = %v, want ErrDamaged", path, err)
					}

					check(t, g.Import(exportFor(t, peer, g), 0))
					d.checkAll(t, g, log.last().after)
					check(t, s.Close())
				}
			})
		}
	}
}

func TestACopyLeavesOutWhatTheReceiverHolds(t *testing.T) {
	d := newDice(8)
	from, log := d.lead(t, newDisk(t), 200)
	to := openStore(t, newDisk(t), tiny).Group(from.id)
	whole := exportFor(t, from, to).Len()
	log.catchUp(t, to)
	var held int
	for _, segments := range to.manifest() {
		for _, segment := range segments {
			held += int(segment.Size)
		}
	}
	if rest := exportFor(t, from, to).Len(); held == 0 || rest > whole-held {
		t.Fatalf("the copy has %d of %d bytes, though the receiver holds %d", rest, whole, held)
	}
}

func TestBadRowsAreNeverServedAndWipeCuresThem(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, sound := newDice(9), newDisk(t)
			peer, log := d.lead(t, newDisk(t), 45)
			g := openStore(t, sound, tiny).Group(peer.id)
			for _, index := range []int{15, 30, 45} {
				log.applyTo(t, g, index)
				check(t, g.store.Checkpoint())
			}
			check(t, g.store.Close())

			found := 0
			for _, path := range slices.Repeat(filesIn(t, sound, sound.PathJoin(testDir, rowsDir)), orShort(40, 6)) {
				disk := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: d.Rand})
				harm(t, d, disk, path)
				s, err := Open(disk, testDir, testGroups, tiny)
				if err == nil {
					checkRightOrDamaged(t, s.Group(g.id), log.last().after)
					err = s.Group(g.id).Scrub(noStep)
					same(t, "RowsDamaged, if Scrub failed", err == nil || s.RowsDamaged(), true)
					check(t, s.Close())
				}
				if err == nil {
					continue // the harm fell on bytes that are not in use
				}
				if found++; !errors.Is(err, ErrDamaged) {
					t.Errorf("%s: got %v, want ErrDamaged", path, err)
				}
				check(t, Wipe(disk, testDir))
				s = openStore(t, disk, tiny)
				check(t, s.Group(g.id).Import(exportFor(t, peer, s.Group(g.id)), 0))
				d.checkAll(t, s.Group(g.id), log.last().after)
				check(t, s.Close())
			}
			same(t, "some harm was found", found > 0, true)
		})
	}
}

func TestABadPebbleOptionsFileIsHarmless(t *testing.T) {
	d, disk := newDice(13), newDisk(t)
	g, log := d.lead(t, disk, 10)
	check(t, g.store.Close())
	paths := filesIn(t, disk, disk.PathJoin(testDir, rowsDir))
	path := paths[slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, "OPTIONS") })]
	bad := bytes.Replace(readFile(t, disk, path), []byte("Bytewise"), []byte("Bytewisd"), 1)
	file := must(disk.Create(path, vfs.WriteCategoryUnspecified))(t)
	must(file.Write(bad))(t)
	check(t, file.Close())
	d.checkAll(t, openStore(t, disk, tiny).Group(g.id), log.last().after)
}

func TestChainShowsWhereReplicasDiverge(t *testing.T) {
	d := newDice(10)
	a, log := d.lead(t, newDisk(t), 60)
	b := openStore(t, newDisk(t), tiny).Group(a.id)
	fork := slices.Clone(log[:31])
	fork.catchUp(t, b)
	for w := b.NewWriter(); fork.last().stamp < log.last().stamp; fork.catchUp(t, b) {
		d.propose(t, w, &fork)
	}
	agree := func(upTo hlc.Timestamp) bool { return must(a.Chain(upTo))(t) == must(b.Chain(upTo))(t) }
	same(t, "the chains agree at the fork", agree(log[30].stamp), true)
	same(t, "the chains agree after the fork", agree(log.last().stamp), false)
	same(t, "the empty chain", must(a.Chain(0))(t), Hash{})
}

func TestScrubStopsAtStepsError(t *testing.T) {
	g, _ := newDice(11).lead(t, newDisk(t), 20)
	steps, stop := 0, errors.New("stop")
	check(t, g.Scrub(func() error { steps++; return nil }))
	for left := range steps {
		err := g.Scrub(func() error {
			if left--; left < 0 {
				return stop
			}
			return nil
		})
		same(t, "Scrub returned step's error", errors.Is(err, stop) && left == -1 && !g.Damaged(), true)
	}
}

func TestUnknownFormatVersionsAreRefused(t *testing.T) {
	disk := newDisk(t)
	g, _ := newDice(12).lead(t, disk, 5)
	future := []byte{byte(cluster.Supported.Newest) + 1, 0, 0}
	var stream bytes.Buffer
	check(t, (&chunkWriter{w: &stream}).write(future))
	errs := []error{g.Apply(6, 1, future), g.Export(io.Discard, future), g.Import(&stream, 0)}

	batch := must(g.store.db.NewBatch())(t)
	check(t, errors.Join(batch.Set(g.space(), stateKey, string(future)), batch.Finish(), batch.Commit(), batch.Close(), g.store.Close()))
	_, err := Open(disk, testDir, testGroups, tiny)
	for i, err := range append(errs, err) {
		// Damage would invite the caller to wipe a newer build's data.
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", future[0])) || errors.Is(err, ErrDamaged) {
			t.Errorf("case %d: got %v, want a refusal of format version %d", i, err, future[0])
		}
	}
}
