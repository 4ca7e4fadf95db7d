package index

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Whoever can write a part can compute its checksums. So Check reads each part as a look-up would, and holds all that it says against history.

// errForged says that a part can be read, and is not what its history gives.
var errForged = errors.New("an index file disagrees with history")

// Check compares every part that is in a file with its history, which it reads once. It deletes those that
// differ or cannot be read, and first gives forged the range of each of the former.
func (x *Index) Check(forged func(Range) error, pace func() error) error {
	for after := hlc.Timestamp(0); ; {
		list, err := x.load()
		if err != nil {
			return err
		}
		i := slices.IndexFunc(list.parts, func(p *part) bool { return p.inFile() && p.UpTo > after })
		if i < 0 {
			return nil
		}
		p := list.parts[i]
		switch err = x.checkPart(p, pace); {
		case errors.Is(err, errBadPart) && !slices.Contains(x.list.Load().parts, p):
			continue // whatever has taken its place is next
		case errors.Is(err, errForged):
			if err := forged(p.Range); err != nil {
				return err
			}
			fallthrough
		case errors.Is(err, errBadPart):
			err = x.condemn(p, err)
		}
		if after = p.UpTo; err != nil {
			return err
		}
	}
}

// condemn durably deletes a part, and any that has been or is being made from it.
func (x *Index) condemn(p *part, cause error) error {
	x.lock()
	defer x.unlock()
	x.opts.Log.Warn("an index file will be built again", "file", p.path, "error", cause)
	err := x.replace(func(old *part) bool { return old.overlaps(p.Range) })
	x.Recheck()
	if errors.Is(cause, errBadPart) {
		return nil // it may be gone already, and one that stays is found bad again
	}
	return cmp.Or(err, x.syncFolder())
}

func (x *Index) checkPart(p *part, pace func() error) error {
	file, err := x.open(p)
	if err != nil {
		return err
	}
	defer file.Close()
	c := partCheck{part: p, file: file, pace: pace, seed: maphash.MakeSeed(), posted: map[hlc.Timestamp]bool{}, pages: p.table(file, countsTable)}
	for _, stage := range []func() error{c.checkKeys, c.readBlocks, c.readPostings, c.readTotals, c.nextPage} {
		if err := stage(); err != nil {
			return err
		}
	}
	for seen, err := range x.history.Skim(p.Range) {
		if err == nil {
			c.post(seen)
			err = cmp.Or(c.count(seen), pace())
		}
		if err != nil {
			return err
		}
	}
	return c.finish()
}

// partCheck is one part's.
type partCheck struct {
	*part
	file io.ReaderAt
	pace func() error
	// ends are the blocks' last versions. posted has what the changes so far in block have read.
	ends   []hlc.Timestamp
	block  uint64
	posted map[hlc.Timestamp]bool
	// balance is the hashes of the part's postings, less those of history's. No forger knows the seed.
	seed    maphash.Seed
	balance uint64
	// page is the next page of counts, or has no range. totals are the part's pages of those, if it has any.
	pages  *tableCursor
	page   countsCheck
	totals []countsCheck
}

// countsCheck is a page of counts, beside history's.
type countsCheck struct {
	countsPage
	seen counter
}

// add keeps no more counts than it takes to tell a difference.
func (c *countsCheck) add(count Count) {
	if len(c.seen.counts) <= len(c.counts) {
		c.seen.add(count)
	}
}

// agrees allows a shorter lead, as some of what a page adds up may have been counted before format 5.
func (c *countsCheck) agrees() bool {
	return slices.EqualFunc(c.counts, c.seen.counts, func(stored, seen Count) bool {
		seen.Lead = min(seen.Lead, stored.Lead)
		return stored == seen
	})
}

func forgedUnless(sound bool) error {
	if !sound {
		return errForged
	}
	return nil
}

// checkKeys makes sure that a search finds the pages that a reading in order does.
func (c *partCheck) checkKeys() error {
	for table, root := range c.roots {
		pages, last := c.table(c.file, table), uint64(0)
		for left := len(root); pages.next(); left, last = len(pages.root), pages.key {
			opensDirectory := len(pages.root) < left
			if err := cmp.Or(forgedUnless(pages.key >= last && (!opensDirectory || root[len(root)-left].key == pages.key)), c.pace()); err != nil {
				return err
			}
		}
		if pages.err != nil {
			return pages.err
		}
	}
	return nil
}

// readBlocks requires them to make up the part's range.
func (c *partCheck) readBlocks() error {
	blocks, end := blockCursor{pages: c.table(c.file, blocksTable)}, c.After
	for number := range c.blocks {
		block, err := blocks.rangeOf(number)
		if err = cmp.Or(err, forgedUnless(block.After == end)); err != nil {
			return err
		}
		end, c.ends = block.UpTo, append(c.ends, block.UpTo)
	}
	return forgedUnless(end == c.UpTo)
}

// readPostings requires them to be in order, and each page to begin at its key.
func (c *partCheck) readPostings() (err error) {
	var postings []posting
	var last *posting
	pages := c.table(c.file, postingsTable)
	for pages.next() {
		if postings, err = appendPostings(nil, pages, c.blocks); err != nil {
			return err
		}
		sound := uint64(postings[0].read) == pages.key
		for i, p := range postings {
			sound, last = sound && (last == nil || last.before(p)), &postings[i]
			c.balance += maphash.Comparable(c.seed, p)
		}
		if err := cmp.Or(forgedUnless(sound), c.pace()); err != nil {
			return err
		}
	}
	return pages.err
}

func (c *partCheck) readTotals() error {
	if len(c.roots[totalsTable]) == 0 {
		return nil
	}
	pages := c.table(c.file, totalsTable)
	c.totals = []countsCheck{{}, {seen: counter{acrossHours: true}}}
	return cmp.Or(c.totals[0].readNext(pages), c.totals[1].readNext(pages))
}

// nextPage judges the page of counts that history has passed, and opens the next.
func (c *partCheck) nextPage() error {
	last := c.page
	if c.page = (countsCheck{}); !last.agrees() {
		return errForged
	}
	if !c.pages.next() {
		return c.pages.err
	}
	err := c.page.decode(c.page.locate(c.pages))
	return cmp.Or(err, forgedUnless(c.page.After >= last.UpTo && c.page.After < c.page.UpTo && c.contains(c.page.Range)))
}

// post takes a change's postings off the balance.
func (c *partCheck) post(seen *change.Change) {
	for ; seen.Version > c.ends[c.block]; c.block++ {
		clear(c.posted)
	}
	post := func(read hlc.Timestamp) {
		if !c.posted[read] {
			c.posted[read] = true
			c.balance -= maphash.Comparable(c.seed, posting{read, c.block})
		}
	}
	for _, read := range seen.Reads {
		post(read.Version)
	}
	if len(seen.Scans) > 0 {
		post(AnyScan)
	}
}

func (c *partCheck) count(seen *change.Change) error {
	for c.page.UpTo != 0 && seen.Version > c.page.UpTo {
		if err := c.nextPage(); err != nil {
			return err
		}
	}
	count := countOf(seen)
	if c.page.UpTo != 0 && seen.Version > c.page.After {
		c.page.add(count)
	}
	if c.totals != nil {
		c.totals[1].add(count)
		c.totals[0].add(byVia(count))
	}
	return nil
}

func (c *partCheck) finish() error {
	for c.page.UpTo != 0 {
		if err := c.nextPage(); err != nil {
			return err
		}
	}
	return forgedUnless(c.balance == 0 && (c.totals == nil || c.totals[0].agrees() && c.totals[1].agrees()))
}
