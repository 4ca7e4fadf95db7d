package archive

import (
	"container/list"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/store/column"
)

const (
	// tablePart stands for a bundle's table among the numbers of its chunks.
	tablePart = -1
	// chunksPerRequest divides a long read, so that its requests share the wait and each is quick.
	chunksPerRequest = 16
)

type partID struct {
	bundle hash
	number int
}

// part is a chunk or a table. data and err are set before ready is closed.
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
		n := copy(buf, p.data[offset%chunkBytes:])
		buf, offset = buf[n:], offset+int64(n)
	}
	return nil
}

// Has implements column.Remote.
func (r *remote) Has(offset, end int64) bool {
	a := r.archive
	a.mu.Lock()
	defer a.mu.Unlock()
	for number := int(offset / chunkBytes); number < chunksIn(end); number++ {
		if p := a.cache.parts[partID{r.bundle.Hash, number}]; p == nil || p.place == nil {
			return false
		}
	}
	return true
}

// start returns the chunks that hold a range, and at once asks for those that nobody has.
func (r *remote) start(offset, end int64) []*part {
	if offset >= end {
		return nil
	}
	r.archive.mu.Lock()
	defer r.archive.mu.Unlock()
	return r.claim(int(offset/chunkBytes), chunksIn(end))
}

// claim is start for a caller who holds Archive.mu. The table is asked for beside the chunks, so a first read takes one round trip.
func (r *remote) claim(first, end int) (parts []*part) {
	a, b := r.archive, r.bundle
	var runs [][]*part
	for number, joins := first, false; number < end; number++ {
		p, fetch := a.cache.claim(partID{b.Hash, number}, b.chunkSize(number))
		if last := len(runs) - 1; fetch && joins && len(runs[last]) < chunksPerRequest {
			runs[last] = append(runs[last], p)
		} else if fetch {
			runs = append(runs, []*part{p})
		}
		parts, joins = append(parts, p), fetch
	}
	if len(runs) == 0 {
		return parts
	}
	table, fetch := a.cache.claim(partID{b.Hash, tablePart}, int64(TableBytes(b.Size)))
	if fetch {
		go r.fetchTable(table)
	}
	for _, run := range runs {
		go r.fetchChunks(table, run)
	}
	return parts
}

func (r *remote) fetchTable(table *part) {
	var data []byte
	err := r.archive.anywhere(r.bundle, func(location string) (err error) {
		if data, err = r.archive.readPart(location, r.bundle, r.bundle.Size, table.bytes); err == nil && sha256.Sum256(data) != r.bundle.TableHash {
			return ErrBad
		}
		return err
	})
	r.archive.settle(table, data, err)
}

func (r *remote) fetchChunks(table *part, run []*part) {
	first, length := run[0].id.number, int64(len(run)-1)*chunkBytes+run[len(run)-1].bytes
	chunks, done := make([][]byte, len(run)), r.archive.timeFetch()
	err := r.archive.anywhere(r.bundle, func(location string) error {
		data, err := r.archive.readPart(location, r.bundle, int64(first)*chunkBytes, length)
		if <-table.ready; err != nil || table.err != nil {
			return err
		}
		for i := range run {
			// Each has its own memory, or one that stayed in the cache would keep its neighbours'.
			if chunks[i] = slices.Clone(data[i*chunkBytes:][:run[i].bytes]); !matches(table.data, first+i, chunks[i]) {
				return ErrBad
			}
		}
		return nil
	})
	if err == nil {
		err = table.err
	}
	for i, p := range run {
		r.archive.settle(p, chunks[i], err)
	}
	done()
}
