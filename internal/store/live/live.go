// Package live keeps the files of one group's live state: records that are addressed by version, and
// that are each found with one read of the disk.
//
// The versions are divided into parts, which do not overlap and may leave gaps. A part's file holds
// some of the versions in its range. It is never changed once it is finished, but a Builder can replace
// a run of parts and gaps with a new file. A small list names the finished files, and is replaced
// atomically, so a crash finds each range either as it was or as it was to be.
//
// The records are derived from history, so a read reports no error. It gives the bytes that were
// added or nothing, and marks a part that has gone bad, for its owner to build again.
package live

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

const (
	listName   = "live"
	filePrefix = "live-"
)

// Dir is one group's files. Reads are safe beside everything. Builders may run beside each other if
// their ranges do not overlap, but not beside Clear or Close.
type Dir struct {
	fs   vfs.FS
	path string
	list atomic.Pointer[list]
	// turn admits one change of the list at a time. It is held across I/O, so it is no mutex.
	turn       chan struct{}
	lastNumber atomic.Uint64
	// opened has the numbers of the files that Open found in the list, and lastOpened is the highest.
	opened     map[uint64]bool
	lastOpened uint64
	// notedBad is what the note of bad files says. It needs the turn.
	notedBad []uint64
	// arrived has each *file of the Arrivals that have not ended.
	arrived sync.Map
}

// list is replaced and never changed.
type list struct {
	// Invariant: the parts are in order, and each starts at or above the end of the one before.
	parts []part
	floor hlc.Timestamp
	proof []byte
}

type part struct {
	after, upTo hlc.Timestamp
	file        *file
}

// Part describes the versions above After, up to and including UpTo.
type Part struct {
	After, UpTo hlc.Timestamp
	// Records and Bytes are its file's, and so may count versions that a later file has taken over.
	Records int
	Bytes   int64
	Bad     bool
}

// Open opens the files in a folder that exists. It reads only the list, and the note of bad files. If the list is missing or bad, the Dir is empty.
func Open(files vfs.FS, path string) (*Dir, error) {
	d := &Dir{fs: files, path: path, turn: make(chan struct{}, 1)}
	stored, err := d.readFile(listName)
	if err != nil {
		return nil, err
	}
	l := d.decodeList(stored)
	d.recallBad(l)
	d.opened = map[uint64]bool{}
	for _, p := range l.parts {
		d.opened[p.file.number], d.lastOpened = true, max(d.lastOpened, p.file.number)
	}
	d.lastNumber.Store(d.lastOpened)
	d.list.Store(l)
	return d, nil
}

// RemoveStrays deletes the files that Open found there but not in the list. It is safe beside anything, as a large
// folder is looked through only once the node serves.
func (d *Dir) RemoveStrays() error {
	names, err := d.fs.List(d.path)
	var numbers []uint64
	for _, name := range names {
		if digits, ours := strings.CutPrefix(name, filePrefix); ours {
			if number, err := strconv.ParseUint(strings.TrimSuffix(digits, ".seg"), 10, 63); err == nil && !d.opened[number] {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		// A later number may be a new file's, unless it can be taken from those that are yet to be given out.
		if last := d.lastNumber.Load(); number <= d.lastOpened || number > last && d.lastNumber.CompareAndSwap(last, number) {
			err = errors.Join(err, d.fs.RemoveAll(d.newFile(number).path))
		}
	}
	return err
}

func (d *Dir) readFile(name string) ([]byte, error) {
	f, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	stored, err := io.ReadAll(f)
	if codec.IsBadSector(err) {
		return nil, nil
	}
	return stored, err
}

// Floor returns what SetFloor was last given.
func (d *Dir) Floor() hlc.Timestamp { return d.list.Load().floor }

// Proof returns what the last change of the list was given to tie the files to a history. It is
// empty if there are none.
func (d *Dir) Proof() []byte { return d.list.Load().proof }

// Parts returns the parts, in order.
func (d *Dir) Parts() []Part {
	parts := d.list.Load().parts
	described := make([]Part, len(parts))
	for i, p := range parts {
		size := p.file.size.Load()
		described[i] = Part{p.after, p.upTo, size.records, size.end, p.file.bad.Load()}
	}
	return described
}

// Bytes returns about the size of the files.
func (d *Dir) Bytes() (total int64) {
	for _, p := range d.list.Load().parts {
		total += p.file.size.Load().end
	}
	return total
}

// Covers reports whether a version is in some part's range. It reads nothing.
func (d *Dir) Covers(version hlc.Timestamp) bool { return d.list.Load().find(version) != nil }

func (l *list) find(version hlc.Timestamp) *part {
	i := sort.Search(len(l.parts), func(i int) bool { return l.parts[i].upTo >= version })
	if i == len(l.parts) || l.parts[i].after >= version {
		return nil
	}
	return &l.parts[i]
}

// with returns the list with a new part, which takes over its range. No old part may lie across its start.
func (l *list) with(added part) (*list, error) {
	next := &list{parts: []part{added}, floor: l.floor, proof: l.proof}
	for _, p := range l.parts {
		switch {
		case p.upTo <= added.after:
			next.parts = append(next.parts, p)
		case p.after < added.after:
			return nil, fmt.Errorf("a part of the live state would start at %v, inside another", added.after)
		case p.upTo > added.upTo:
			next.parts = append(next.parts, part{max(p.after, added.upTo), p.upTo, p.file})
		}
	}
	slices.SortFunc(next.parts, func(a, b part) int { return cmp.Compare(a.after, b.after) })
	return next, nil
}

// SetFloor durably notes a time, to which the Dir gives no meaning.
func (d *Dir) SetFloor(floor hlc.Timestamp, proof func() []byte) error {
	return d.change(proof, func(l *list) (*list, error) { return &list{parts: l.parts, floor: floor}, nil })
}

// Drop durably deletes the parts that lie within a range. Like a Builder, it must have that range to itself.
func (d *Dir) Drop(after, upTo hlc.Timestamp, proof func() []byte) error {
	return d.change(proof, func(l *list) (*list, error) {
		return &list{parts: slices.DeleteFunc(slices.Clone(l.parts), func(p part) bool { return p.after >= after && p.upTo <= upTo }), floor: l.floor}, nil
	})
}

// Clear durably forgets everything.
func (d *Dir) Clear() error {
	return d.change(func() []byte { return nil }, func(*list) (*list, error) { return &list{}, nil })
}

// change replaces the list. Unless proof is nil, it first makes the new one durable. The proof is
// taken in turn, so that a later list never has an earlier one.
func (d *Dir) change(proof func() []byte, edit func(*list) (*list, error)) error {
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	old := d.list.Load()
	next, err := edit(old)
	if err != nil {
		return err
	}
	if proof != nil {
		next.proof = proof()
		if err := durable.Replace(d.fs, d.fs.PathJoin(d.path, listName), next.encode()); err != nil {
			return err
		}
	}
	d.list.Store(next)
	kept := make(map[*file]bool, len(next.parts))
	for _, p := range next.parts {
		kept[p.file] = true
	}
	for _, p := range old.parts {
		if !kept[p.file] {
			p.file.remove()
		}
	}
	return nil
}

// Close closes the files. Later reads find nothing.
func (d *Dir) Close() {
	d.list.Swap(&list{}).release()
}
