// Package archivetest has an archive in memory that fails and lies on demand.
package archivetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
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
}

// Open ignores the location.
func (m *Memory) Open(string) (shelf.Shelf, error) { return m, nil }

// Set changes the fault.
func (m *Memory) Set(f Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = f
}

// Reads counts the requests to read, whether or not they failed.
func (m *Memory) Reads() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads
}

// Bundles returns the bundles by name. They must not be changed.
func (m *Memory) Bundles() map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	bundles := maps.Clone(m.objects)
	maps.DeleteFunc(bundles, func(name string, _ []byte) bool { return !strings.HasPrefix(name, "bundles/") })
	return bundles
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
	if fault == Garbling {
		data = bytes.Clone(data)
		for i := 0; i < len(data); i += 16 {
			data[i] ^= 1
		}
	}
	return data[:min(int64(len(data)), limit)], err
}

// ReadAt implements shelf.Shelf.
func (m *Memory) ReadAt(ctx context.Context, name string, buf []byte, offset int64) error {
	data, err := m.Get(ctx, name, offset+int64(len(buf)))
	if err == nil && copy(buf, data[min(offset, int64(len(data))):]) < len(buf) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// List implements shelf.Shelf. An archive is never listed.
func (m *Memory) List(context.Context, string) (map[string]int64, error) {
	return nil, errors.ErrUnsupported
}
