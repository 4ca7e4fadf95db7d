package store

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// Field is an indexed field of a change. The numbers are stored.
type Field byte

// The indexed fields, in the order in which they begin a meta record.
const (
	ByActor Field = iota
	ByVia
	ByRun
	ByRollback
	fieldCount
)

// Term matches the changes whose field equals Name. An empty Name matches nothing.
type Term struct {
	Field Field
	Name  string
}

// indexedNames returns a meta record's indexed fields, which alias it.
func indexedNames(record []byte) (names [fieldCount]string) {
	r := codec.NewReader(record)
	r.Byte()
	for i := range names {
		names[i] = viewString(r.Bytes())
	}
	return names
}

// Changes yields the changes in a range, ascending. With terms, it yields only those that match any
// of them, and reads only the blocks that hold one. The Change and its Reads are reused from step
// to step, but its strings stay valid.
func (g *Group) Changes(span Range, anyOf ...Term) iter.Seq2[*change.Change, error] {
	return g.changes(span, anyOf, true, ownShards)
}

// Skim is Changes for a caller that keeps nothing: the strings too last for only one step.
func (g *Group) Skim(span Range) iter.Seq2[*change.Change, error] {
	return g.changes(span, nil, false, ownShards)
}

func (g *Group) changes(span Range, anyOf []Term, lasting bool, shown func(share) cluster.Span) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		scan := changeScan{span: span, yield: yield, lasting: lasting, lenders: lenders{from: g}}
		scan.span.UpTo = min(span.UpTo, g.Applied().Stamp)
		if scan.span.After >= scan.span.UpTo {
			return
		}
		scan.meta = g.columns[metaColumn].Scan(span.After + 1)
		var err error
		if scan.share, err = g.share(); err != nil {
			yield(nil, err)
			return
		}
		scan.share.own = shown(scan.share)
		if len(anyOf) == 0 {
			for scan.nextBlock() {
				if next := scan.meta.Following(); next > scan.span.UpTo {
					break
				}
			}
		} else {
			err = g.scanIndexed(&scan, anyOf)
		}
		if err = cmp.Or(err, scan.err, scan.meta.Err()); err != nil {
			yield(nil, g.notice(err))
		}
	}
}

// changeScan is one run of Changes.
type changeScan struct {
	span    Range
	share   share
	terms   map[Term]bool // nil to match everything
	fields  [fieldCount]bool
	meta    *column.Cursor
	yield   func(*change.Change, error) bool
	lasting bool // each change gets its own copy of its strings
	change  change.Change
	lenders lenders
	err     error
	// lastNames are the last record's indexed fields, encoded.
	lastNames   []byte
	lastMatched bool
}

// nextBlock yields the matches in the cursor's next block, and reports whether to go on.
func (s *changeScan) nextBlock() bool {
	if !s.meta.NextBlock() {
		return false
	}
	for s.meta.NextInBlock() {
		if s.meta.Version() > s.span.UpTo {
			return false
		}
		if !s.matches(s.meta.Record()) || s.share.hides(s.meta.Version(), s.meta.Record()) {
			continue
		}
		record := s.meta.Record()
		if s.lasting {
			record = bytes.Clone(record)
		}
		s.err = decodeMeta(&s.change, s.meta.Version(), record, &s.lenders)
		if s.err != nil || !s.yield(&s.change, nil) {
			return false
		}
	}
	return true
}

func (s *changeScan) matches(record []byte) bool {
	if s.terms == nil {
		return true
	}
	// Neighbours mostly come of one batch, and so have the same names.
	if len(s.lastNames) > 0 && len(record) > 0 && bytes.HasPrefix(record[1:], s.lastNames) {
		return s.lastMatched
	}
	s.lastNames, s.lastMatched = s.lastNames[:0], false
	for field, name := range indexedNames(record) {
		s.lastNames = codec.AppendBytes(s.lastNames, name)
		s.lastMatched = s.lastMatched || s.fields[field] && s.terms[Term{Field(field), name}]
	}
	return s.lastMatched
}
