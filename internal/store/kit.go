package store

import (
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// kit is a record of the live state: all that history would be asked for, to read one version and
// to write the next. Its records are history's own, byte for byte, so a reader may take any of them
// from either place. The zero value holds nothing.
type kit struct {
	version hlc.Timestamp
	// skips are the version, its skip pointer, that one's, and so on down to zero.
	skips []hlc.Timestamp
	// records are the change record, the chain of revisions, and the copy if the chain ends in one.
	records []kitRecord
	// named is the version of the copy, if that was left in history. It is not among the records.
	named   hlc.Timestamp
	encoded []byte
}

type kitRecord struct {
	column  int
	version hlc.Timestamp
	record  []byte
}

func (b *kit) clear() { b.version, b.named, b.skips, b.records = 0, 0, b.skips[:0], b.records[:0] }

// decode reads b.encoded, and reports whether that is well formed. If not, b holds nothing.
func (b *kit) decode(version hlc.Timestamp) bool {
	b.clear()
	r := codec.NewReader(b.encoded)
	b.skips = append(b.skips, version)
	for at := version; at != 0; {
		at = readOlder(&r, at)
		b.skips = append(b.skips, at)
	}
	for r.More() {
		if held := (kitRecord{int(r.Byte()), version - hlc.Timestamp(r.Uvarint()), r.Bytes()}); held.column == copyColumn && len(held.record) == 0 {
			b.named = held.version
		} else {
			b.records = append(b.records, held)
		}
	}
	if !r.Done() {
		b.clear()
		return false
	}
	b.version = version
	return true
}

// find returns a column's record for a version, or nil.
func (b *kit) find(column int, version hlc.Timestamp) []byte {
	for i := range b.records {
		if held := &b.records[i]; held.version == version && held.column == column {
			return held.record
		}
	}
	return nil
}

// appendKit encodes an applied version's kit. It takes what it can from the kit that is open.
func (r *reader) appendKit(dst []byte, version hlc.Timestamp, limit copyLimit) (_ []byte, err error) {
	if err := r.loadChain(version); err != nil {
		return nil, dangling(err)
	}
	for at := version; at != 0; {
		skip, err := r.skipOf(at, version)
		if err != nil {
			return nil, dangling(err)
		}
		dst, at = appendOlder(dst, at, skip), skip
	}
	add := func(column int, of hlc.Timestamp) {
		dst = codec.AppendBytes(binary.AppendUvarint(append(dst, byte(column)), uint64(version-of)), r.spare)
	}
	if r.spare, err = r.fetch(r.spare[:0], metaColumn, version, 0); err != nil {
		return nil, dangling(err)
	}
	add(metaColumn, version)
	for i := range r.chain {
		r.spare = r.chain[i].append(r.spare[:0])
		add(dataColumn, r.chain[i].version)
	}
	whole := r.chain[len(r.chain)-1].copyVersion()
	if whole == 0 {
		return dst, nil
	}
	if r.spare = r.spare[:0]; limit == anyCopy || limit != noCopy && r.kit.named != whole {
		if r.spare, err = r.fetch(r.spare, copyColumn, whole, version); err != nil {
			return nil, dangling(err)
		}
	}
	if len(r.spare) > int(limit) {
		r.spare = r.spare[:0]
	}
	add(copyColumn, whole)
	return dst, nil
}

// copyVersion returns the version of the copy that l is or rests on directly, or zero.
func (l *revision) copyVersion() hlc.Timestamp {
	switch l.form {
	case formCopy:
		return l.version
	case formDeltaOnCopy:
		return l.base
	default:
		return 0
	}
}

// restores reports whether l is a revert's, and so may rest on other versions than the one before it does.
func (l *revision) restores() bool { return l.isDelta() && len(l.payload) == 0 }

// open loads a version's kit, and reports whether the live state has one. If the version is in a
// part's range and the kit is not cached, asking costs a read, so ask only when it is likely.
func (r *reader) open(version hlc.Timestamp) bool {
	g, b := r.source.owner(), &r.kit
	if version == 0 || b.version == version && (b.named == 0 || version > g.Floor()) {
		return version != 0
	}
	if !g.covers(version) {
		return false
	}
	seeds := g.seeds()
	if cached, ok := g.store.kits.get(into(b.encoded[:0]), seeds.hashVersion(version), version, 0, 0); ok {
		if b.encoded = cached.Value; !outdated(g, version, b.encoded) {
			return b.decode(version)
		}
		b.clear()
	}
	g.readKits([]hlc.Timestamp{version}, func(_ hlc.Timestamp, encoded []byte) {
		g.store.kits.putKit(seeds, version, encoded)
		b.encoded = append(b.encoded[:0], encoded...)
		b.decode(version)
	})
	return b.version == version
}

// fetch appends a column's record for a version, from a kit if findKit can. later is a version
// that rests on this one, or zero.
func (r *reader) fetch(dst []byte, column int, version, later hlc.Timestamp) ([]byte, error) {
	var record []byte
	if r.findKit(version, later, func() bool { record = r.kit.find(column, version); return record != nil }) {
		return append(dst, record...), nil
	}
	return r.source.record(dst, column, version)
}

// skipOf returns a version's skip pointer. later is as for fetch.
func (r *reader) skipOf(version, later hlc.Timestamp) (hlc.Timestamp, error) {
	var i int
	if r.findKit(version, later, func() bool { i = slices.Index(r.kit.skips, version); return i >= 0 }) {
		return r.kit.skips[i+1], nil
	}
	l, err := r.revision(version)
	return l.skip, err
}

// findKit reports whether the open kit suits. At or below the floor, where history may have left
// this disk, it goes on to try the key's kit as of the floor, and then the version's own.
func (r *reader) findKit(version, later hlc.Timestamp, suits func() bool) bool {
	if r.kit.version != 0 && version != 0 && suits() {
		return true
	}
	floor := r.source.owner().Floor()
	if version > floor || version == 0 {
		return false
	}
	atFloor, _, err := r.seekFrom(later, floor) // if this fails, so will history
	return err == nil && r.open(atFloor) && suits() || r.open(version) && suits()
}

// restoresFromBelowFloor reports whether a revert would rest on a version that only history from below
// some replica's floor may have by now. head is its key's newest version.
func (r *reader) restoresFromBelowFloor(version, head, now hlc.Timestamp) (bool, error) {
	g := r.source.owner()
	floor := max(g.Floor(), g.store.opts.Archive.Horizon(now))
	if version > floor {
		return false, nil
	}
	atFloor, _, err := r.seekFrom(head, floor)
	return version != atFloor, err
}
