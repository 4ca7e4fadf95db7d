package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// Writer is the leader's view of a group: the applied state, and over it the Writer's own
// fragments that are not applied yet. It is right only while those fragments, in order, are all
// that the group goes on to apply, so each term needs a new one. One goroutine uses it at a time.
type Writer struct {
	group  *Group
	reader reader
	id     writerID
	seeds  headSeeds // the group's, as of Begin

	// committed is the last fragment's stamp. In the open fragment, taken is the last stamp given
	// out, or zero, and next is the lowest that may be.
	committed, taken, next hlc.Timestamp

	// The overlay. It may repeat what has been applied since Begin.
	pending []*fragment // committed, oldest first
	open    fragment
	heads   map[keyHash]hlc.Timestamp
	rows    map[rowID]pendingRow // of pending
	newRows map[rowID][]byte     // of open

	// locks has those of open too, and undoLocks takes these back. lags are the rows of Commits that open will write.
	locks     *locks.Keeper
	undoLocks []func()
	lags      []lags

	// work is the bytes of history and values that have been read since Begin.
	work int
	// fetched has its own lock, as it is filled from outside the transactions.
	fetched fetchedRecords

	// Gatekeeper is package gate's memory for the term.
	Gatekeeper any

	appender
	packer     fragmentPacker
	compressor fragmentCompressor
	indexer    fieldIndexer
}

// fragment is an encoded fragment, and what is needed to read it and to forget it.
type fragment struct {
	stamp   hlc.Timestamp
	bytes   []byte
	changes []pendingChange
	rows    []rowID
	spare   *[]byte // from spareBytes, or nil if bytes is never reused
}

// spareBytes have held the plain form of a fragment that went to the log packed.
var spareBytes = sync.Pool{New: func() any { return new(make([]byte, fragmentHeaderBytes, 32<<10)) }}

const maxSpareBytes = 128 << 10

type pendingChange struct {
	key           keyHash
	version, prev hlc.Timestamp
	offset        int // of its step
}

type rowID struct {
	table Table
	key   string
}

type pendingRow struct {
	value []byte
	stamp hlc.Timestamp
}

// NewWriter returns a Writer with no fragments of its own.
func (g *Group) NewWriter() *Writer {
	w := &Writer{
		group: g, locks: g.newKeeper(), open: fragment{bytes: make([]byte, fragmentHeaderBytes)},
		seeds: g.seeds(), heads: map[keyHash]hlc.Timestamp{}, rows: map[rowID]pendingRow{}, newRows: map[rowID][]byte{},
	}
	w.reader.source = w
	w.renew()
	g.headMisses.Store(0)
	return w
}

// renew disowns the values that the Writer has cached so far.
func (w *Writer) renew() {
	g := w.group
	g.mu.Lock()
	defer g.mu.Unlock()
	previous := w.id
	if w.id = writerID(g.store.writers.Add(1)); previous == 0 || g.trusted == previous {
		g.trusted = w.id
	}
}

// Begin starts a fragment. Its stamps are at or above floor, and above all earlier ones.
func (w *Writer) Begin(floor hlc.Timestamp) {
	w.Discard()
	applied := w.group.Applied().Stamp
	w.prune(applied)
	if seeds := w.group.seeds(); seeds != w.seeds {
		w.rehash(seeds)
	}
	w.work = 0
	w.next = max(floor, w.committed+1, applied+1)
}

// prune forgets the fragments that the group has applied.
func (w *Writer) prune(applied hlc.Timestamp) {
	for len(w.pending) > 0 && w.pending[0].stamp <= applied {
		f := w.pending[0]
		for _, c := range f.changes {
			if w.heads[c.key] == c.version {
				delete(w.heads, c.key)
			}
		}
		for _, id := range f.rows {
			if w.rows[id].stamp == f.stamp {
				delete(w.rows, id)
			}
		}
		w.pending[0], w.pending = nil, w.pending[1:]
		if f.spare != nil && cap(f.bytes) <= maxSpareBytes {
			*f.spare = f.bytes
			spareBytes.Put(f.spare)
		}
	}
}

// rehash takes up the seeds that a copy has given the group.
func (w *Writer) rehash(seeds headSeeds) {
	w.seeds = seeds
	clear(w.heads)
	for _, f := range w.pending {
		for i := range f.changes {
			c := &f.changes[i]
			r := codec.NewReader(f.bytes[c.offset:])
			s := readStep(&r)
			s.describe()
			c.key = seeds.hash(viewString(s.key))
			w.heads[c.key] = c.version
		}
	}
}

