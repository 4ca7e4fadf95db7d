// Package index finds, in one group's history, the blocks whose changes declared a read of given
// versions, and counts changes by actor, run and hour, both without reading that history.
//
// An index is a list of parts. Each covers a range of versions and never changes. Maintain builds one
// from every few hundred new blocks, and merges neighbours of like size, so their number follows the
// logarithm of the history. Nothing is done on the write path.
//
// It is all derived. A look-up that meets a range with no part builds one, at about twice the cost of
// reading the range, and keeps it: in a file if it is full, and otherwise in memory. That one rule
// serves the newest changes, history from before there were indexes, a fetched copy, and a file that is
// lost or bad. Nobody waits for a builder, as each goes at its own caller's pace. While one look-up
// builds, the others read the history. If it and Maintain build the same range, one's work is dropped.
//
// docs/storage.md has the format, and journal/read-index.md the measurements.
package index

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Range is the versions above After, up to and including UpTo.
type Range struct{ After, UpTo hlc.Timestamp }

func (r Range) overlaps(other Range) bool { return r.After < other.UpTo && other.After < r.UpTo }

func (r Range) contains(other Range) bool { return r.After <= other.After && other.UpTo <= r.UpTo }

// History is what an index is derived from.
type History interface {
	// Stamps returns the versions up to which the history is complete, and would still be after a crash.
	Stamps() (applied, durable hlc.Timestamp)
	// LocalAfter returns the version above which all the history is on this disk.
	LocalAfter() hlc.Timestamp
	// Skim yields the changes in a range, ascending. Each lasts for one step.
	Skim(Range) iter.Seq2[*change.Change, error]
	// BlockEnds returns the last versions of the first full blocks that end in a range, at most limit of them.
	BlockEnds(span Range, limit int) ([]hlc.Timestamp, error)
	// Chain returns a hash of all the history up to a version.
	Chain(upTo hlc.Timestamp) ([32]byte, error)
}

// Options configure an Index.
type Options struct {
	FS vfs.FS
	// Dir is the index's own folder. It is made when it is first needed.
	Dir string
	// PartBlocks is the number of blocks in a full part that has not been merged.
	PartBlocks int
	Log        *slog.Logger
	// Leads reports whether pages of counts may have each count's Lead.
	Leads func() bool
	// Archived returns a reader of what Archive was given a ticket for. It fails with ErrLost if waiting would not help.
	Archived func(ticket []byte) func(buf []byte, offset int64) error
}

// Index is one group's. Its methods are safe beside each other. Those that take a pace function call
// it after every few tens of microseconds of work, with no lock held, and stop at its error.
type Index struct {
	opts    Options
	history History
	// epoch counts the calls of Recheck.
	epoch atomic.Uint64
	list  atomic.Pointer[partList]
	// building is set while a look-up builds a part. That takes megabytes, and a thousand traces may want it at once.
	building atomic.Bool

	// turn is held to replace list, to make, rename or delete a file, and for the fields below.
	turn   chan struct{}
	serial uint64 // of the last file
	closed bool
}

// partList never changes.
//
// Invariant: the parts are in order, do not overlap, and are all of the history as it was in epoch.
type partList struct {
	epoch uint64
	parts []*part
}

// New returns the index in a folder, which it does not read until it is used.
func New(history History, opts Options) *Index {
	return &Index{opts: opts, history: history, turn: make(chan struct{}, 1)}
}

// Recheck has the index compare itself with the history before it is used again. Call it before the
// history is replaced, and have Stamps wait until it has been. It does not block.
func (x *Index) Recheck() { x.epoch.Add(1) }

// errStopped ends a walk whose caller wants no more.
var errStopped = errors.New("stopped")

