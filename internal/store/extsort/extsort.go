// Package extsort sorts more items than fit in memory, through one file that it writes and reads in order.
package extsort

import (
	"container/heap"
	"io"
	"slices"
	"unsafe"
)

// Item is ordered by its words, first to last.
type Item [3]uint64

func compare(a, b Item) int { return slices.Compare(a[:], b[:]) }

func bytesOf(items []Item) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(Item{})))
}

// pieceItems are sorted, written or read between two steps. That takes under a millisecond.
const pieceItems = 4096

// File is empty at first, and is nobody else's.
type File interface {
	io.WriteCloser
	io.ReaderAt
}

// Sorter is for one goroutine. After an error, or after Each, only Close may be called.
type Sorter struct {
	// Limit is about the most items to keep in memory. Merging takes 4,096 more for each Limit that were added.
	Limit int
	// Create is called once there are more than that.
	Create func() (File, error)
	// Step is called between small pieces of work, which stop at its error.
	Step func() error

	file    File
	written int64
	// open is not yet sorted, held are in memory, and stored are in the file.
	open         []Item
	held, stored runs
}

// run is some sorted items: those in hand, and then those of the file from offset to end.
type run struct {
	items, buffer []Item
	offset, end   int64
}

// Add takes an item.
func (s *Sorter) Add(item Item) error {
	piece := min(pieceItems, s.Limit)
	if s.open = append(s.open, item); len(s.open) < piece {
		return nil
	}
	if s.closePiece(); len(s.held)*piece < s.Limit {
		return s.Step()
	}
	return s.spill()
}

func (s *Sorter) closePiece() {
	slices.SortFunc(s.open, compare)
	s.held, s.open = append(s.held, &run{items: s.open}), nil
}

func (s *Sorter) spill() error {
	if s.file == nil {
		file, err := s.Create()
		if err != nil {
			return err
		}
		s.file = file
	}
	start := s.written
	err := s.merge(s.held, func(items []Item) error {
		n, err := s.file.Write(bytesOf(items))
		s.written += int64(n)
		return err
	})
	s.held, s.stored = nil, append(s.stored, &run{offset: start, end: s.written})
	return err
}

// Each visits all the items in order, some at a time. They last until visit returns.
func (s *Sorter) Each(visit func([]Item) error) error {
	s.closePiece()
	return s.merge(append(s.held, s.stored...), visit)
}

func (s *Sorter) merge(all runs, visit func([]Item) error) error {
	var left runs
	for _, r := range all {
		if err := s.refill(r); err != nil {
			return err
		}
		if len(r.items) > 0 {
			heap.Push(&left, r)
		}
	}
	for next := make([]Item, 0, pieceItems); len(left) > 0; {
		r := left[0]
		next, r.items = append(next, r.items[0]), r.items[1:]
		if err := s.refill(r); err != nil {
			return err
		}
		if len(r.items) > 0 {
			heap.Fix(&left, 0)
		} else {
			heap.Pop(&left)
		}
		if len(next) < pieceItems && len(left) > 0 {
			continue
		}
		if err := s.Step(); err != nil {
			return err
		}
		if err := visit(next); err != nil {
			return err
		}
		next = next[:0]
	}
	return nil
}

// refill reads more of a run that has no item in hand.
func (s *Sorter) refill(r *run) error {
	if len(r.items) > 0 || r.offset == r.end {
		return nil
	}
	count := int(min(pieceItems, (r.end-r.offset)/int64(unsafe.Sizeof(Item{}))))
	r.buffer = slices.Grow(r.buffer[:0], count)[:count]
	data := bytesOf(r.buffer)
	if n, err := s.file.ReadAt(data, r.offset); n < len(data) {
		return err
	}
	r.items, r.offset = r.buffer, r.offset+int64(len(data))
	return s.Step()
}

// Close closes the file, if there is one.
func (s *Sorter) Close() {
	if s.file != nil {
		_ = s.file.Close() // nobody wants its bytes
	}
}

// runs is a heap by their first items.
type runs []*run

func (h runs) Len() int           { return len(h) }
func (h runs) Less(i, j int) bool { return compare(h[i].items[0], h[j].items[0]) < 0 }
func (h runs) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)        { *h = append(*h, r.(*run)) }

func (h *runs) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
