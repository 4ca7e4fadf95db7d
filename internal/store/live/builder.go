package live

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

const (
	// A block ends once it has blockBytes. A lone read checks a whole block, and the index has an entry for each.
	blockBytes = 1 << 10
	maxOffset  = math.MaxUint32
)

// Builder writes one file. It is for one goroutine, and ends with Finish or Abandon.
type Builder struct {
	dir   *Dir
	file  *file
	out   *direct.Writer
	after hlc.Timestamp
	last  hlc.Timestamp
	block []byte // the open one
	size  size   // without the open block's bytes
	shown bool
}

// Build starts a file for versions above after, which must not be inside a part. With bypass it
// writes past the system's cache.
func (d *Dir) Build(after hlc.Timestamp, bypass bool) (*Builder, error) {
	f := d.newFile(d.lastNumber.Add(1))
	out, err := direct.Create(d.fs, f.path, bypass)
	if err != nil {
		return nil, err
	}
	return &Builder{dir: d, file: f, out: out, after: after, last: after}, nil
}

// Bytes returns about the size of the file so far.
func (b *Builder) Bytes() int64 { return b.size.end }

// Add appends a record. Versions must rise.
func (b *Builder) Add(version hlc.Timestamp, record []byte) error {
	if version <= b.last || b.size.end+blockBytes+int64(len(record)) >= maxOffset {
		return fmt.Errorf("%s cannot take version %v after %v, at byte %d", b.file.path, version, b.last, b.size.end)
	}
	gap := version - b.last
	if len(b.block) == 0 {
		b.block, gap = append(b.block, make([]byte, sumBytes)...), version
		b.size.index = b.size.index.with(version, b.size.end)
		b.size.blocks++
	}
	b.block = codec.AppendBytes(binary.AppendUvarint(b.block, uint64(gap)), record)
	b.last = version
	b.size.records++
	if len(b.block) < blockBytes {
		return nil
	}
	return b.endBlock()
}

func (b *Builder) endBlock() error {
	if len(b.block) == 0 {
		return nil
	}
	block := seal(b.block)
	b.block, b.size.end = b.block[:0], b.size.end+int64(len(block))
	return b.out.Write(block)
}

// Show lets reads find what has been added, as the part up to a time. That range must have been a gap.
// It is not durable.
func (b *Builder) Show(upTo hlc.Timestamp) error {
	if err := errors.Join(b.endBlock(), b.out.Flush()); err != nil {
		return err
	}
	return b.list(upTo, nil)
}

// Finish durably makes the file the part up to a time, in place of all that was in its range.
// After an error the file is abandoned.
func (b *Builder) Finish(upTo hlc.Timestamp, proof func() []byte) error {
	err := errors.Join(b.endBlock(), b.out.Write(b.size.index), b.out.Close())
	if err == nil {
		b.size.indexSum, b.size.finished = codec.Checksum(0, b.size.index), true
		if !b.shown {
			b.size.index = nil // a follower will hardly need it
		}
		err = b.list(upTo, proof)
	}
	if err != nil {
		b.Abandon()
	}
	return err
}

func (b *Builder) list(upTo hlc.Timestamp, proof func() []byte) error {
	if upTo < b.last || upTo <= b.after {
		return fmt.Errorf("%s cannot end at %v", b.file.path, upTo)
	}
	// The size changes in turn, so that no other list names the file under an earlier proof.
	err := b.dir.change(proof, func(l *list) (*list, error) {
		b.file.size.Store(new(b.size))
		return l.with(part{b.after, upTo, b.file})
	})
	b.shown = b.shown || err == nil
	return err
}

// Abandon deletes the file. What had been shown is a gap again.
func (b *Builder) Abandon() {
	b.out.Abandon()
	if !b.shown {
		b.file.remove()
		return
	}
	_ = b.dir.change(nil, func(l *list) (*list, error) { // only writing the list could fail
		return &list{slices.DeleteFunc(slices.Clone(l.parts), func(p part) bool { return p.file == b.file }), l.floor, l.proof}, nil
	})
}
