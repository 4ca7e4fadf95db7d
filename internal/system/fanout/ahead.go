package fanout

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/contain"
)

const (
	// pagesAhead are fetched together, for a caller whose pages have leastRowsAhead or more.
	pagesAhead, leastRowsAhead = 8, 1000
	// A node holds rows for mostListsAhead lists, and for keepAheadFor each.
	mostListsAhead, keepAheadFor = 4, 10 * time.Second
	// FetchBytes is for all the groups' replies to one fetch. Each stops once it has passed its share.
	FetchBytes = 16 << 20
)

// ReadAhead fills the pages of lists that never change. Each fetch costs every group a search and waits for the slowest,
// so a caller who comes back for the next page has several fetched at once, and the next
// several while it reads those. The zero ReadAhead is ready for use.
type ReadAhead[Row keyedRow] struct {
	mu   sync.Mutex
	held []*surplus[Row] // oldest first
}

// surplus is all of a list's rows from one key up to next, or to the end if that is empty.
type surplus[Row keyedRow] struct {
	list, from, next string
	rows             []Row
	expiry           *time.Timer
	// coming is nil, or a fetch from next.
	coming *coming[Row]
}

// coming is a fetch that nobody waits for yet. Its results are set once done is closed.
type coming[Row any] struct {
	done   chan struct{}
	cancel context.CancelFunc
	rows   []Row
	next   string
	err    error
}

// FetchIn is a Fetch that may outlast the call that it was made for.
type FetchIn[Row any] = func(ctx context.Context, from string, limit uint32) (rows []Row, next string, _ error)

// FillPage is the function of that name. list must differ wherever the rows could, or the right to see them.
// No row is returned twice, so the caller may change them.
func (a *ReadAhead[Row]) FillPage(ctx context.Context, list, from string, limit uint32, fetch FetchIn[Row]) ([]Row, string, error) {
	if limit < leastRowsAhead {
		return FillPage(from, limit, func(from string, limit uint32) ([]Row, string, error) { return fetch(ctx, from, limit) })
	}
	s, want := a.take(list, from), pagesAhead*limit
	if s == nil {
		s, want = &surplus[Row]{list: list}, 0
	}
	page, next, err := FillPage(from, limit, func(from string, limit uint32) ([]Row, string, error) {
		if len(s.rowsFrom(from)) == 0 {
			if err := s.extend(ctx, from, max(want, limit), fetch); err != nil {
				return nil, "", err
			}
		}
		rows := s.rowsFrom(from)
		if len(rows) > int(limit) {
			return rows[:limit], rows[limit].GetKey(), nil
		}
		return rows, s.next, nil
	})
	if next == "" {
		s.drop()
		return page, next, err
	}
	rest := &surplus[Row]{list: list, from: next, next: s.next, rows: slices.Clone(s.rowsFrom(next)), coming: s.coming}
	if want > 0 && rest.next != "" && rest.coming == nil {
		rest.coming = begin(ctx, rest.next, want, fetch)
	}
	a.hold(rest)
	return page, next, err
}

func begin[Row any](ctx context.Context, from string, limit uint32, fetch FetchIn[Row]) *coming[Row] {
	c := &coming[Row]{done: make(chan struct{})}
	ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(c.done)
		defer contain.Panic(&c.err)
		c.rows, c.next, c.err = fetch(ctx, from, limit)
	}()
	return c
}

// extend adds rows from a key on, where it has none. If the fetch that was begun ahead has failed, the cause may have passed, so it makes another.
func (s *surplus[Row]) extend(ctx context.Context, from string, limit uint32, fetch FetchIn[Row]) error {
	defer s.drop()
	if c := s.coming; c != nil {
		select {
		case <-c.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if c.err == nil {
			s.rows, s.next = slices.Concat(s.rows, c.rows), c.next
			return nil
		}
	}
	rows, next, err := fetch(ctx, from, limit)
	if err == nil {
		s.rows, s.next = slices.Concat(s.rows, rows), next
	}
	return err
}

// drop ends any fetch that was begun ahead.
func (s *surplus[Row]) drop() {
	if s != nil && s.coming != nil {
		s.coming.cancel()
		s.coming = nil
	}
}

func (s *surplus[Row]) rowsFrom(key string) []Row {
	i, _ := slices.BinarySearchFunc(s.rows, key, func(row Row, key string) int { return strings.Compare(row.GetKey(), key) })
	return s.rows[i:]
}

func (a *ReadAhead[Row]) hold(s *surplus[Row]) {
	a.mu.Lock()
	defer a.mu.Unlock()
	list, from := s.list, s.from // the timer must not keep the rows
	s.expiry = time.AfterFunc(keepAheadFor, func() { a.take(list, from).drop() })
	if a.held = append(a.held, s); len(a.held) > mostListsAhead {
		a.remove(0).drop()
	}
}

// take returns nil if nothing is held from that key on.
func (a *ReadAhead[Row]) take(list, from string) *surplus[Row] {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := slices.IndexFunc(a.held, func(s *surplus[Row]) bool { return s.from == from && s.list == list }); i >= 0 {
		return a.remove(i)
	}
	return nil
}

func (a *ReadAhead[Row]) remove(i int) *surplus[Row] {
	s := a.held[i]
	s.expiry.Stop()
	a.held = slices.Delete(a.held, i, i+1)
	return s
}
