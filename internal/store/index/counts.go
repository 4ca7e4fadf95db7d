package index

import (
	"cmp"
	"encoding/binary"
	"strings"
	"time"
	"unsafe"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// changesPerCount is the least that a page of counts must save. Changes that have less in common are as
// quick to read themselves, and their counts would be most of the index.
const changesPerCount = 4

// leadFollows stands where a number of changes would, none of which is zero.
const leadFollows = 0

const hour = hlc.Timestamp(time.Hour)

// Labels are what the changes of one Count have in common.
type Labels struct {
	Actor, Via, Run, Rollback string
	// System says that they are changes to system keys.
	System bool
}

// Count stands for some changes.
type Count struct {
	Labels
	Changes     uint64
	First, Last hlc.Timestamp
	// Lead is how long before First the earliest of them committed. Pages from before format 5 lack it.
	Lead hlc.Timestamp
}

// Earliest returns the first commit time.
func (c *Count) Earliest() hlc.Timestamp { return c.First - c.Lead }

func countOf(c *change.Change) Count {
	return Count{Labels{c.Actor, c.Via, c.Run, c.Rollback, recantpb.IsSystemKey(c.Key)}, 1, c.Version, c.Version, c.Version - c.Commit()}
}

// counter adds up counts that come in the order of their First.
type counter struct {
	// acrossHours has it add up counts of different hours too.
	acrossHours bool
	counts      []Count // by rising First
	changes     uint64
	// places finds the counts of the hour that ends at hourEnd. last is the one that was used last.
	places  map[Labels]int
	hourEnd hlc.Timestamp
	last    int
}

func (n *counter) add(c Count) {
	n.changes += c.Changes
	anew := n.places == nil || c.First >= n.hourEnd && !n.acrossHours
	if anew {
		n.places, n.hourEnd = map[Labels]int{}, c.First-c.First%hour+hour
	}
	if anew || n.counts[n.last].Labels != c.Labels {
		var known bool
		if n.last, known = n.places[c.Labels]; !known {
			c.Actor, c.Via, c.Run, c.Rollback = strings.Clone(c.Actor), strings.Clone(c.Via), strings.Clone(c.Run), strings.Clone(c.Rollback)
			n.last, n.counts = len(n.counts), append(n.counts, c)
			n.places[c.Labels] = n.last
			return
		}
	}
	sum := &n.counts[n.last]
	sum.Changes, sum.Last = sum.Changes+c.Changes, max(sum.Last, c.Last)
	sum.Lead = sum.First - min(sum.Earliest(), c.Earliest())
}

// page returns the counts of a range as a page, or nil if that does not pay. The page has the range's
// length, and then the counts, compressed.
func (n *counter) page(span Range, leads bool) []byte {
	if uint64(len(n.counts))*changesPerCount > n.changes {
		return nil
	}
	var rows []byte
	first := span.After
	for _, c := range n.counts {
		changes := c.Changes << 1
		if c.System {
			changes |= 1
		}
		rows, first = codec.AppendUvarints(rows, uint64(c.First-first), uint64(c.Last-c.First)), c.First
		if leads && c.Lead != 0 {
			rows = codec.AppendUvarints(rows, leadFollows, uint64(c.Lead))
		}
		rows = binary.AppendUvarint(rows, changes)
		for _, name := range [...]string{c.Via, c.Rollback, c.Run, c.Actor} {
			rows = codec.AppendBytes(rows, name)
		}
	}
	packed, err := minlz.Encode(nil, rows, minlz.LevelFastest)
	if err != nil { // they are too large for a page
		return nil
	}
	return append(binary.AppendUvarint(nil, uint64(span.UpTo-span.After)), packed...)
}

// writeCounts writes a table of a page for each counter, or an empty one if any does not pay.
func (x *Index) writeCounts(out *pageWriter, span Range, counters ...*counter) []pageRef {
	var pages [][]byte
	leads := x.opts.Leads != nil && x.opts.Leads()
	for _, n := range counters {
		if pages = append(pages, n.page(span, leads)); pages[len(pages)-1] == nil {
			return nil
		}
	}
	table := tableWriter{out: out}
	for _, page := range pages {
		table.add(uint64(span.After), page)
	}
	return table.finish()
}

// countsPage is a decoded page. Its names alias rows.
type countsPage struct {
	Range
	counts []Count
	rows   []byte
}

// locate sets the range from the cursor's page, and returns the rest of that.
func (p *countsPage) locate(page *tableCursor) (packed []byte) {
	r := codec.NewReader(page.payload)
	p.Range = Range{hlc.Timestamp(page.key), hlc.Timestamp(page.key + r.Uvarint())}
	return r.Rest()
}

// readNext moves a cursor on, and decodes that page.
func (p *countsPage) readNext(pages *tableCursor) error {
	if !pages.next() {
		return cmp.Or(pages.err, badPartf("a page of counts is missing"))
	}
	return p.decode(p.locate(pages))
}

func (p *countsPage) decode(packed []byte) (err error) {
	if p.rows, err = minlz.Decode(p.rows[:cap(p.rows)], packed); err != nil {
		return badPartf("a page of counts: %v", err)
	}
	r := codec.NewReader(p.rows)
	name := func() string { field := r.Bytes(); return unsafe.String(unsafe.SliceData(field), len(field)) }
	c := Count{First: p.After}
	for p.counts = p.counts[:0]; r.More(); p.counts = append(p.counts, c) {
		c.First += hlc.Timestamp(r.Uvarint())
		c.Last = c.First + hlc.Timestamp(r.Uvarint())
		changes := r.Uvarint()
		if c.Lead = 0; changes == leadFollows {
			c.Lead, changes = hlc.Timestamp(r.Uvarint()), r.Uvarint()
		}
		c.Changes, c.System = changes>>1, changes&1 != 0
		c.Via, c.Rollback, c.Run, c.Actor = name(), name(), name(), name()
	}
	if r.Failed() {
		return badPartf("a page of counts is malformed")
	}
	return nil
}
