package fanout

import (
	"slices"
	"sync"
	"time"
)

// A node holds mostListsAhead lists between their pages, for keepAheadFor each.
const mostListsAhead, keepAheadFor = 4, 10 * time.Second

// Shelf holds lists until their callers come for the next page. The zero Shelf is ready for use.
type Shelf[List interface{ Close() }] struct {
	mu   sync.Mutex
	held []shelved[List] // oldest first
}

type shelved[List any] struct {
	name   string
	list   List
	expiry *time.Timer
}

// Put closes a list unless it is soon taken. Names must differ wherever the next rows could, or the right to see them.
func (s *Shelf[List]) Put(name string, list List) {
	s.mu.Lock()
	defer s.mu.Unlock()
	expiry := time.AfterFunc(keepAheadFor, func() {
		if list, ok := s.Take(name); ok {
			list.Close()
		}
	})
	if s.held = append(s.held, shelved[List]{name, list, expiry}); len(s.held) > mostListsAhead {
		s.remove(0).Close()
	}
}

// Take returns a list for the caller alone.
func (s *Shelf[List]) Take(name string) (list List, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.held, func(h shelved[List]) bool { return h.name == name }); i >= 0 {
		return s.remove(i), true
	}
	return list, false
}

func (s *Shelf[List]) remove(i int) List {
	h := s.held[i]
	h.expiry.Stop()
	s.held = slices.Delete(s.held, i, i+1)
	return h.list
}
