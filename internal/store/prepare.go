package store

import (
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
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

// PrepareAllCaches is PrepareCache for a node that waits for it before it asks to lead, and includes the
// block cache. While the node leads nothing, it rests only enough to let the heap grow, which the system
// does not allow during a touch.
func (s *Store) PrepareAllCaches(ctx context.Context) {
	stored := int(s.StoredBytes())
	touches := []func() bool{func() bool { return s.blockCache.TouchNext(stored / 4) }}
	for i := range s.values {
		touches = append(touches, func() bool { return s.values[i].memory.TouchNext(stored / valueRings) })
	}
	for len(touches) > 0 && ctx.Err() == nil {
		touches = slices.DeleteFunc(touches, func(touch func() bool) bool {
			began := time.Now()
			more := touch()
			rest := time.Since(began) / 8
			if slices.ContainsFunc(s.Groups(), (*Group).leads) {
				rest = prepareRest * time.Since(began)
			}
			return !wait.Sleep(ctx, rest) || !more
		})
	}
}
