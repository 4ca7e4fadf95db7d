package store

// A value that comes from the disk for a reader who takes packed ones is cached as it is stored, and never built. Most such values
// are only passed on. The first reader or writer who needs one whole builds it, in that entry's place. journal/packed-reads.md has the figures.

import (
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/packed"
)

// putPacked is put for a record that has only Packed.
func (c *valueCache) putPacked(hash keyHash, record Record, trusted writerID) {
	c.putLabelled(hash, labelOf(record, packedValue), record.Packed, trusted)
}

var unpackers = sync.Pool{New: func() any { return new(packed.Unpacker) }}

// lock locks a key's ring, and returns its entry if that holds a version. Unless packed ones will do, it first builds the value.
// If that fails it is a miss, so the read goes to history, which tells of any damage.
func (c *valueCache) lock(hash keyHash, version hlc.Timestamp, trusted writerID, takesPacked bool) (r *valueRing, e *valueEntry, body []byte) {
	r = c.ringOf(hash)
	r.mu.Lock()
	if _, e, body = r.find(hash); e.holds(version, trusted) && e.content == packedValue && !takesPacked {
		e.lend()
		r.mu.Unlock()
		c.putBuilt(e, body, trusted)
		e.giveBack()
		r.mu.Lock()
		_, e, body = r.find(hash)
	}
	if !e.holds(version, trusted) || e.content == packedValue && !takesPacked {
		return r, nil, nil
	}
	return r, e, body
}

// putBuilt caches the value of a packed entry, which must be lent.
func (c *valueCache) putBuilt(e *valueEntry, body []byte, trusted writerID) {
	u := unpackers.Get().(*packed.Unpacker)
	defer unpackers.Put(u)
	if value, err := u.Show(e.value(body)); err == nil {
		c.putLabelled(e.hash, &valueLabel{version: e.version, commit: e.commit, actor: body[:e.actorBytes]}, value, trusted)
	}
}
