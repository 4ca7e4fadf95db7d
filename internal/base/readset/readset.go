// Package readset encodes what a reply showed as text that a later write can declare.
//
// A read set is not signed, since it claims nothing that a caller could not declare outright. So
// whoever decodes one must check its contents as they would any declared read. Its checksum only
// keeps a set that was cut short on its way from passing for a smaller one.
//
// Callers keep read sets for as long as they like, so every format that was ever issued must decode.
package readset

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbor-mutual/recant/recantpb"
)

// A set is a checksum of the rest, a kind, and then what the kind says. The kinds are issued.
const (
	kindRefs    byte = iota + 1 // any number of keys, each with a version
	kindScan                    // a prefix, two bounds and a time
	kindTooMany                 // nothing; it stands for more versions than any write may declare
	kindLookup                  // a scan, and then a field and three values

	checksumBytes = 4
	headerBytes   = checksumBytes + 1
)

// maxRefs leaves room for the version that the write replaces, which is not counted among its reads.
const maxRefs = recantpb.MaxReads + 1

var (
	encoding     = base64.RawURLEncoding.Strict()
	maxTextBytes = encoding.EncodedLen(headerBytes + (maxRefs+3)*(protowire.SizeBytes(recantpb.MaxKeyBytes)+int(conflicted)+protowire.SizeFixed64()))

	errDamaged = recantpb.Invalidf("a read set is damaged; send the read_set of a reply back unchanged")
	errTooMany = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
		"the write declares more than %d reads, which is the limit; a scan of any length counts as one", recantpb.MaxReads)
)

// OfRecords returns the set for some records. A key that has never existed is in it as recantpb.NeverExisted while there is room, or else
// is within a span. One that could not be read is not in it. A record that came with only some fields, or none, is marked so.
func OfRecords(records []*recantpb.Record) string {
	var seen map[ref]bool // only where repeats could make the difference
	if len(records) > maxRefs {
		seen = make(map[ref]bool, maxRefs+1)
	}
	b := begin(kindRefs)
	if i := slices.IndexFunc(records, hasConflict); i >= 0 && records[i].Version != 0 {
		b = protowire.AppendFixed64(appendMarked(b, records[i].Key, conflicted), records[i].Version)
	}
	fit, spans := fitAbsences(records)
	for _, r := range records {
		read := ref{r.Key, max(r.Version, recantpb.NeverExisted)}
		if seen[read] || r.Version == 0 && (!isAbsent(r) || !fit[r.Key]) {
			continue
		}
		if seen != nil {
			if seen[read] = true; len(seen) > maxRefs {
				return finish(begin(kindTooMany))
			}
		}
		b = protowire.AppendFixed64(appendMarked(b, r.Key, shownOf(r)), read.version)
	}
	for _, span := range spans {
		for _, key := range span {
			b = protowire.AppendFixed64(appendMarked(b, key, spanning), recantpb.NeverExisted)
		}
	}
	return finish(b)
}

// Shown says how much of a record a read gave. The numbers are issued.
type Shown int

// The extents.
const (
	Whole Shown = iota
	SomeFields
	NoValue
	// conflicted is no extent. A set of records that showed open_conflicts begins with one more entry for such a
	// record, marked so. A page's has its lower bound marked. Earlier releases read both as they would without.
	conflicted
	// spanning marks the first and the last of some absent keys, at a set's end. Earlier releases read those two alone.
	spanning
)

func hasConflict(r *recantpb.Record) bool { return len(r.OpenConflicts) > 0 }

// ShowedMarks reports whether some sets have a record that came with open_conflicts. It passes over a damaged one.
func ShowedMarks(sets []string) bool {
	return slices.ContainsFunc(sets, func(text string) bool {
		set, _ := Decode(text)
		return set.Conflicted
	})
}

// AnyConflicted reports whether a page has such a record.
func AnyConflicted(records []*recantpb.Record) bool { return slices.ContainsFunc(records, hasConflict) }

func shownOf(r *recantpb.Record) Shown {
	switch {
	case !r.Partial:
		return Whole
	case len(r.Value) > 0:
		return SomeFields
	default:
		return NoValue
	}
}

// OfScan returns the set for a range of keys, or a lookup.
func OfScan(scan *recantpb.ScanRange) string { return OfPage(scan, false, false) }

