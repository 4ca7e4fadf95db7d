package arena

import (
	"runtime"
	"sync/atomic"
)

const hugePageBytes = 2 << 20

// Log is cache memory that is filled from its start. It has huge pages, since it is read at random and
// a page-table walk costs more than the read. A huge page's first touch takes from 0.1 ms to, in some
// virtual machines, 10 ms, and the caches are written under locks. So the pages just ahead of the
// writer are touched in the background.
type Log struct {
	Bytes   []byte
	touched atomic.Int64
}

// NewLog returns size zero bytes, which last as long as the Log is reachable.
func NewLog(size int) *Log {
	l := new(Log)
	l.Bytes = Make[byte](l, size)
	advisePages(l.Bytes, true)
	return l
}

// Reach says that the bytes below end are in use. An idle cache takes no more memory for it.
func (l *Log) Reach(end int) {
	if end < hugePageBytes/4 {
		return
	}
	if page := l.claim(end + min(end, 2*hugePageBytes)); page != nil {
		go l.touch(page)
	}
}

// TouchNext touches the next page, if that starts below end, and reports whether it did.
func (l *Log) TouchNext(end int) bool {
	page := l.claim(end)
	if page != nil {
		l.touch(page)
	}
	return page != nil
}

func (l *Log) claim(end int) []byte {
	from := l.touched.Load()
	to := min(from+hugePageBytes, int64(len(l.Bytes)))
	if from >= min(int64(end), to) || !l.touched.CompareAndSwap(from, to) {
		return nil
	}
	return l.Bytes[from:to]
}

func (l *Log) touch(page []byte) {
	populate(page)
	runtime.KeepAlive(l)
}
