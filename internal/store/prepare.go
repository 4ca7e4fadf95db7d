package store

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/wait"
)

// A page's first touch cannot be cut into slices, so the rest after it is prepareRest times as long.
const prepareRest = 3

// PrepareCache has the system supply the value cache with as much memory as the store has data. Call it
// on a node that may soon lead. A new leader's reads all miss, and the rings fill at one pace, so people
// would otherwise wait for a huge page in each ring at once.
func (s *Store) PrepareCache(ctx context.Context) {
	if !s.preparing.TryLock() {
		return
	}
	defer s.preparing.Unlock()
	for more := true; more; {
		more = false
		ringBytes := int(s.StoredBytes() / valueRings)
		for i := range s.values {
			began := time.Now()
			more = s.values[i].memory.TouchNext(ringBytes) || more
			if !wait.Sleep(ctx, prepareRest*time.Since(began)) {
				return
			}
		}
	}
}
