package store

import (
	"bytes"
	"iter"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/packed"
)

// Record is a key's state at some time.
type Record struct {
	// Version is zero if the key had never existed.
	Version hlc.Timestamp
	// Commit is when the version took effect, or zero if that is at the version itself.
	Commit hlc.Timestamp
	Actor  string
	// Value is nil if the key was absent.
	Value []byte
	// Packed takes the place of Value, only for a reader who has set Loans.PackIn.
	Packed packed.Value
}

// Range is the versions above After, up to and including UpTo.
type Range struct{ After, UpTo hlc.Timestamp }

var readerPool = sync.Pool{New: func() any { return new(reader) }}

func (g *Group) borrowReader() *reader {
	r := readerPool.Get().(*reader)
	r.source = g
	return r
}

func (r *reader) giveBack() {
	r.source = nil
	r.forget()
	readerPool.Put(r)
}

func (g *Group) record(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	if column == copyColumn {
		if out, ok := g.gathered(dst, version); ok {
			return out, nil
		}
	}
	dst, found, err := g.columns[column].Get(dst, version)
	if err == nil && !found {
		err = noVersion(version)
	}
	return dst, err
}

// Record returns a key's state as of a time, going by commit times. The caller owns the value.
func (g *Group) Record(key string, asOf hlc.Timestamp) (Record, error) {
	return g.RecordIn(bytes.Clone, key, asOf)
}

// Room returns an empty slice, to which a value of that size will be appended.
type Room func(size int) []byte

// OnHeap is the Room of a caller who has no memory to offer.
func OnHeap(int) []byte { return nil }

// Keep returns a copy of what a reader wants of a value, which is not nil even if it is empty. It may be
// shown the value where that is cached, under a lock, so it must not wait.
type Keep func(value []byte) []byte

// into returns the Keep that appends a value to dst.
func into(dst []byte) Keep { return func(value []byte) []byte { return append(dst, value...) } }

// RecordIn is Record for a caller who copies the value itself.
func (g *Group) RecordIn(keep Keep, key string, asOf hlc.Timestamp) (Record, error) {
	return readRecord(g, keep, nil, key, asOf)
}

// readRecord is RecordIn. With loans that take packed values, one that is not cached comes packed, if that is much shorter. Only a read of the present may have one.
func readRecord(g *Group, keep Keep, loans *Loans, key string, asOf hlc.Timestamp) (Record, error) {
	r := g.borrowReader()
	defer r.giveBack()
	version, next, err := r.seekCommitted(key, asOf)
	if err != nil || version == 0 {
		return Record{}, g.notice(err)
	}
	// Trust is read after the version, so it has seen whichever entry applied that version.
	hash, trusted := g.cacheKey(key)
	if record, ok := g.store.values.get(keep, hash, version, trusted, fullLives); ok {
		return record, nil
	}
	if loans != nil && loans.PackIn != nil {
		record, err := r.packedRecordOf(loans.PackIn, version)
		if record.Packed != nil && (!loans.ForJob || r.kit.version != version || !g.store.letsPass()) {
			g.store.values.putPacked(hash, record, trusted)
		}
		if record.Packed != nil || err != nil {
			return record, g.notice(dangling(err))
		}
	}
	record, err := r.recordOf(version, next)
	if record.Value != nil && asOf == hlc.Max { // a scan would only flush the cache
		g.store.values.put(hash, record, trusted)
	}
	if record.Value != nil {
		record.Value = keep(record.Value)
	}
	return record, g.notice(err)
}

func (g *Group) cacheKey(key string) (hash keyHash, trusted writerID) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.headSeeds.hash(key), g.trusted
}

// VersionAt returns a key's last version at or below asOf, or zero.
func (g *Group) VersionAt(key string, asOf hlc.Timestamp) (hlc.Timestamp, error) {
	r := g.borrowReader()
	defer r.giveBack()
	version, _, err := r.seek(key, asOf)
	return version, g.notice(err)
}

// Value returns what a change left in its key, which the caller owns, or ErrNoVersion. It is nil if
// the change left the key absent, and for version zero.
func (g *Group) Value(version hlc.Timestamp) ([]byte, error) {
	r := g.borrowReader()
	defer r.giveBack()
	value, err := r.valueOf(version)
	return bytes.Clone(value), g.notice(err)
}

// Change returns the change that made a version, or ErrNoVersion.
func (g *Group) Change(version hlc.Timestamp) (*change.Change, error) {
	r := g.borrowReader()
	defer r.giveBack()
	c, err := r.change(version, g)
	return c, g.notice(err)
}

// ChangeWithoutReads is Change, but leaves out the Reads. Those may lie in another key's change, and so in the
// archive even if this one was current at the floor.
func (g *Group) ChangeWithoutReads(version hlc.Timestamp) (*change.Change, error) {
	r := g.borrowReader()
	defer r.giveBack()
	c, err := r.change(version, nil)
	return c, g.notice(err)
}

// KeyVersion is what a revision tells of a change.
type KeyVersion struct {
	Version hlc.Timestamp
	Actor   string
}

// KeyVersions yields a key's versions in a range, ascending. Of a key with n versions it reads
// O(log² n) revisions before the first, and about one for each after that.
func (g *Group) KeyVersions(key string, span Range) iter.Seq2[KeyVersion, error] {
	return func(yield func(KeyVersion, error) bool) {
		r := g.borrowReader()
		defer r.giveBack()
		// walk yields the versions in (after, last]: those up to last's skip pointer, those between
		// that and last, and last.
		var walk func(after, last hlc.Timestamp) bool
		walk = func(after, last hlc.Timestamp) bool {
			if last <= after {
				return true
			}
			l, err := r.revision(last)
			if err != nil {
				yield(KeyVersion{}, g.notice(dangling(err)))
				return false
			}
			found := KeyVersion{last, string(l.actor)}
			return walk(after, l.skip) && walk(max(after, l.skip), l.prev) && yield(found, nil)
		}
		last, _, err := r.seek(key, span.UpTo)
		if err != nil {
			yield(KeyVersion{}, g.notice(err))
			return
		}
		walk(span.After, last)
	}
}