// Format returns the format in which fragments are written now. It never falls.
func (w *Writer) Format() cluster.Format { return w.group.store.opts.ActiveFormat() }

// Has reports whether the fragment may use a feature. Once true, it stays so.
func (w *Writer) Has(f format.Feature) bool { return w.Format().Has(f) }

// Raise puts the fragment's later stamps above a time.
func (w *Writer) Raise(above hlc.Timestamp) { w.next = max(w.next, above+1) }

// Tick takes a stamp with no change.
func (w *Writer) Tick() hlc.Timestamp {
	w.taken = w.next.Lettered()
	w.next = w.taken + 1
	return w.taken
}

// SetRow writes a row, whose State must be declared. It copies value, which must not be empty.
func (w *Writer) SetRow(t Table, key string, value []byte) {
	if len(value) == 0 {
		panic("store: a row's value may not be empty")
	}
	if StateOf(t, key) == nil {
		panic("store: a row's state is not declared")
	}
	s := step{kind: stepSetRow, table: t, key: []byte(key), value: value}
	w.open.bytes = s.append(w.open.bytes)
	w.newRows[rowID{t, key}] = bytes.Clone(value)
}

// DropRows deletes a table's rows whose keys are below before. The Writer's own Row may go on
// seeing them until the fragment is applied.
func (w *Writer) DropRows(t Table, before string) {
	s := step{kind: stepDropRows, table: t, key: []byte(before)}
	w.open.bytes = s.append(w.open.bytes)
}

// Size returns the bytes written to the open fragment, which is zero if it has no writes.
func (w *Writer) Size() int { return len(w.open.bytes) - fragmentHeaderBytes }

// maxWorkBytes take about a millisecond to read or write.
const maxWorkBytes = 3 << 19

// Work returns the bytes that have been read and written since Begin. Unlike Size, it follows the time
// that they took: a small patch of a large record adds few bytes to the fragment.
func (w *Writer) Work() int { return w.work + w.Size() }

// HasTimeAfter reports whether a transaction that has done some items may do one more like them,
// while others wait for its group's write lock. It may always do its first.
func (w *Writer) HasTimeAfter(items int) bool {
	return items == 0 || w.Work()+w.Work()/items <= maxWorkBytes
}

// Commit ends the fragment and returns it, for the caller to propose and never to change. Its
// stamp is above the last one's even if it is empty, which makes it a barrier.
func (w *Writer) Commit() (encoded []byte, stamp hlc.Timestamp) {
	if w.taken == 0 || w.taken+1 != w.next {
		w.Tick()
	}
	stamp = w.taken
	w.writeLags()
	active := w.Format()
	finish := func(fragment []byte) []byte {
		finishFragment(fragment, stamp)
		fragment[0] = byte(active)
		return slices.Clip(bytes.Clone(fragment))
	}
	if len(w.pending) == 0 {
		w.packer.blocks.Follow(w.group.columns[dataColumn])
	}
	f := &fragment{stamp: stamp, changes: slices.Clone(w.open.changes)}
	if packed := w.packer.pack(w.open.bytes); len(packed) < len(w.open.bytes) {
		encoded, f.spare = finish(packed), spareBytes.Get().(*[]byte)
		finishFragment(w.open.bytes, stamp)
		w.open.bytes[0] = byte(active)
		f.bytes, w.open.bytes = w.open.bytes, *f.spare
	} else {
		f.bytes = finish(w.open.bytes)
		if encoded = f.bytes; active.Has(format.CompressedFragments) && w.group.store.outgrown.Load() {
			if compressed := w.compressor.compress(f.bytes); compressed != nil {
				encoded = finish(compressed)
			}
		}
	}
	if len(w.newRows) > 0 {
		f.rows = slices.Collect(maps.Keys(w.newRows))
		for id, value := range w.newRows {
			w.rows[id] = pendingRow{value, stamp}
		}
	}
	w.pending, w.committed = append(w.pending, f), stamp
	w.resetOpen()
	return encoded, stamp
}

