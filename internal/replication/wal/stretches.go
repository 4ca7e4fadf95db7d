package wal

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A node that returns asks for all its groups at once, and each group's Reader passes through the same files. So they share
// the stretches that were read last. Whichever is in front does the reading, which keeps the others close behind it.

// sharedStretches hold about 16 MiB.
const sharedStretches = 64

// place is where a frame begins. A file's number is never used again, so what lies there never changes.
type place struct {
	file uint64
	at   int64
}

// stretch is some whole frames, checked and sorted by group. The rest may be used once done is closed.
type stretch struct {
	place
	done    chan struct{}
	err     error
	bytes   int
	records map[cluster.GroupID][][]byte
}

type stretches struct {
	mu      sync.Mutex
	readers int
	recent  []*stretch
}

func (c *stretches) addReaders(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readers += n; c.readers == 0 {
		c.recent = nil
	}
}

// get returns the stretch at a place. It calls read unless another reader has done so, and succeeded.
func (c *stretches) get(at place, read func(*stretch) error) (*stretch, error) {
	own := &stretch{place: at, done: make(chan struct{}), records: map[cluster.GroupID][][]byte{}}
	defer close(own.done)
	if s := c.findOrAdd(own); s != own {
		if <-s.done; s.err == nil {
			return s, nil
		}
	}
	own.err = read(own)
	return own, own.err
}

func (c *stretches) findOrAdd(s *stretch) *stretch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.recent, func(other *stretch) bool { return other.place == s.place }); i >= 0 {
		return c.recent[i]
	}
	if len(c.recent) == sharedStretches {
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	c.recent = append(c.recent, s)
	return s
}

// The numbers of LogFrame.records and LogRecord.group.
const recordsField, groupField = 3, 1

// add sorts a frame's records, and decodes none.
func (s *stretch) add(frame []byte) error {
	for len(frame) > 0 {
		number, _, size := protowire.ConsumeField(frame)
		if size < 0 {
			return fmt.Errorf("reading the log: %w", protowire.ParseError(size))
		}
		if number == recordsField {
			encoded, _ := protowire.ConsumeBytes(frame[protowire.SizeTag(recordsField):])
			s.records[groupOf(encoded)] = append(s.records[groupOf(encoded)], encoded)
		}
		frame = frame[size:]
	}
	return nil
}

// groupOf relies on the encoder, which writes fields in order and leaves out a zero.
func groupOf(record []byte) cluster.GroupID {
	number, _, size := protowire.ConsumeTag(record)
	if number != groupField {
		return 0
	}
	id, _ := protowire.ConsumeVarint(record[size:])
	return cluster.GroupID(id)
}
