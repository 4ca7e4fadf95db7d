package trace

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
)

// Memory bounds what all of a node's traces hold together.
type Memory struct {
	// Keys is how many keys' states are held. Others are read back from their rows as they come up.
	Keys int64
	// BacklogBytes is for the spans that wait to be saved. Past it, each part saves its own as soon as it can.
	BacklogBytes int64
	// SearchBytes is for the events that searches have found, and one that needs more gives up. What they leave takes passes' own events in windows.
	// Half as much again is for the news that the node is given.
	SearchBytes int64
	// WindowBytes is for the windows, in whichever groups, of the traces that the node drives. As it runs out they get smaller.
	WindowBytes int64

	keys, backlogs    atomic.Int64
	searches, windows held
	given             shelf
	sharing           *semaphore.Weighted
	decoding          singleflight.Group
	makeSharing       sync.Once
}

// held counts the passes that are under way apart from those at rest, and each kind has the whole bound.
// So no number of old rollbacks leaves a new one short.
type held struct{ underWay, atRest atomic.Int64 }

func (h *held) of(atRest bool) *atomic.Int64 {
	if atRest {
		return &h.atRest
	}
	return &h.underWay
}

// lease is one step's part of SearchBytes.
type lease struct {
	all        *atomic.Int64
	most, held int64
}

func (m *Memory) newLease(atRest bool) lease {
	return lease{all: m.searches.of(atRest), most: m.SearchBytes}
}

// raise reports whether there is room for the lease to be so many bytes.
func (c *lease) raise(bytes int64) bool {
	const grain = 1 << 16
	if bytes <= c.held {
		return true
	}
	more := bytes - c.held + grain
	if c.all == nil {
		return false
	} else if c.all.Add(more) > c.most {
		c.all.Add(-more)
		return false
	}
	c.held += more
	return true
}

func (c *lease) release() {
	if c.held > 0 {
		c.all.Add(-c.held)
	}
	c.held = 0
}

// leastWindowBytes is for each group when there is no room. Nobody waits for room, as a step can last for hours.
const leastWindowBytes = 32 << 10

// takeWindows returns how much of what it wants a step may read, which is half of what is free at most.
func (m *Memory) takeWindows(atRest bool, want, groups int) (bytes int, giveBack func()) {
	for used := m.windows.of(atRest); ; {
		was := used.Load()
		got := min(int64(want), max((m.WindowBytes-was)/2, int64(leastWindowBytes*max(groups, windowsPart))))
		if used.CompareAndSwap(was, was+got) {
			return int(got), func() { used.Add(-got) }
		}
	}
}

// takeShared waits for room for a step through a shared window, which the groups may have to read again for its pass.
// That cannot be made smaller. Only rollbacks at rest take such steps, and those have WindowBytes between them.
func (m *Memory) takeShared(ctx context.Context, w *Prepared) (giveBack func(), err error) {
	m.makeSharing.Do(func() { m.sharing = semaphore.NewWeighted(m.WindowBytes) })
	bytes := min(int64(w.Bytes), m.WindowBytes)
	if err := m.sharing.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { m.sharing.Release(bytes) }, nil
}