// Discard forgets everything since Begin.
func (w *Writer) Discard() {
	w.writable, w.forJob = false, false
	if len(w.open.changes) > 0 {
		w.renew()
	}
	for _, c := range slices.Backward(w.open.changes) {
		if _, pending := w.find(c.prev); pending {
			w.heads[c.key] = c.prev
		} else {
			delete(w.heads, c.key)
		}
	}
	for _, undo := range slices.Backward(w.undoLocks) {
		undo()
	}
	w.reader.forget() // its versions may be given out again
	w.resetOpen()
}

func (w *Writer) resetOpen() {
	w.current.isOpen = false
	clear(w.newRows)
	w.undoLocks, w.lags = nil, w.lags[:0]
	w.open.bytes, w.open.changes, w.taken = w.open.bytes[:fragmentHeaderBytes], w.open.changes[:0], 0
}

// find returns the encoded step of a change in the overlay.
func (w *Writer) find(version hlc.Timestamp) (encoded []byte, ok bool) {
	f := &w.open
	if version <= w.committed {
		if len(w.pending) == 0 {
			return nil, false
		}
		i, _ := slices.BinarySearchFunc(w.pending, version, func(f *fragment, v hlc.Timestamp) int { return cmp.Compare(f.stamp, v) })
		f = w.pending[i]
	}
	i, ok := slices.BinarySearchFunc(f.changes, version, func(c pendingChange, v hlc.Timestamp) int { return cmp.Compare(c.version, v) })
	if !ok {
		return nil, false
	}
	return f.bytes[f.changes[i].offset:], true
}

func (w *Writer) record(dst []byte, column int, version hlc.Timestamp) (_ []byte, err error) {
	had := len(dst)
	if encoded, ok := w.find(version); ok {
		r := codec.NewReader(encoded)
		dst = append(dst, readStep(&r).records[column]...)
	} else {
		dst, err = w.storedRecord(dst, column, version)
	}
	w.work += max(len(dst)-had, 0)
	return dst, err
}

// Record is Group.Record over the Writer's view. The value lasts until the next call of Record or
// Value, and must not be changed.
func (w *Writer) Record(key string, asOf hlc.Timestamp) (Record, error) {
	version, next, err := w.reader.seek(key, asOf)
	if err != nil || version == 0 {
		return Record{}, w.group.notice(err)
	}
	if record, ok := w.group.store.values.get(into(w.reader.value[:0]), w.current.hash, version, w.id, 0); ok {
		w.reader.value, w.work = record.Value, w.work+len(record.Value)
		return record, nil
	}
	record, err := w.reader.recordOf(version, next)
	w.work += len(record.Value)
	return record, w.group.notice(err)
}

// VersionAt is Group.VersionAt over the Writer's view.
func (w *Writer) VersionAt(key string, asOf hlc.Timestamp) (hlc.Timestamp, error) {
	version, _, err := w.reader.seek(key, asOf)
	return version, w.group.notice(err)
}

// Next returns the key's first version above after, or zero.
func (w *Writer) Next(key string, after hlc.Timestamp) (hlc.Timestamp, error) {
	_, next, err := w.reader.seek(key, after)
	return next, w.group.notice(err)
}

// Value is Group.Value over the Writer's view. The result lasts as long as Record's.
func (w *Writer) Value(version hlc.Timestamp) ([]byte, error) {
	value, err := w.valueOf(version)
	return value, w.group.notice(err)
}

// Change is Group.ChangeWithoutReads over the Writer's view.
func (w *Writer) Change(version hlc.Timestamp) (*change.Change, error) {
	c, err := w.reader.change(version, nil)
	return c, w.group.notice(err)
}

// ReadsOf returns a change's Reads. They may lie in another key's change, and so, unlike the rest of a
// key's newest change, in history that has left this disk.
func (w *Writer) ReadsOf(version hlc.Timestamp) ([]change.Ref, error) {
	c, err := w.reader.change(version, w)
	if err != nil {
		return nil, w.group.notice(err)
	}
	return c.Reads, nil
}

// Row is Group.Row over the Writer's view.
func (w *Writer) Row(t Table, key string) ([]byte, error) {
	if value, ok := w.ownRow(t, key); ok {
		return bytes.Clone(value), nil
	}
	return w.group.Row(t, key)
}

// ownRow looks a row up in the overlay.
func (w *Writer) ownRow(t Table, key string) (value []byte, ok bool) {
	if value, ok = w.newRows[rowID{t, key}]; ok {
		return value, true
	}
	row, ok := w.rows[rowID{t, key}]
	return row.value, ok
}
