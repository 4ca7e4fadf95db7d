package store

import (
	"encoding/binary"
	"math/bits"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

// maxTipBytes bounds a cached tip. It holds all the sketches of a key with a million versions and small edits.
const maxTipBytes = 512

// tip is what a key's next write needs of its revisions: the skip pointers to follow, and the deltas to fold. It is cached
// with the key's value, so that the write reads no history. Any sketch may be missing, and is then read from there.
type tip struct {
	// ordinal is the head's, if its sketch is here.
	ordinal uint64
	// sketches are by descending version.
	sketches []sketch
	// bytes holds the sketches' outlines.
	bytes []byte
}

// sketch is a revision without its actor, and with a delta's outline for its payload.
type sketch struct {
	version, skip, base hlc.Timestamp
	form                form
	depth               int
	outline             []byte // three varints for each edit
}

// A cached tip is a u64 ordinal, and for each sketch: u64 version, skip and base, form, depth, u16 length, outline.
const sketchBytes = 3*8 + 4

func (t *tip) clear() { t.sketches, t.bytes = t.sketches[:0], t.bytes[:0] }

// decode reads t.bytes, which encode made or which is empty.
func (t *tip) decode() {
	if t.sketches = t.sketches[:0]; len(t.bytes) == 0 {
		return
	}
	word := binary.LittleEndian.Uint64
	t.ordinal = word(t.bytes)
	for rest := t.bytes[8:]; len(rest) > 0; {
		end := sketchBytes + int(binary.LittleEndian.Uint16(rest[26:]))
		t.sketches = append(t.sketches, sketch{
			hlc.Timestamp(word(rest)), hlc.Timestamp(word(rest[8:])), hlc.Timestamp(word(rest[16:])),
			form(rest[24]), int(rest[25]), rest[sketchBytes:end],
		})
		rest = rest[end:]
	}
}

// prune drops the sketches that no later write can need, and the oldest of those that do not fit a cached tip.
func (t *tip) prune() {
	skip, base := t.sketches[0].version, t.sketches[0].version
	kept, size := t.sketches[:0], 8
	for _, l := range t.sketches {
		if l.version != skip && l.version != base {
			continue
		}
		if size += sketchBytes + len(l.outline); size > maxTipBytes {
			break
		}
		if kept = append(kept, l); l.version == skip {
			skip = l.skip
		}
		if l.version == base && l.form == formDelta {
			base = l.base
		}
	}
	t.sketches = kept
}

// encode appends a pruned tip.
func (t *tip) encode(dst []byte) []byte {
	if len(t.sketches) == 0 {
		return dst
	}
	dst = binary.LittleEndian.AppendUint64(dst, t.ordinal)
	for i := range t.sketches {
		l := &t.sketches[i]
		for _, version := range [...]hlc.Timestamp{l.version, l.skip, l.base} {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(version))
		}
		dst = binary.LittleEndian.AppendUint16(append(dst, byte(l.form), byte(l.depth)), uint16(len(l.outline)))
		dst = append(dst, l.outline...)
	}
	return dst
}

// find returns a version's sketch, or nil and the place for it.
func (t *tip) find(version hlc.Timestamp) (_ *sketch, at int) {
	for at < len(t.sketches) && t.sketches[at].version > version {
		at++
	}
	if at < len(t.sketches) && t.sketches[at].version == version {
		return &t.sketches[at], at
	}
	return nil, at
}

// add takes a revision that is not here yet. The result lasts until the next call.
func (t *tip) add(l *revision, outline delta.Outline) *sketch {
	start := len(t.bytes)
	for _, e := range outline {
		t.bytes = codec.AppendUvarints(t.bytes, uint64(e.Keep), uint64(e.Drop), uint64(e.Insert))
	}
	_, at := t.find(l.version)
	t.sketches = append(t.sketches, sketch{})
	copy(t.sketches[at+1:], t.sketches[at:])
	if t.sketches[at] = (sketch{l.version, l.skip, l.base, l.form, l.depth, t.bytes[start:]}); at == 0 {
		t.ordinal = l.ordinal
	}
	return &t.sketches[at]
}

func (l *sketch) appendOutline(dst delta.Outline) delta.Outline {
	for r := codec.NewReader(l.outline); r.More(); {
		dst = append(dst, delta.Edit{Keep: int(r.Uvarint()), Drop: int(r.Uvarint()), Insert: int(r.Uvarint())})
	}
	return dst
}

// skipHops returns how many skip pointers lead from the version before an ordinal to that ordinal's own skip pointer.
// From n-1, each clears one of the low ones, until n&(n-1) is left.
func skipHops(ordinal uint64) int { return bits.TrailingZeros64(ordinal) }

// suffices reports whether the key's next write will find every sketch that it wants.
func (t *tip) suffices() bool {
	if len(t.sketches) == 0 {
		return false
	}
	skip := t.sketches[0].version
	for range skipHops(t.ordinal + 1) {
		l, _ := t.find(skip)
		if l == nil {
			return false
		}
		skip = l.skip
	}
	downTo, l := foldsDownTo(t.ordinal+1, skip), &t.sketches[0]
	for l != nil && l.form == formDelta && l.base > downTo {
		l, _ = t.find(l.base)
	}
	return l != nil
}
