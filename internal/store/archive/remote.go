package archive

import (
	"container/list"
	"fmt"

	"github.com/harbor-mutual/recant/internal/store/column"
)

const (
	// tablePart stands for a bundle's table among the numbers of its pages.
	tablePart = -1
	// chunksPerRequest divides a long read, so that its requests share the wait and each is quick.
	chunksPerRequest = 16
	// With crowdedBytes on their way, a page that nobody has asked for is likely to leave the cache before it is wanted.
	crowdedBytes = 1 << 20
)

type partID struct {
	bundle hash
	number int
}

// part is a page or a table. data and err are set before ready is closed.
type part struct {
	id    partID
	bytes int64
	ready chan struct{}
	data  []byte
	err   error
	place *list.Element // in cache.order, once it has arrived
}

// cache has the parts that are on their way, and those that were used last. Archive.mu guards it.
type cache struct {
	parts                map[partID]*part
	order                list.List
	limit, held, awaited int64
}

// use returns a part that is here or on its way, or nil.
func (c *cache) use(id partID) *part {
	p := c.parts[id]
	if p != nil && p.place != nil {
		c.order.MoveToFront(p.place)
	}
	return p
}

// claim returns a part, and whether the caller must fetch it.
func (c *cache) claim(id partID, bytes int64) (p *part, fetch bool) {
	if p = c.use(id); p != nil {
		return p, false
	}
	p = &part{id: id, bytes: bytes, ready: make(chan struct{})}
	c.parts[id], c.awaited = p, c.awaited+bytes
	return p, true
}

// settle keeps no failure, so the next reader asks again.
func (a *Archive) settle(p *part, data []byte, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.cache
	p.data, p.err, c.awaited = data, err, c.awaited-p.bytes
	close(p.ready)
	if err != nil {
		a.Failures.Add(1)
		delete(c.parts, p.id)
		return
	}
	p.place, c.held = c.order.PushFront(p), c.held+p.bytes
	c.shrinkTo(c.limit)
}

func (c *cache) shrinkTo(limit int64) {
	for c.held > limit {
		oldest := c.order.Remove(c.order.Back()).(*part)
		delete(c.parts, oldest.id)
		c.held -= oldest.bytes
	}
}

// Forget empties the cache, so that later reads show what the archive holds now.
func (a *Archive) Forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cache.shrinkTo(0)
	clear(a.checked.tags)
}

// remote reads one bundle's segment.
type remote struct {
	archive *Archive
	bundle  Bundle
}

// Remote returns a reader of a bundle's segment.
func (a *Archive) Remote(b Bundle) column.Remote { return &remote{a, b} }

// ReadAt implements column.Remote.
func (r *remote) ReadAt(buf []byte, offset int64) error {
	end := offset + int64(len(buf))
	if offset < 0 || end > r.bundle.Size {
		return fmt.Errorf("%s has no bytes from %d to %d", r.bundle.Name(), offset, end)
	}
	for _, p := range r.start(offset, end) {
		select {
		case <-p.ready:
		default:
			done := r.archive.opts.Waiting()
			<-p.ready
			done()
		}
		if p.err != nil {
			return p.err
		}
		n := copy(buf, p.data[offset%pageBytes:])
		buf, offset = buf[n:], offset+int64(n)
	}
	return nil
}

// Has implements column.Remote.
func (r *remote) Has(offset, end int64) bool {
	a := r.archive
	a.mu.Lock()
	defer a.mu.Unlock()
	for number := int(offset / pageBytes); number < pagesIn(end); number++ {
		if p := a.cache.parts[partID{r.bundle.Hash, number}]; p == nil || p.place == nil {
			return false
		}
	}
	return true
}

// start returns the pages that hold a range, and at once asks for those that nobody has.
func (r *remote) start(offset, end int64) (pages []*part) {
	if offset >= end {
		return nil
	}
	a, first, last := r.archive, int(offset/pageBytes), pagesIn(end)-1
	a.mu.Lock()
	defer a.mu.Unlock()
	page := func(number int) *part { return a.cache.parts[partID{r.bundle.Hash, number}] }
	// A reader who goes from block to block would wait for each, so it gets the rest of the chunk too.
	if page(first-1) != nil && page(last) == nil && a.cache.awaited < crowdedBytes {
		end = min(int64(chunksIn(end))*chunkBytes, r.bundle.Size)
	}
	r.claim(first, pagesIn(end))
	for number := first; number <= last; number++ {
		pages = append(pages, page(number))
	}
	return pages
}
