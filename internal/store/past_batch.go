package store

import (
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// MaxGatheredBytes bounds the records that a Past holds. It is about a PrefetchBatch of usual values.
const MaxGatheredBytes = 512 << 10

// gatheredRecords are those on which a batch of values rests.
type gatheredRecords struct {
	bytes  []byte
	places [columnCount]map[hlc.Timestamp][2]uint32
}

var gatheredPool = sync.Pool{New: func() any {
	b := new(gatheredRecords)
	b.places[dataColumn], b.places[copyColumn] = map[hlc.Timestamp][2]uint32{}, map[hlc.Timestamp][2]uint32{}
	return b
}}

// keep reports whether there was room.
func (b *gatheredRecords) keep(column int, version hlc.Timestamp, record []byte) bool {
	start := len(b.bytes)
	if start+len(record) > MaxGatheredBytes {
		return false
	}
	b.bytes = append(b.bytes, record...)
	b.places[column][version] = [2]uint32{uint32(start), uint32(len(b.bytes))}
	return true
}

// find returns a record, or nil. A nil b has none.
func (b *gatheredRecords) find(column int, version hlc.Timestamp) []byte {
	if b != nil {
		if place, ok := b.places[column][version]; ok {
			return b.bytes[place[0]:place[1]]
		}
	}
	return nil
}

// Gather is Group.PrefetchChanges for ascending versions that nobody is likely to want again. It keeps what it reads to itself, until
// its next call or Release, so it pushes nothing out of the caches. It returns how many bytes that is.
func (p *Past) Gather(versions []hlc.Timestamp, befores bool) int {
	p.Release()
	return p.gatherMore(versions, befores)
}

// gatherMore is Gather, but keeps what p holds.
func (p *Past) gatherMore(versions []hlc.Timestamp, befores bool) int {
	g, floor := p.group, p.group.Floor()
	if versions[0] <= floor {
		g.PrefetchChanges(versions, befores)
		return 0
	}
	if p.gathered == nil {
		p.gathered = gatheredPool.Get().(*gatheredRecords)
	}
	b := p.gathered
	var copies []hlc.Timestamp
	for versions = slices.Clone(versions); len(versions) > 0; befores = false {
		g.columns[dataColumn].Gather(versions, func(version hlc.Timestamp, record []byte) { b.keep(dataColumn, version, record) })
		var older []hlc.Timestamp
		for _, version := range slices.Compact(versions) {
			l, _ := p.reader.revision(version) // the read reports any error
			if befores && l.prev > floor {
				older = append(older, l.prev)
			}
			if whole := l.copyVersion(); whole > floor {
				copies = append(copies, whole)
			} else if l.form == formDelta && l.base > floor {
				older = append(older, l.base)
			}
		}
		versions = slices.DeleteFunc(older, func(v hlc.Timestamp) bool { return b.find(dataColumn, v) != nil })
	}
	seeds := g.seeds()
	g.columns[copyColumn].Gather(copies, func(version hlc.Timestamp, record []byte) {
		if !b.keep(copyColumn, version, record) {
			g.store.kits.putCopy(seeds, version, record)
		}
	})
	return len(b.bytes)
}

// Release gives the memory of the last Gather to other readers.
func (p *Past) Release() {
	if b := p.gathered; b != nil {
		p.gathered, b.bytes = nil, b.bytes[:0]
		clear(b.places[dataColumn])
		clear(b.places[copyColumn])
		gatheredPool.Put(b)
	}
}
