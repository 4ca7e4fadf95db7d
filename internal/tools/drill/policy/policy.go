// Package policy makes up the drill's data: insurance records and the edits made to them.
//
// Everything is a function of a seed and a few small numbers, so a client's log can name a value
// in four bytes and the checker can build it again. Records have lognormal sizes with a median of
// 2 KB and a 99th percentile of 20 KB, and compress about three times. An edit rewrites one to
// three of six sections, 50 to 300 bytes in all.
package policy

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
)

const (
	medianBytes = 2048
	sizeSigma   = 0.99 // e^(2.33σ) = 10, so the 99th percentile is ten times the median
	maxBytes    = 200_000

	minEditBytes = 50
	maxEditBytes = 300
	maxEditParts = 3
)

var sectionNames = [...]string{"pricing", "payment", "address", "assessment", "review", "endorsements"}

// Data is a set of records and edits: a Seed or a Small.
type Data interface {
	Record(n uint32) Record
	AppendPatch(dst []byte, n uint32, e Edit) []byte
	Apply(arena []byte, r Record, n uint32, e Edit) (Record, []byte)
	Sections(n uint32, e Edit) Sections
}

// Seed picks one set of records and edits.
type Seed uint64

// Edit picks one of the edits that can be made to a record.
type Edit uint32

// Record is a document, split around the texts that edits replace. Copies share bytes, which never change.
type Record struct {
	head, tail []byte
	texts      sectionTexts
}

// sectionTexts is nil where an edit leaves a section alone.
type sectionTexts [len(sectionNames)][]byte

// Record returns the first version of record number n.
func (s Seed) Record(n uint32) Record {
	d := s.dice(n, math.MaxUint32, 'r')
	normal := rand.New(rand.NewPCG(d.Uint64(), d.Uint64())).NormFloat64()
	size := int(min(medianBytes*math.Exp(sizeSigma*normal), maxBytes))

	var r Record
	r.head = fmt.Appendf(nil, `{"reference":"PN-%010d","line":"%s","insured":{"name":"%s %s%s","tel":"+1-%d-%d-%04d","region":"%s"}`,
		n, d.oneOf(lines), d.oneOf(givenNames), d.oneOf(syllables), d.oneOf(syllables),
		d.between(200, 999), d.between(200, 999), d.below(10_000), d.oneOf(regions))
	size -= len(r.head)
	for i := range r.texts {
		_, each := d.editShape()
		r.texts[i] = d.appendProse(make([]byte, 0, each+longestWord), each)
		size -= len(`,"":{"note":""}`) + len(sectionNames[i]) + each
	}
	r.tail = append(make([]byte, 0, max(size, 0)+256), `,"schedules":[`...)
	for separator := ""; len(r.tail) < size-120; separator = "," {
		r.tail = d.appendSchedule(append(r.tail, separator...))
	}
	r.tail = append(r.tail, "]}"...)
	return r
}

func (d *dice) appendSchedule(dst []byte) []byte {
	dst = fmt.Appendf(dst, `{"id":"%012x","line":"%s","standing":"%s","starts":"%d-%02d-%02d","cover":{"each_loss":%d,"retention":%d},"annual_premium":%d,"comment":"`,
		d.Uint64()>>16, d.oneOf(lines), d.oneOf(standings), d.between(2015, 2026), d.between(1, 12), d.between(1, 28),
		25_000*d.between(1, 80), 250*d.between(1, 20), d.below(600_000))
	return append(d.appendProse(dst, d.between(20, 59)), `"}`...)
}

// AppendJSON appends the record as compact JSON.
func (r *Record) AppendJSON(dst []byte) []byte {
	return append(r.texts.appendJSON(append(dst, r.head...)), r.tail...)
}

// The sections that a rate job needs.
const pricing, address = 0, 2

// TwoFields returns the names of the fields that a rate job needs.
func TwoFields() (string, string) { return sectionNames[pricing], sectionNames[address] }

