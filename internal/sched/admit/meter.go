package admit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// ErrNoRoom ends an attempt at a read that has outgrown the spare memory. Whoever made the Meter
// waits for more, and runs the read again. So none waits with values in hand, in a turn or under a lock.
var ErrNoRoom = errors.New("the node has no spare memory for the read")

// Meter reserves memory for what replicas read, as they read it. It is safe for concurrent use, and a
// nil one allows everything.
type Meter struct {
	used, allowed atomic.Int64

	mu       sync.Mutex
	reserved Reservation
	// waited says that the most that the read can need is reserved.
	waited bool
}

// Meter returns one that holds nothing yet.
func (p *Pool) Meter(caller string) *Meter {
	m := &Meter{reserved: p.Reservation(caller)}
	m.allowed.Store(freeBytes)
	return m
}

// Take counts size more bytes that are about to be kept, or returns ErrNoRoom.
func (m *Meter) Take(size int) error {
	if m == nil {
		return nil
	}
	used := m.used.Add(int64(size))
	if used <= m.allowed.Load() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.waited && !m.reserved.Try(used+freeBytes) {
		return ErrNoRoom
	}
	m.allowed.Store(m.reserved.Bytes())
	return nil
}

// Wait reserves the most that the read can need. After that, Take does not fail.
func (m *Meter) Wait(ctx context.Context, most int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.reserved.Wait(ctx, int64(most))
	m.waited = err == nil
	return err
}

// Holds reports whether there is anything to release.
func (m *Meter) Holds() bool {
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reserved.Bytes() > 0
}

// Release gives back whatever is reserved.
func (m *Meter) Release() {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.reserved.Release()
	}
}

type meterKey struct{}

// WithMeter lends a meter to a call's handlers.
func WithMeter(ctx context.Context, m *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// MeterOf returns the meter that was lent, or nil.
func MeterOf(ctx context.Context) *Meter {
	m, _ := ctx.Value(meterKey{}).(*Meter)
	return m
}

// ValueBuffers is how many buffers of a value's size it takes to build values from history and compare them.
const ValueBuffers = 8

// Buffers counts the memory of one goroutine that works through many values, and keeps none.
type Buffers struct {
	Meter   *Meter
	largest int
}

// Fit counts buffers that have grown to a value of size bytes, or returns ErrNoRoom.
func (b *Buffers) Fit(size int) error {
	if size <= b.largest {
		return nil
	}
	grown := size - b.largest
	b.largest = size
	return b.Meter.Take(ValueBuffers * grown)
}
