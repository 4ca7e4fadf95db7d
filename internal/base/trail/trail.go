// Package trail names a caller's request, and notes what it waited for, so that a slow one can be found and explained.
// A request that waits for nothing long pays for one allocation. See journal/finding-a-call.md.
package trail

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// Notable is the shortest wait that is worth a note.
const Notable = 10 * time.Millisecond

// A trail keeps mostWaits kinds of wait, and shows the longest shownWaits.
const mostWaits, shownWaits = 64, 4

// traceparent is W3C Trace Context's. A later version may add fields.
var traceparent = regexp.MustCompile(`^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-[0-9a-f]{2}($|-)`)

// traceOf returns the trace's ID in a sound traceparent.
func traceOf(header string) (id string, sound bool) {
	found := traceparent.FindStringSubmatch(header)
	if found == nil {
		return "", false
	}
	version, id, parent, more := found[1], found[2], found[3], found[4]
	return id, version != "ff" && (version != "00" || more == "") && strings.Trim(id, "0") != "" && strings.Trim(parent, "0") != ""
}

// NewID returns the trace's ID from the values of a traceparent header or, if it has no sound one, 32 random digits.
func NewID(parents []string) string {
	if len(parents) == 1 {
		if id, sound := traceOf(parents[0]); sound {
			return id
		}
	}
	var random [16]byte
	binary.BigEndian.PutUint64(random[:], rand.Uint64())
	binary.BigEndian.PutUint64(random[8:], rand.Uint64())
	return hex.EncodeToString(random[:])
}

// Trail is one request's context. It is safe for concurrent use.
type Trail struct {
	context.Context
	id string
	// number is the request's own in a stream, or zero.
	number uint64

	mu    sync.Mutex
	waits []wait
}

type wait struct {
	what  string
	times int
	sum   time.Duration
}

type key struct{}

// Begin returns the context for a request.
func Begin(ctx context.Context, id string, number uint64) *Trail {
	return &Trail{Context: ctx, id: id, number: number}
}

// Value implements context.Context.
func (t *Trail) Value(k any) any {
	if k == (key{}) {
		return t
	}
	return t.Context.Value(k)
}

// Of returns nil for the node's own work.
func Of(ctx context.Context) *Trail {
	t, _ := ctx.Value(key{}).(*Trail)
	return t
}

// ID returns the request's.
func (t *Trail) ID() string {
	if t.number == 0 {
		return t.id
	}
	return fmt.Sprint(t.id, "-", t.number)
}

// Note adds the time since a moment to a request's trail, if that is notable. What it says must hold nothing of a record.
func Note(ctx context.Context, since time.Time, what func() string) {
	if took := time.Since(since); took >= Notable {
		if t := Of(ctx); t != nil {
			t.add(what(), took)
		}
	}
}

func (t *Trail) add(what string, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.waits, func(w wait) bool { return w.what == what }); i >= 0 {
		t.waits[i].times, t.waits[i].sum = t.waits[i].times+1, t.waits[i].sum+took
	} else if len(t.waits) < mostWaits {
		t.waits = append(t.waits, wait{what, 1, took})
	} else if least := &t.waits[len(t.longestFirst())-1]; took > least.sum {
		*least = wait{what, 1, took}
	}
}

func (t *Trail) longestFirst() []wait {
	slices.SortStableFunc(t.waits, func(a, b wait) int { return cmp.Compare(b.sum, a.sum) })
	return t.waits
}

// Waits describes the longest. They may have overlapped.
func (t *Trail) Waits() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var parts []string
	for _, w := range t.longestFirst()[:min(len(t.waits), shownWaits)] {
		part := fmt.Sprintf("%v for %s", w.sum.Round(time.Millisecond), w.what)
		if w.times > 1 {
			part += fmt.Sprintf(", %d times", w.times)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}
