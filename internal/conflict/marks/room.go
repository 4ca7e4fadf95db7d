package marks

import "sync/atomic"

// keyBytes is what a marked key takes just after its map and the filter have grown.
const keyBytes = 36

// Room bounds the marks of all the groups that a node leads.
type Room struct {
	// filters is for those of the keys that marks has no room for.
	marks, filters allowance
}

// NewRoom returns room of that many bytes.
func NewRoom(bytes int64) *Room {
	r := new(Room)
	r.marks.Store(bytes - bytes/4)
	r.filters.Store(bytes / 4)
	return r
}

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
