package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// appendPrefix appends the start of the keys of the term's index rows.
func (t Term) appendPrefix(dst []byte) []byte {
	return codec.AppendBytes(append(append(dst, indexPrefix...), byte(t.Field)), t.Name)
}

// recentIndex answers for the index rows that one layer has deferred. Queries name their terms
// exactly, so it needs no order, and it has no pointers. A nil one is empty.
type recentIndex struct {
	// newest maps the hash of a term's prefix to one more than the place of its last block.
	newest map[keyHash]uint32
	blocks []recentBlock
}

type recentBlock struct {
	first hlc.Timestamp
	older uint32 // as in newest, or zero
}

func newRecentIndex() *recentIndex { return &recentIndex{newest: map[keyHash]uint32{}} }

// add notes that the newest block has a term, and reports whether that is news.
func (x *recentIndex) add(term keyHash, block hlc.Timestamp) bool {
	older := x.newest[term]
	if older != 0 && x.blocks[older-1].first == block {
		return false
	}
	x.blocks = append(x.blocks, recentBlock{block, older})
	x.newest[term] = uint32(len(x.blocks))
	return true
}

// appendBlocks appends a term's blocks within a range.
func (x *recentIndex) appendBlocks(dst []hlc.Timestamp, term keyHash, from, upTo hlc.Timestamp) []hlc.Timestamp {
	if x == nil {
		return dst
	}
	for at := x.newest[term]; at != 0 && x.blocks[at-1].first >= from; at = x.blocks[at-1].older {
		if block := x.blocks[at-1].first; block <= upTo {
			dst = append(dst, block)
		}
	}
	return dst
}

// addToIndex runs with the group locked.
func (g *Group) addToIndex(term Term, block hlc.Timestamp) {
	g.rowKey = term.appendPrefix(g.rowKey[:0])
	if g.dirtyIndex.add(g.headSeeds.hash(viewString(g.rowKey)), block) {
		g.rowKey = append(g.rowKey, versionText(block)...)
		g.dirty.Defer(viewString(g.rowKey), plainPosting)
	}
}

// posting is the next block in which the index has one term.
type posting struct {
	prefix string
	block  hlc.Timestamp
}

// postings merges the index entries of several terms: the stored ones, through one cursor, and the recent.
type postings struct {
	unpack unpacker
	err    error
	rows   *kv.Cursor
	at     posting // where rows stands, if that is known
	upTo   hlc.Timestamp
	queue  []posting       // by descending block
	recent []hlc.Timestamp // ascending, with those that packed rows list
}

// add queues a term's first block at or above from, if there is one in range.
func (p *postings) add(prefix string, from hlc.Timestamp) {
	follows := p.at == posting{prefix, from - 1} // as it does with one term
	p.at = posting{}
	if found := follows && p.rows.Next() || !follows && p.rows.Seek(prefix+versionText(from)); !found || !strings.HasPrefix(p.rows.Key, prefix) {
		return
	}
	if isPacked(p.rows.Key, p.rows.Value) {
		listed, err := p.unpack.postings(p.rows.Key, p.rows.Value, from, p.upTo)
		p.recent, p.err = slices.Concat(p.recent, listed), cmp.Or(p.err, err)
		slices.Sort(p.recent)
		p.recent = slices.Compact(p.recent)
	}
	if block := versionOf(p.rows.Key[len(prefix):]); block >= from && block <= p.upTo {
		i, _ := slices.BinarySearchFunc(p.queue, block, func(q posting, b hlc.Timestamp) int { return cmp.Compare(b, q.block) })
		p.at = posting{prefix, block}
		p.queue = slices.Insert(p.queue, i, p.at)
	}
}

// next returns the lowest block that has not been returned, or zero at the end or on an error.
func (p *postings) next() hlc.Timestamp {
	if len(p.queue)+len(p.recent) == 0 || p.err != nil || p.rows.Err() != nil {
		return 0
	}
	block := hlc.Max
	if n := len(p.queue); n > 0 {
		block = p.queue[n-1].block
	}
	if len(p.recent) > 0 && p.recent[0] <= block {
		block, p.recent = p.recent[0], p.recent[1:]
	}
	for n := len(p.queue); n > 0 && p.queue[n-1].block == block; n = len(p.queue) {
		prefix := p.queue[n-1].prefix
		p.queue = p.queue[:n-1]
		p.add(prefix, block+1)
	}
	return block
}

// recentBlocks returns, in order, the blocks in a range that have any of some terms and may not be in the stored index.
func (g *Group) recentBlocks(prefixes []string, from, upTo hlc.Timestamp) (blocks []hlc.Timestamp) {
	for _, prefix := range prefixes {
		g.mu.RLock()
		term := g.headSeeds.hash(prefix)
		blocks = g.frozenIndex.appendBlocks(g.dirtyIndex.appendBlocks(blocks, term, from, upTo), term, from, upTo)
		g.mu.RUnlock()
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

func (g *Group) scanIndexed(scan *changeScan, anyOf []Term) error {
	first, err := g.columns[metaColumn].BlockOf(scan.span.After + 1)
	if err != nil {
		return err
	}
	var prefixes []string
	scan.terms = make(map[Term]bool, len(anyOf))
	for _, term := range anyOf {
		if term.Name != "" && !scan.terms[term] {
			scan.terms[term], scan.fields[term.Field] = true, true
			prefixes = append(prefixes, string(term.appendPrefix(nil)))
		}
	}
	// A page of an audit seldom needs a batch of one group's blocks.
	blocks := jumps{column: g.columns[metaColumn], alone: jumpsPerBatch, visit: func(r Range) bool {
		scan.meta.Seek(r.After + 1)
		return scan.nextBlock()
	}}
	err = g.eachListedBlock(prefixes, first, scan.span.UpTo, func(block hlc.Timestamp) bool {
		return blocks.add(Range{After: max(block-1, scan.span.After)})
	})
	if !blocks.flush() {
		return nil
	}
	return err
}

// eachListedBlock visits, in order, the blocks that begin from first up to a time and have any of some terms, until visit returns false.
func (g *Group) eachListedBlock(prefixes []string, first, upTo hlc.Timestamp, visit func(block hlc.Timestamp) bool) error {
	return (&unpacker{group: g}).eachListedBlock(prefixes, first, upTo, visit)
}

func (u *unpacker) eachListedBlock(prefixes []string, first, upTo hlc.Timestamp, visit func(block hlc.Timestamp) bool) error {
	g := u.group
	if err := g.checkOldRows(first); err != nil {
		return err
	}
	blocks := postings{unpack: *u, upTo: upTo, recent: g.recentBlocks(prefixes, first, upTo)}
	defer func() { *u = blocks.unpack }()
	// A block leaves the recent ones only once it is stored, so the cursor must be the younger.
	rows, err := g.cursor()
	if err != nil {
		return err
	}
	defer rows.Close()
	if err := g.checkOldRows(first); err != nil {
		return err
	}
	blocks.rows = rows
	for _, prefix := range prefixes {
		blocks.add(prefix, first)
	}
	for block := blocks.next(); block != 0; block = blocks.next() {
		if !visit(block) {
			return nil
		}
	}
	return cmp.Or(blocks.err, rows.Err())
}
