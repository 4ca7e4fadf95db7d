// Package archivetest has an archive in memory that fails and lies on demand.
package archivetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// Fault is how a Memory misbehaves.
type Fault string

// The faults.
const (
	Sound Fault = ""
	// Down refuses every request, and Silent answers none.
	Down   Fault = "down"
	Silent Fault = "silent"
	// Full refuses writes, and Forgetful acknowledges them and keeps nothing.
	Full      Fault = "full"
	Forgetful Fault = "forgetful"
	// Garbling changes a bit of all that is read.
	Garbling Fault = "garbling"
)

// Faults lists them, but for Sound.
var Faults = []Fault{Down, Silent, Full, Forgetful, Garbling}

// Memory is a shelf.Shelf. The zero value is empty and sound.
type Memory struct {
	// Latency is added to each request.
	Latency time.Duration

	mu      sync.Mutex
	objects map[string][]byte
	fault   Fault
	reads   int
	refused map[string]bool
	// All replies share a link of rate bytes a second, unless that is zero. It is taken until busyUntil, and has carried sent.
	rate, sent int64
	busyUntil  time.Time
}

// Open ignores the location.
func (m *Memory) Open(string) (shelf.Shelf, error) { return m, nil }

// Set changes the fault.
func (m *Memory) Set(f Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = f
}

// Refuse denies every read of some objects, and of no others.
func (m *Memory) Refuse(names ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refused = map[string]bool{}
	for _, name := range names {
		m.refused[name] = true
	}
}

// Throttle has all parts that are read share a link of so many bytes a second. Zero lifts the limit.
func (m *Memory) Throttle(rate int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rate = rate
}

// Sent counts the bytes that ReadPart has given.
func (m *Memory) Sent() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sent
}

// Reads counts the requests to read, whether or not they failed.
func (m *Memory) Reads() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads
}

// Bundles returns the bundles by name. They must not be changed.
func (m *Memory) Bundles() map[string][]byte { return m.Under("bundles/") }

// Under returns the objects whose names have a prefix.
func (m *Memory) Under(prefix string) map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	objects := maps.Clone(m.objects)
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return !strings.HasPrefix(name, prefix) })
	return objects
}

// Replace changes an object, or with nil deletes it, whatever the fault.
func (m *Memory) Replace(name string, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	if m.objects[name] = bytes.Clone(data); data == nil {
		delete(m.objects, name)
	}
}

func (m *Memory) begin(ctx context.Context) (Fault, error) {
	for {
		m.mu.Lock()
		fault := m.fault
		m.mu.Unlock()
		pause := m.Latency
		if fault == Silent {
			pause = 100 * time.Millisecond
		}
		// A timer that is already due runs in its caller. Two of those at once in a bubble crash the race detector.
		if ctx.Err() != nil || pause > 0 && !wait.Sleep(ctx, pause) {
			return fault, ctx.Err()
		}
		if fault == Down {
			return fault, errors.New("connection refused")
		} else if fault != Silent {
			return fault, nil
		}
	}
}

// Put implements shelf.Shelf.
func (m *Memory) Put(ctx context.Context, name string, data []byte) error {
	fault, err := m.begin(ctx)
	if fault == Full {
		return errors.New("no space left")
	}
	if err == nil && fault != Forgetful {
		m.Replace(name, data)
	}
	return err
}

// Get implements shelf.Shelf.
func (m *Memory) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	fault, err := m.begin(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	data, found := m.objects[name]
	if m.reads++; err == nil && !found {
		err = fs.ErrNotExist
	}
	if err == nil && m.refused[name] {
		return nil, errors.New("access denied")
	}
	if fault == Garbling {
		data = bytes.Clone(data)
		for i := 0; i < len(data); i += 16 {
			data[i] ^= 1
		}
	}
	return data[:min(int64(len(data)), limit)], err
}

// ReadPart implements shelf.Shelf.
func (m *Memory) ReadPart(ctx context.Context, name string, offset, length int64, w io.Writer) error {
	data, err := m.Get(ctx, name, offset+length)
	if err != nil {
		return err
	}
	if int64(len(data)) < offset+length {
		return io.ErrUnexpectedEOF
	}
	for packet := range slices.Chunk(data[offset:], 16<<10) {
		if pause := m.send(len(packet)); pause > 0 && !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
		if _, err := w.Write(packet); err != nil {
			return err
		}
	}
	return nil
}

// send returns how long some bytes take to cross the link, behind those that already wait for it.
func (m *Memory) send(bytes int) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sent += int64(bytes); m.rate == 0 {
		return 0
	}
	takes := max(time.Until(m.busyUntil), 0) + time.Duration(bytes)*time.Second/time.Duration(m.rate)
	m.busyUntil = time.Now().Add(takes)
	return takes
}

// List implements shelf.Shelf. An archive is never listed.
func (m *Memory) List(context.Context, string) (map[string]int64, error) {
	return nil, errors.ErrUnsupported
}