// OfPage is OfScan for records that may have come with only some fields, or with open_conflicts.
func OfPage(scan *recantpb.ScanRange, inPart, withConflicts bool) string {
	shown, bound := Whole, Whole
	if withConflicts {
		bound = conflicted
	}
	if inPart {
		shown = SomeFields
	}
	b := appendMarked(begin(kindScan), scan.Prefix, shown)
	b = protowire.AppendString(appendMarked(b, scan.After, bound), scan.Through)
	if b = protowire.AppendFixed64(b, scan.AsOf); scan.Field != "" {
		b[checksumBytes] = kindLookup
		for _, text := range [...][]byte{[]byte(scan.Field), scan.Equals, scan.From, scan.To} {
			b = protowire.AppendBytes(b, text)
		}
	}
	return finish(b)
}

// appendMarked appends a key or a prefix. To mark it, it spells its length with that many bytes more than
// that needs. Every release reads this as the same length, so a marked set is good with those that know no marks.
func appendMarked(b []byte, text string, shown Shown) []byte {
	b = protowire.AppendVarint(b, uint64(len(text)))
	for range shown {
		b[len(b)-1] |= 0x80
		b = append(b, 0)
	}
	return append(b, text...)
}

func begin(kind byte) []byte { return append(make([]byte, checksumBytes, 64), kind) }

func finish(b []byte) string {
	binary.BigEndian.PutUint32(b, crc32.ChecksumIEEE(b[checksumBytes:]))
	return encoding.EncodeToString(b)
}

// Set is what a read set stands for: some versions, or a scan.
type Set struct {
	Refs []*recantpb.Ref
	Scan *recantpb.ScanRange
	// Absent begin the keys that were absent, and for which Refs had no room.
	Absent []string
	// Shown has the keys of those Refs, or the prefix of the Scan, whose records did not come whole.
	Shown map[string]Shown
	// Conflicted says that some record came with open_conflicts.
	Conflicted bool
}

// Decode reverses OfRecords and OfScan. It checks only the form.
func Decode(text string) (Set, error) {
	if len(text) > maxTextBytes {
		return Set{}, errDamaged
	}
	b, err := encoding.DecodeString(text)
	if err != nil || len(b) < headerBytes || binary.BigEndian.Uint32(b) != crc32.ChecksumIEEE(b[checksumBytes:]) {
		return Set{}, errDamaged
	}
	var set Set
	f := fields{rest: b[headerBytes:]}
	switch kind := b[checksumBytes]; kind {
	case kindRefs:
		if set.Conflicted = f.nextMark() == conflicted; set.Conflicted {
			_, _ = f.text(), f.version()
		}
		for len(f.rest) > 0 && len(set.Refs) < maxRefs && f.nextMark() != spanning {
			set.Refs = append(set.Refs, &recantpb.Ref{Key: f.marked(), Version: f.version()})
		}
		for len(set.Absent) < maxSpans && f.nextMark() == spanning {
			first, last := &recantpb.Ref{Key: f.text(), Version: f.version()}, &recantpb.Ref{Key: f.text(), Version: f.version()}
			set.Refs, set.Absent = append(set.Refs, first, last), append(set.Absent, CommonPrefix(first.Key, last.Key))
		}
	case kindScan, kindLookup:
		prefix := f.marked()
		set.Conflicted = f.nextMark() == conflicted
		set.Scan = &recantpb.ScanRange{Prefix: prefix, After: f.text(), Through: f.text(), AsOf: f.version()}
		if s := set.Scan; kind == kindLookup {
			s.Field, s.Equals, s.From, s.To = f.text(), []byte(f.text()), []byte(f.text()), []byte(f.text())
		}
	case kindTooMany:
		return Set{}, errTooMany
	default:
		return Set{}, errDamaged
	}
	if f.failed || len(f.rest) > 0 {
		return Set{}, errDamaged
	}
	set.Shown = f.marks
	return set, nil
}

// fields takes values from the front of a buffer. After one that does not fit, the rest are zero.
type fields struct {
	rest   []byte
	failed bool
	marks  map[string]Shown // the texts that had one
}

func (f *fields) text() string {
	text, size := protowire.ConsumeString(f.rest)
	f.skip(size)
	return text
}

func (f *fields) nextMark() Shown {
	length, size := protowire.ConsumeVarint(f.rest)
	return Shown(size - protowire.SizeVarint(length))
}

// marked reverses appendMarked.
func (f *fields) marked() string {
	before := len(f.rest)
	text := f.text()
	if spare := before - len(f.rest) - protowire.SizeBytes(len(text)); spare > 0 {
		if f.marks == nil {
			f.marks = map[string]Shown{}
		}
		f.marks[text] = Shown(spare)
	}
	return text
}

func (f *fields) version() uint64 {
	version, size := protowire.ConsumeFixed64(f.rest)
	f.skip(size)
	return version
}

func (f *fields) skip(size int) {
	if size < 0 {
		f.rest, f.failed = nil, true
		return
	}
	f.rest = f.rest[size:]
}
