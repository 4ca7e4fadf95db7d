package marks

import "sync/atomic"

// keyBytes is what a marked key takes just after its map and the filter have grown.
const keyBytes = 36

// Room bounds the marks of all of a node's replicas.
type Room struct {
	// filters is for those of the keys that marks has no room for.
	marks, filters allowance
	half           int64
}

// NewRoom returns room of that many bytes.
func NewRoom(bytes int64) *Room {
	r := new(Room)
	r.marks.Store(bytes - bytes/4)
	r.filters.Store(bytes / 4)
	r.half = r.marks.Load() / 2
	return r
}

// HalfTaken reports whether marks have more than half of their room.
func (r *Room) HalfTaken() bool { return r.marks.Load() < r.half }

// allowance is the bytes that are left.
type allowance struct{ atomic.Int64 }

// share is what one group holds of an allowance.
type share struct {
	of   *allowance
	held int64
}

func (s *share) has(bytes int64) bool { return s.of.Load() >= bytes }

// take gives back if bytes is negative.
func (s *share) take(bytes int64) {
	s.of.Add(-bytes)
	s.held += bytes
}