// walk goes through the applied part of a range. It gives visit each piece that one part covers, with
// that part, and with none each piece that is too short to be worth one. If visit finds the part bad,
// the walk goes on from the version that visit returns, with a new part.
func (x *Index) walk(span Range, pace func() error, visit func(Range, *part, io.ReaderAt) (reached hlc.Timestamp, err error)) error {
	applied, _ := x.history.Stamps()
	for span.UpTo = min(span.UpTo, applied); span.After < span.UpTo; {
		p, end, err := x.partAfter(span, pace)
		if err != nil {
			return err
		}
		piece := Range{span.After, min(end, span.UpTo)}
		switch {
		case p == nil:
			span.After, err = visit(piece, nil, nil)
		case !p.inFile():
			span.After, err = visit(piece, p, bytes.NewReader(p.data))
		default:
			var file vfs.File
			if file, err = x.open(p); err == nil {
				span.After, err = visit(piece, p, file)
				_ = file.Close() // it was only read
			}
			if errors.Is(err, errBadPart) {
				err = x.discard(p, err)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// open opens a part's file for one use, which costs a few microseconds and bounds the open files.
func (x *Index) open(p *part) (vfs.File, error) {
	file, err := x.opts.FS.Open(p.path)
	if errors.Is(err, fs.ErrNotExist) { // it has been merged, or lost
		return nil, badPartf("%v", err)
	} else if err == nil && p.stub != nil {
		file = stubFile{file, p.stub.keptFrom, x.opts.Archived(p.stub.ticket)}
	}
	return file, err
}

// leastBlocks returns the fewest blocks that are worth a part. Reading fewer takes about as long as a
// look-up in all the other parts.
func (x *Index) leastBlocks() int { return max(x.opts.PartBlocks/32, 1) }

// partAfter returns the part that covers the start of a range, and where it ends. It builds one if that
// is worth while. Otherwise it returns none, and how far there is none.
func (x *Index) partAfter(span Range, pace func() error) (_ *part, end hlc.Timestamp, err error) {
	list, err := x.load()
	if err != nil {
		return nil, 0, err
	}
	if i := sort.Search(len(list.parts), func(i int) bool { return list.parts[i].UpTo > span.After }); i < len(list.parts) {
		p := list.parts[i]
		if p.After <= span.After {
			return p, p.UpTo, nil
		}
		span.UpTo = min(span.UpTo, p.After)
	}
	ends, err := x.history.BlockEnds(span, x.opts.PartBlocks)
	if err != nil || len(ends) < x.leastBlocks() {
		return nil, span.UpTo, err
	}
	if x.building.Swap(true) {
		return nil, ends[x.leastBlocks()-1], nil
	}
	defer x.building.Store(false)
	var chain [32]byte
	full := len(ends) == x.opts.PartBlocks
	if full {
		if chain, err = x.history.Chain(ends[len(ends)-1]); err != nil {
			return nil, 0, err
		}
	}
	p, err := x.build(span.After, ends, chain, pace)
	if err != nil {
		return nil, 0, err
	}
	// The look-up has its answer even if the disk is full. Maintain reports that.
	if !full || x.save(list.epoch, p) != nil {
		x.keepInMemory(list.epoch, p)
	}
	return p, p.UpTo, nil
}

// BlocksReading yields ascending ranges that hold every change in span that declared a read of one of
// some ascending versions. They also hold those changes' neighbours, and the newest few blocks.
func (x *Index) BlocksReading(versions []hlc.Timestamp, span Range, pace func() error) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		if len(versions) == 0 {
			return
		}
		if versions[len(versions)-1] != AnyScan { // a change is above all that it read
			span.After = max(span.After, versions[0])
		}
		err := x.walk(span, pace, func(piece Range, p *part, file io.ReaderAt) (_ hlc.Timestamp, err error) {
			found := []Range{piece}
			if p != nil {
				if found, err = p.blocksReading(file, versions, pace); err != nil {
					return piece.After, err
				}
			}
			for _, r := range found {
				if r.overlaps(piece) && !yield(Range{max(r.After, piece.After), min(r.UpTo, piece.UpTo)}, nil) {
					return 0, errStopped
				}
			}
			return piece.UpTo, nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(Range{}, err)
		}
	}
}
