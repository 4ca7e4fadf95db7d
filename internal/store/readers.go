package store

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/index"
)

// partsPerSegment full parts of the index cover about one segment of change records.
const partsPerSegment = 8

// ReadersOf yields, ascending and once each, the changes in a range that have one of some versions
// among their Reads. The versions must be ascending. Two groups can give out the same version, so the
// caller checks the key that was read. Prev and Restores do not count as reads.
//
// It reads only the blocks that hold such a change, and the newest few. A change and its strings last
// for one step. ReadersOf calls pace after at most some tens of microseconds of work, and stops at its error.
func (g *Group) ReadersOf(versions []hlc.Timestamp, span Range, pace func() error) iter.Seq2[*change.Change, error] {
	return g.skimBlocks(g.index.BlocksReading(versions, index.Range(span), pace), pace, func(c *change.Change) bool {
		return slices.ContainsFunc(c.Reads, func(read change.Ref) bool {
			_, found := slices.BinarySearch(versions, read.Version)
			return found
		})
	})
}

// Scanners yields the changes in a range that declared a scan, in the manner of ReadersOf.
func (g *Group) Scanners(span Range, pace func() error) iter.Seq2[*change.Change, error] {
	blocks := g.index.BlocksReading([]hlc.Timestamp{index.AnyScan}, index.Range(span), pace)
	return g.skimBlocks(blocks, pace, func(c *change.Change) bool { return len(c.Scans) > 0 })
}

// skimBlocks yields the wanted changes in some ascending ranges, all of which are applied.
func (g *Group) skimBlocks(ranges iter.Seq2[index.Range, error], pace func() error, wanted func(*change.Change) bool) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		own, err := g.share()
		if err != nil {
			yield(nil, err)
			return
		}
		stopped := false
		scan := changeScan{share: own, meta: g.columns[metaColumn].Scan(0), lenders: lenders{from: g}}
		var paceErr error
		scan.yield = func(c *change.Change, _ error) bool {
			if len(c.Reads) > index.ManyReads {
				paceErr = pace()
			}
			stopped = paceErr == nil && wanted(c) && !yield(c, nil)
			return paceErr == nil && !stopped
		}
		blocks := jumps{column: g.columns[metaColumn], visit: func(span Range) bool {
			scan.span = span
			scan.meta.Seek(span.After + 1)
			for more := true; more; more = err == nil && scan.nextBlock() && scan.meta.Following() <= span.UpTo {
				err = pace()
			}
			if err = cmp.Or(err, paceErr, scan.err, scan.meta.Err()); err != nil && !stopped {
				yield(nil, g.notice(err))
			}
			return err == nil && !stopped
		}}
		for span, err := range ranges {
			if err != nil {
				if blocks.flush() {
					yield(nil, g.notice(err))
				}
				return
			}
			if !blocks.add(Range(span)) {
				return
			}
		}
		blocks.flush()
	}
}

// Counts yields the numbers of changes in a range by actor, via, run, rollback and hour, a piece at a
// time. A piece lasts for one step. Apart from the range's ends, it mostly reads no change.
// Up to the End of one of its Ancestors, the counts are of all that one's shards.
func (g *Group) Counts(span Range, detail index.Detail, pace func() error) iter.Seq2[index.Counted, error] {
	return g.index.Counts(index.Range(span), detail, pace)
}

// MaintainIndex does the next piece of the work that keeps ReadersOf, Scanners and Counts quick, and
// reports whether there was one. They are right without it, and its errors leave the store sound.
func (g *Group) MaintainIndex(pace func() error) (worked bool, err error) {
	return g.index.Maintain(pace)
}

func (s *Store) indexDir(id cluster.GroupID) string {
	return s.fs.PathJoin(s.dir, indexDir, fmt.Sprint(id))
}

func (g *Group) indexDir() string { return g.store.indexDir(g.id) }

// blocksPerSegment is of change records.
func (s *Store) blocksPerSegment() int { return max(int(s.opts.SegmentBytes)/(2*s.opts.BlockBytes), 1) }

func (g *Group) newIndex() *index.Index {
	s := g.store
	return index.New(indexedHistory{g}, index.Options{
		FS: s.fs, Dir: g.indexDir(), PartBlocks: max(s.blocksPerSegment()/partsPerSegment, 2), Log: s.opts.Log, Archived: s.archivedPart,
		Leads: func() bool { return s.opts.ActiveFormat().Has(format.CountedCommits) },
	})
}

// indexedHistory is a group as its index sees it.
type indexedHistory struct{ group *Group }

func (h indexedHistory) Stamps() (applied, durable hlc.Timestamp) {
	return h.group.Applied().Stamp, h.group.Durable().Stamp
}

func (h indexedHistory) LocalAfter() hlc.Timestamp { return max(h.group.LocalFrom(), 1) - 1 }

func (h indexedHistory) Skim(span index.Range) iter.Seq2[*change.Change, error] {
	return h.group.skimIndexed(Range(span))
}

func (h indexedHistory) BlockEnds(span index.Range, limit int) ([]hlc.Timestamp, error) {
	ends, err := h.group.columns[metaColumn].BlockEnds(span.After, span.UpTo, limit)
	return ends, h.group.notice(err)
}

func (h indexedHistory) Chain(upTo hlc.Timestamp) ([32]byte, error) { return h.group.Chain(upTo) }
