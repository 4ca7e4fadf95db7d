package store

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/kv"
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

func (t Term) indexPrefix() string {
	return string(codec.AppendBytes(append([]byte(indexPrefix), byte(t.Field)), t.Name))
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
	return g.changes(span, anyOf, true)
}

// Skim is Changes for a caller that keeps nothing: the strings too last for only one step.
func (g *Group) Skim(span Range) iter.Seq2[*change.Change, error] { return g.changes(span, nil, false) }

func (g *Group) changes(span Range, anyOf []Term, lasting bool) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		scan := changeScan{span: span, yield: yield, lasting: lasting}
		scan.span.UpTo = min(span.UpTo, g.Applied().Stamp)
		if scan.span.After >= scan.span.UpTo {
			return
		}
		scan.meta = g.columns[metaColumn].Scan(span.After + 1)
		var err error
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
	terms   map[Term]bool // nil to match everything
	fields  [fieldCount]bool
	meta    *column.Cursor
	yield   func(*change.Change, error) bool
	lasting bool // each change gets its own copy of its strings
	change  change.Change
	err     error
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
		if !s.matches(s.meta.Record()) {
			continue
		}
		record := s.meta.Record()
		if s.lasting {
			record = bytes.Clone(record)
		}
		s.err = decodeMeta(&s.change, s.meta.Version(), record)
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
	for field, name := range indexedNames(record) {
		if s.fields[field] && s.terms[Term{Field(field), name}] {
			return true
		}
	}
	return false
}

// posting is the next block in which the index has one term.
type posting struct {
	prefix string
	block  hlc.Timestamp
}

// postings merges the index entries of several terms, through one cursor.
type postings struct {
	rows  *kv.Cursor
	upTo  hlc.Timestamp
	queue []posting // by descending block
}

// add queues a term's first block at or above from, if there is one in range.
func (p *postings) add(prefix string, from hlc.Timestamp) {
	if !p.rows.Seek(prefix+versionText(from)) || !strings.HasPrefix(p.rows.Key, prefix) {
		return
	}
	if block := versionOf(p.rows.Key[len(prefix):]); block >= from && block <= p.upTo {
		i, _ := slices.BinarySearchFunc(p.queue, block, func(q posting, b hlc.Timestamp) int { return cmp.Compare(b, q.block) })
		p.queue = slices.Insert(p.queue, i, posting{prefix, block})
	}
}

// next returns the lowest block that has not been returned, or zero at the end or on an error.
func (p *postings) next() hlc.Timestamp {
	if len(p.queue) == 0 || p.rows.Err() != nil {
		return 0
	}
	block := p.queue[len(p.queue)-1].block
	for n := len(p.queue); n > 0 && p.queue[n-1].block == block; n = len(p.queue) {
		prefix := p.queue[n-1].prefix
		p.queue = p.queue[:n-1]
		p.add(prefix, block+1)
	}
	return block
}

func (g *Group) scanIndexed(scan *changeScan, anyOf []Term) error {
	first, err := g.columns[metaColumn].BlockOf(scan.span.After + 1)
	if err != nil {
		return err
	}
	rows, err := g.view()
	if err != nil {
		return err
	}
	defer rows.Close()
	blocks := postings{rows: rows, upTo: scan.span.UpTo}
	scan.terms = make(map[Term]bool, len(anyOf))
	for _, term := range anyOf {
		if term.Name != "" && !scan.terms[term] {
			scan.terms[term], scan.fields[term.Field] = true, true
			blocks.add(term.indexPrefix(), first)
		}
	}
	for block := blocks.next(); block != 0; block = blocks.next() {
		scan.meta.Seek(max(block, scan.span.After+1))
		if !scan.nextBlock() {
			return nil
		}
	}
	return rows.Err()
}
