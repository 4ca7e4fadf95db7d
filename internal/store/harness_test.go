package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

const testDir = "node/data"

var testGroups = []cluster.GroupID{3, 7}

// tiny makes a few hundred changes span many blocks and segments, and overflow every cache and the memory.
var tiny = Options{CacheBytes: 16 << 10, MemoryBytes: 32 << 10, BlockBytes: 256, SegmentBytes: 4 << 10, OpenSegments: 3}

// orShort returns a size, or a smaller one under -short, which is how the race detector runs.
func orShort[T any](full, short T) T {
	if testing.Short() {
		return short
	}
	return full
}

func openStore(t testing.TB, fs vfs.FS, opts Options) *Store {
	t.Helper()
	s := must(Open(fs, testDir, testGroups, opts))(t)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

// newDisk returns a disk that can crash, on which the store's directory exists.
func newDisk(t testing.TB) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	check(t, fs.MkdirAll(testDir, 0o700))
	check(t, must(fs.OpenDir("/"))(t).Sync())
	return fs
}

// crash returns what a power loss leaves: all that was synced, and a random part of the rest.
func (d dice) crash(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.IntN(3), RNG: d.Rand})
}

// entry is a log entry, and the state after it.
type entry struct {
	data  []byte
	stamp hlc.Timestamp
	after model
}

// history is a group's log. The entry at index i is history[i], and history[0] is the empty start.
type history []entry

func newHistory() history { return history{{}} }

func (h history) last() entry { return h[len(h)-1] }

// propose adds an entry of a few fragments, and checks the Writer's view along the way.
func (d dice) propose(t testing.TB, w *Writer, h *history) {
	e := entry{stamp: h.last().stamp, after: h.last().after}
	for range d.IntN(4) {
		floor, m := hlc.Timestamp(d.Uint64N(uint64(e.stamp)+1000)), e.after.clone()
		w.Begin(floor)
		for range d.IntN(8) {
			d.write(t, w, &m)
		}
		d.checkPoints(t, w, m)
		if d.oneIn(6) {
			w.Discard()
			d.checkPoints(t, w, e.after)
			continue
		}
		fragment, stamp := w.Commit()
		same(t, "the stamp rises", stamp > e.stamp && stamp >= floor, true)
		e = entry{append(e.data, fragment...), stamp, m}
	}
	*h = append(*h, e)
}

// applyTo brings a group up to an index.
func (h history) applyTo(t testing.TB, g *Group, index int) {
	t.Helper()
	for i := g.Applied().Index + 1; i <= uint64(index); i++ {
		check(t, g.Apply(i, 1, h[i].data))
		same(t, "Applied", g.Applied(), Position{i, 1, h[i].stamp})
	}
}

func (h history) catchUp(t testing.TB, g *Group) { h.applyTo(t, g, len(h)-1) }

// stateOf returns what a group should hold.
func (h history) stateOf(g *Group) model { return h[g.Applied().Index].after }

// lead returns a checkpointed group that has applied a new random log.
func (d dice) lead(t testing.TB, fs vfs.FS, entries int) (*Group, history) {
	s, h := openStore(t, fs, tiny), newHistory()
	g := s.Group(testGroups[0])
	w := g.NewWriter()
	for range entries {
		d.propose(t, w, &h)
		h.catchUp(t, g)
	}
	check(t, s.Checkpoint())
	return g, h
}

func exportFor(t testing.TB, from, to *Group) *bytes.Buffer {
	t.Helper()
	var stream bytes.Buffer
	check(t, from.Export(&stream, to.Manifest()))
	return &stream
}