// AppendTwoFields appends the record with only its TwoFields.
func (r *Record) AppendTwoFields(dst []byte) []byte {
	texts := sectionTexts{pricing: r.texts[pricing], address: r.texts[address]}
	return texts.appendPatch(dst)
}

// appendJSON appends each section that has a text, with a comma before it.
func (t *sectionTexts) appendJSON(dst []byte) []byte {
	for i, text := range t {
		if text != nil {
			dst = append(append(append(dst, `,"`...), sectionNames[i]...), `":{"note":"`...)
			dst = append(append(dst, text...), `"}`...)
		}
	}
	return dst
}

// AppendPatch appends edit e of record n as an RFC 7396 merge patch.
func (s Seed) AppendPatch(dst []byte, n uint32, e Edit) []byte {
	var scratch [maxEditBytes + 2*longestWord]byte
	texts, _ := s.edit(scratch[:0], n, e)
	return texts.appendPatch(dst)
}

func (t *sectionTexts) appendPatch(dst []byte) []byte {
	start := len(dst)
	dst = t.appendJSON(dst)
	dst[start] = '{'
	return append(dst, '}')
}

// Apply returns r, a version of record n, after edit e. It appends the new texts to arena.
func (s Seed) Apply(arena []byte, r Record, n uint32, e Edit) (Record, []byte) {
	texts, arena := s.edit(arena, n, e)
	return r.With(texts.sections(), Record{texts: texts}), arena
}

// Sections is a set of a record's sections, a bit for each.
type Sections uint8

// Sections returns those that edit e of record n rewrites.
func (s Seed) Sections(n uint32, e Edit) Sections {
	var scratch [maxEditBytes + 2*longestWord]byte
	texts, _ := s.edit(scratch[:0], n, e)
	return texts.sections()
}

func (t *sectionTexts) sections() (set Sections) {
	for i, text := range t {
		if text != nil {
			set |= 1 << i
		}
	}
	return set
}

// With returns r with some sections taken from another version of the record.
func (r Record) With(set Sections, from Record) Record {
	for i := range r.texts {
		if set&(1<<i) != 0 {
			r.texts[i] = from.texts[i]
		}
	}
	return r
}

func (s Seed) edit(arena []byte, n uint32, e Edit) (sectionTexts, []byte) {
	var texts sectionTexts
	d := s.dice(n, uint32(e), 'e')
	for parts, each := d.editShape(); parts > 0; {
		if i := d.below(len(texts)); texts[i] == nil {
			arena = d.appendProse(arena, each)
			texts[i] = arena[len(arena)-each:]
			parts--
		}
	}
	return texts, arena
}

// dice is a random source that lives on the stack.
type dice struct{ rand.PCG }

func (s Seed) dice(a, b uint32, purpose byte) dice {
	var d dice
	d.Seed(uint64(s)*0x9e3779b97f4a7c15+uint64(purpose), uint64(a)<<32|uint64(b))
	d.Seed(d.Uint64(), d.Uint64()) // neighbouring seeds must not give related streams
	return d
}

func (d *dice) below(n int) int {
	high, _ := bits.Mul64(d.Uint64(), uint64(n))
	return int(high)
}

func (d *dice) between(low, high int) int { return low + d.below(high-low+1) }

func (d *dice) oneOf(choices []string) string { return choices[d.below(len(choices))] }

func (d *dice) editShape() (parts, bytesEach int) {
	parts = d.between(1, maxEditParts)
	return parts, (d.between(minEditBytes, maxEditBytes) + parts/2) / parts
}

// appendProse appends exactly n bytes of words.
func (d *dice) appendProse(dst []byte, n int) []byte {
	end := len(dst) + n
	for len(dst) < end {
		dst = append(append(dst, d.oneOf(vocabulary)...), ' ')
	}
	return dst[:end]
}
