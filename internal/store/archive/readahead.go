package archive

import "time"

// Read-ahead shares the link with the reads that callers wait for, and much of it is never wanted. So only a window of it is on
// its way at once: what the link has lately brought in windowTime. The rest queues, and a read that is wanted never does.
const (
	// windowTime is well over any round trip, or a distant archive would pass for a narrow one.
	windowTime               = 2 * time.Second
	firstWindow, leastWindow = 32 * chunkBytes, 2 * chunkBytes
	// A wish that has queued for wishLasts is dropped, as its reader has most likely gone.
	wishLasts = 5 * time.Second
)

// readAhead has the pages that may soon be wanted, and have not been asked for. Archive.mu guards it.
type readAhead struct {
	window int64
	queue  []wish
	// wished and bytes describe the queue.
	wished map[partID]bool
	bytes  int64
}

type wish struct {
	from   *remote
	number int
	made   time.Time
}

func (w wish) id() partID   { return partID{w.from.bundle.Hash, w.number} }
func (w wish) bytes() int64 { return w.from.bundle.pageSize(w.number) }

func (q *readAhead) push(w wish) {
	q.queue, q.wished[w.id()], q.bytes = append(q.queue, w), true, q.bytes+w.bytes()
}

func (q *readAhead) pop() wish {
	w := q.queue[0]
	q.queue, q.bytes = q.queue[1:], q.bytes-w.bytes()
	delete(q.wished, w.id())
	return w
}

// measure is told what the link brought while one request lasted. A quick one may have left the link idle, so it only widens the window.
func (q *readAhead) measure(bytes int64, took time.Duration) {
	window := max(int64(float64(bytes)*float64(windowTime)/float64(max(took, time.Microsecond))), leastWindow)
	if took > windowTime || window > q.window {
		q.window = window
	}
}

// Prefetch implements column.Remote. It stops where what is to come would push itself out of the cache.
func (r *remote) Prefetch(offset, end int64) {
	a, now := r.archive, time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	lacks := func(w wish) bool { return a.cache.use(w.id()) == nil && !a.ahead.wished[w.id()] }
	for number := int(offset / pageBytes); offset < end && number < pagesIn(end) && a.cache.awaited+a.ahead.bytes < a.cache.limit/2; number++ {
		if !lacks(wish{r, number, now}) {
			continue
		}
		s := r.checkable(number, number+1)
		for w := (wish{r, s.first, now}); w.number < s.end; w.number++ {
			if lacks(w) {
				a.ahead.push(w)
			}
		}
	}
	a.readOn()
}

// readOn asks for as much of the queue as the window allows, and for neighbours together. It needs mu.
func (a *Archive) readOn() {
	for q := &a.ahead; len(q.queue) > 0 && a.cache.awaited < q.window; {
		first := q.pop()
		if time.Since(first.made) >= wishLasts {
			continue
		}
		end, limit := first.number+1, first.number+pagesPerChunk*min(chunksPerRequest, chunksIn(q.window/2))
		for end < limit && len(q.queue) > 0 && q.queue[0].id() == (partID{first.id().bundle, end}) {
			end = q.pop().number + 1
		}
		first.from.claim(first.number, end)
	}
}

// timeFetch is called as a request for pages begins, and its result once they are settled.
func (a *Archive) timeFetch() (done func()) {
	began, arrived := time.Now(), a.arrived.Load()
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.ahead.measure(a.arrived.Load()-arrived, time.Since(began))
		a.readOn()
	}
}
