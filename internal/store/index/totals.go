package index

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Tens of thousands of people each make a change now and then, so pages of counts grow with the history,
// if twenty times more slowly. A large part therefore has totals too, which grow only with the names: one
// page by via and hour, and one by all the labels over its whole range.
const (
	// totalsGrowth full parts are about where names have begun to repeat.
	totalsGrowth = 32
	// maxTotals bounds a merge's memory, to some 30 MB with names of the usual length.
	maxTotals = 1 << 17
	// countsPerPace take some tens of microseconds to add.
	countsPerPace = 128
)

// writeTotals adds up some parts. It writes nothing if they have too many names.
func (x *Index) writeTotals(out *pageWriter, span Range, inputs []*input, pace func() error) ([]pageRef, error) {
	hours, labels := &counter{}, &counter{acrossHours: true}
	var paceErr error
	scan := countScan{history: x.history, detail: HoursByVia, pace: pace, yield: func(piece Counted, _ error) bool {
		for i := 0; i < max(len(piece.Counts), len(piece.Hours)) && paceErr == nil; i++ {
			if i < len(piece.Counts) {
				labels.add(piece.Counts[i])
			}
			if i < len(piece.Hours) {
				hours.add(byVia(piece.Hours[i]))
			}
			if i%countsPerPace == 0 {
				paceErr = pace()
			}
		}
		return paceErr == nil && len(labels.counts)+len(hours.counts) <= maxTotals
	}}
	for _, in := range inputs {
		switch _, err := scan.visit(in.Range, in.part, in.file); {
		case errors.Is(err, errBadPart):
			return nil, in.check(err)
		case errors.Is(err, errStopped), err != nil && in.After < x.history.LocalAfter(): // no merge waits for an archive
			return nil, paceErr
		case err != nil:
			return nil, err
		}
	}
	return x.writeCounts(out, span, hours, labels), nil
}

// byVia leaves a count the labels that the totals by hour have.
func byVia(c Count) Count {
	c.Labels = Labels{Via: c.Via, System: c.System}
	return c
}

// Counted counts all the changes since the last Counted, up to a version, in two ways.
type Counted struct {
	UpTo   hlc.Timestamp
	Counts []Count
	// Hours are in order, and each lies within one hour of the clock.
	Hours []Count
}

// Detail is what a caller needs to know of Counted.Hours.
type Detail int

// The details.
const (
	// HoursByVia may have only Via and System among their labels.
	HoursByVia Detail = iota
	// HoursByAll have all their labels. They take longer over a long range.
	HoursByAll
)

// Counts yields the counts of the changes in a range, a piece at a time. A piece and its names last for
// one step. It reads changes only where a page of counts crosses an end of the range, or did not pay.
func (x *Index) Counts(span Range, detail Detail, pace func() error) iter.Seq2[Counted, error] {
	return func(yield func(Counted, error) bool) {
		scan := countScan{history: x.history, detail: detail, pace: pace, yield: yield}
		if err := x.walk(span, pace, scan.visit); err != nil && !errors.Is(err, errStopped) {
			yield(Counted{}, err)
		}
	}
}

// countScan is one run of Counts.
type countScan struct {
	history     History
	detail      Detail
	pace        func() error
	yield       func(Counted, error) bool
	page, hours countsPage
}

func (s *countScan) emit(piece Counted) error {
	if !s.yield(piece, nil) {
		return errStopped
	}
	return nil
}

func (s *countScan) visit(rest Range, p *part, file io.ReaderAt) (reached hlc.Timestamp, err error) {
	if p == nil {
		return rest.UpTo, s.countEach(rest)
	}
	if totals := p.table(file, totalsTable); s.detail == HoursByVia && len(totals.root) > 0 {
		if err := s.hours.readNext(totals); err != nil {
			return rest.After, err
		}
		if !slices.ContainsFunc(s.hours.counts, func(c Count) bool { return c.First <= rest.After || c.Last > rest.UpTo }) {
			if err := s.page.readNext(totals); err != nil {
				return rest.After, err
			}
			return rest.UpTo, s.emit(Counted{rest.UpTo, s.page.counts, s.hours.counts})
		}
	}
	pages := p.table(file, countsTable)
	for rest.After < rest.UpTo && pages.skipTo(uint64(rest.After)+1) && pages.key < uint64(rest.UpTo) {
		packed := s.page.locate(pages)
		if !rest.contains(s.page.Range) {
			continue
		}
		if err := s.page.decode(packed); err != nil {
			return rest.After, err
		}
		if err := s.countEach(Range{rest.After, s.page.After}); err != nil {
			return 0, err
		}
		if err := s.emit(Counted{s.page.UpTo, s.page.counts, s.page.counts}); err != nil {
			return 0, err
		}
		rest.After = s.page.UpTo
	}
	if pages.err != nil {
		return rest.After, pages.err
	}
	return rest.UpTo, s.countEach(rest)
}

// countEach reads the changes in a range, and yields their counts a few at a time.
func (s *countScan) countEach(span Range) error {
	var n counter
	for c, err := range s.history.Skim(span) {
		if err != nil {
			return err
		}
		if n.add(countOf(c)); n.changes == countsPerPace {
			if err := cmp.Or(s.emit(Counted{c.Version, n.counts, n.counts}), s.pace()); err != nil {
				return err
			}
			n = counter{counts: n.counts[:0]}
		}
	}
	if n.changes == 0 {
		return nil
	}
	return s.emit(Counted{span.UpTo, n.counts, n.counts})
}
