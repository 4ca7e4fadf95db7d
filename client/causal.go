package client

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// maxObserved bounds the tokens that wait for a node's reply to pass them.
const maxObserved = 1024

// causalToken is the highest of what nodes have replied and what the program has observed. The latter may
// be anything, so each is kept apart until a reply passes it, and a bad one can be dropped alone.
type causalToken struct {
	replied, highestObserved atomic.Uint64

	mu       sync.Mutex
	observed []uint64 // ascending
}

func (t *causalToken) get() uint64 { return max(t.replied.Load(), t.highestObserved.Load()) }

// heard takes the token of a node's reply.
func (t *causalToken) heard(after uint64) {
	for {
		seen := t.replied.Load()
		if after <= seen || t.replied.CompareAndSwap(seen, after) {
			return
		}
	}
}

func (t *causalToken) observe(after uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i, found := slices.BinarySearch(t.observed, after); !found {
		t.observed = slices.Insert(t.observed, i, after)
	}
	passed, _ := slices.BinarySearch(t.observed, t.replied.Load())
	t.keep(t.observed[max(passed, len(t.observed)-maxObserved):])
}

// dropIfRefused forgets the token that a request carried, and any above it, if e says that it is in the future, or no version.
// Even a node's own can be, after a restore or once clocks that ran ahead are put right.
func (t *causalToken) dropIfRefused(sent uint64, e *Error) {
	if e.GetCode() != CodeInvalid || !strings.HasPrefix(e.Message, "the causal token") && !strings.HasPrefix(e.Message, "Recant-After") {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	below, _ := slices.BinarySearch(t.observed, sent)
	t.keep(t.observed[:below])
	if seen := t.replied.Load(); seen >= sent {
		t.replied.CompareAndSwap(seen, 0)
	}
}

func (t *causalToken) keep(observed []uint64) {
	var highest uint64
	if t.observed = observed; len(observed) > 0 {
		highest = observed[len(observed)-1]
	}
	t.highestObserved.Store(highest)
}

// After returns the causal token: the highest version that the client has seen.
func (c *Client) After() Version { return Version(c.after.get()) }

// Observe orders the client's later calls after v, such as another client's [Client.After]. If a node finds v to
// be in the future, the calls that carried it fail as [CodeInvalid], and the client forgets it.
func (c *Client) Observe(v Version) { c.after.observe(uint64(v)) }
