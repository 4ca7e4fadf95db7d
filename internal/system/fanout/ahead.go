package fanout

import (
	"slices"
	"strings"
	"sync"
	"time"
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
// so a caller who comes back for the next page has several fetched at once. The zero ReadAhead is ready for use.
type ReadAhead[Row keyedRow] struct {
	mu   sync.Mutex
	held []*surplus[Row] // oldest first
}

// surplus is all of a list's rows from one key up to next, or to the end if that is empty.
type surplus[Row keyedRow] struct {
	list, from, next string
	rows             []Row
	expiry           *time.Timer
}

// FillPage is the function of that name. list must differ wherever the rows could, or the right to see them.
// No row is returned twice, so the caller may change them.
func (a *ReadAhead[Row]) FillPage(list, from string, limit uint32, fetch Fetch[Row]) ([]Row, string, error) {
	if limit < leastRowsAhead {
		return FillPage(from, limit, fetch)
	}
	s, want := a.take(list, from), pagesAhead*limit
	if s == nil {
		s, want = &surplus[Row]{list: list}, 0
	}
	page, next, err := FillPage(from, limit, func(from string, limit uint32) ([]Row, string, error) {
		if len(s.rowsFrom(from)) == 0 {
			rows, next, err := fetch(from, max(want, limit))
			if err != nil {
				return nil, "", err
			}
			s.rows, s.next = slices.Concat(s.rows, rows), next
		}
		rows := s.rowsFrom(from)
		if len(rows) > int(limit) {
			return rows[:limit], rows[limit].GetKey(), nil
		}
		return rows, s.next, nil
	})
	if next != "" {
		a.hold(&surplus[Row]{list: list, from: next, next: s.next, rows: slices.Clone(s.rowsFrom(next))})
	}
	return page, next, err
}

func (s *surplus[Row]) rowsFrom(key string) []Row {
	i, _ := slices.BinarySearchFunc(s.rows, key, func(row Row, key string) int { return strings.Compare(row.GetKey(), key) })
	return s.rows[i:]
}

func (a *ReadAhead[Row]) hold(s *surplus[Row]) {
	a.mu.Lock()
	defer a.mu.Unlock()
	list, from := s.list, s.from // the timer must not keep the rows
	s.expiry = time.AfterFunc(keepAheadFor, func() { a.take(list, from) })
	if a.held = append(a.held, s); len(a.held) > mostListsAhead {
		a.remove(0)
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
