// Package rowfeed passes the rows that a group applies to whoever keeps something in memory that follows from them.
//
// A row is queued in the same step that shows it to readers, and applying never waits for a feed. So a keeper that opens
// a feed, then reads the store, and then takes the feed's rows in order, misses nothing. A feed that would miss a row breaks.
package rowfeed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

// The reasons for which a feed breaks.
var (
	ErrReplaced = errors.New("the rows have been replaced")
	ErrBehind   = errors.New("too many rows are waiting")
	ErrClosed   = errors.New("the feed is closed")
)

// rowOverhead is what a queued row takes beside its bytes.
const rowOverhead = 64

// Row belongs to whoever takes it.
type Row struct {
	Key   string
	Value []byte
}

// Source is one group's feeds. The zero value has none.
type Source struct {
	mu    sync.Mutex
	feeds []*Feed
}

// Open returns a feed of the rows that are offered from now on, and wanted. It breaks once more than maxBytes wait.
func (s *Source) Open(wanted func(key string) bool, maxBytes int) *Feed {
	f := &Feed{source: s, wanted: wanted, maxBytes: maxBytes, arrived: make(chan struct{}, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.feeds = append(s.feeds, f)
	return f
}

// Offer keeps neither argument.
func (s *Source) Offer(key string, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.feeds {
		if f.Err() == nil && f.wanted(key) {
			f.add(Row{strings.Clone(key), bytes.Clone(value)})
		}
	}
}

// Replace breaks every feed.
func (s *Source) Replace() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.feeds {
		f.end(ErrReplaced)
	}
}

// Feed is a queue that one goroutine takes from, and any may wait for.
type Feed struct {
	source   *Source
	wanted   func(key string) bool
	maxBytes int
	arrived  chan struct{}
	broken   atomic.Pointer[error]

	// The rest is under the source's lock.
	queue []Row
	bytes int
	// offered counts the rows so far, and done those of them that have been dealt with.
	offered, done uint64
	// moved, unless it is nil, is closed when done rises or the feed breaks.
	moved chan struct{}
}

func (f *Feed) add(row Row) {
	if f.bytes += len(row.Key) + len(row.Value) + rowOverhead; f.bytes > f.maxBytes {
		f.end(ErrBehind)
		return
	}
	if f.queue, f.offered = append(f.queue, row), f.offered+1; len(f.queue) == 1 {
		wait.Nudge(f.arrived)
	}
}

func (f *Feed) end(reason error) {
	f.broken.CompareAndSwap(nil, &reason)
	f.queue = nil
	f.announce()
	wait.Nudge(f.arrived)
}

func (f *Feed) announce() {
	if f.moved != nil {
		close(f.moved)
		f.moved = nil
	}
}

// Err says why the feed is broken, if it is.
func (f *Feed) Err() error {
	if err := f.broken.Load(); err != nil {
		return *err
	}
	return nil
}

// Close breaks the feed. Any goroutine may call it.
func (f *Feed) Close() {
	s := f.source
	s.mu.Lock()
	defer s.mu.Unlock()
	f.end(ErrClosed)
	s.feeds = slices.DeleteFunc(s.feeds, func(other *Feed) bool { return other == f })
}

// Take says that the rows of the last call have been dealt with, and waits for more. If there are none yet it
// first calls level, during which no row can be applied. That must be quick, and must not call the store.
func (f *Feed) Take(ctx context.Context, level func()) ([]Row, error) {
	for {
		if rows, err := f.swap(level); len(rows) > 0 || err != nil {
			return rows, err
		}
		select {
		case <-f.arrived:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *Feed) swap(level func()) ([]Row, error) {
	f.source.mu.Lock()
	defer f.source.mu.Unlock()
	if err := f.Err(); err != nil {
		return nil, err
	}
	rows := f.queue
	f.queue, f.bytes, f.done = nil, 0, f.offered-uint64(len(rows))
	if f.announce(); len(rows) == 0 {
		level()
	}
	return rows, nil
}

// Await returns once every row that was offered before the call has been dealt with.
func (f *Feed) Await(ctx context.Context) error {
	mu := &f.source.mu
	mu.Lock()
	for goal := f.offered; f.done < goal && f.Err() == nil; mu.Lock() {
		if f.moved == nil {
			f.moved = make(chan struct{})
		}
		moved := f.moved
		mu.Unlock()
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	mu.Unlock()
	return f.Err()
}
