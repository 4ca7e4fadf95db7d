package store

import "sync"

var spillBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Spill is reusable memory for values that are built only to be found too large. A flood of reads
// would otherwise make garbage faster than it can be collected.
type Spill struct {
	// Over is the size above which the reader will not keep a value.
	Over     int
	borrowed []*[]byte
}

// Room is a Room. What it gives for a value of more than Over bytes lasts only until Release.
func (s *Spill) Room(size int) []byte {
	if size <= s.Over {
		return nil
	}
	buf := spillBuffers.Get().(*[]byte)
	if cap(*buf) < size {
		*buf = make([]byte, 0, size+size/8)
	}
	s.borrowed = append(s.borrowed, buf)
	return *buf
}

// Release gives the memory to other reads.
func (s *Spill) Release() {
	for _, buf := range s.borrowed {
		spillBuffers.Put(buf)
	}
	s.borrowed = nil
}
