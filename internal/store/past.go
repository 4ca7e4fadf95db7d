package store

import (
	"slices"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/store/packed"
)

// Past reads many of a group's values, for one goroutine and a short while. It keeps the last block
// of whole values to itself: its next read often wants that block, and hardly anybody else will.
type Past struct {
	group  *Group
	reader *reader
	copies *column.Cursor
	// placed says that copies is at a record.
	placed   bool
	gathered *gatheredRecords
}

// Past returns a new reader.
func (g *Group) Past() *Past {
	p := &Past{group: g, reader: new(reader), copies: g.columns[copyColumn].Scan(0)}
	p.reader.source = p
	return p
}

// Borrowing runs read with shared buffers in place of p's own, which then do not grow. Those may be
// large and nobody counts them, so read must not wait for a turn.
func (p *Past) Borrowing(read func() error) error {
	own := p.reader
	p.reader = p.group.borrowReader()
	p.reader.source = p
	defer func() {
		p.reader.giveBack()
		p.reader = own
	}()
	return read()
}

// ValueInRoom is Value for a caller who has memory for it.
func (p *Past) ValueInRoom(room Room, version hlc.Timestamp) ([]byte, error) {
	value, err := p.reader.valueOf(version)
	if value == nil {
		return nil, p.group.notice(err)
	}
	return append(room(len(value)), value...), nil
}

// Packed is ValueInRoom, but does not build the value. It returns nil if the value is absent, or is shorter whole.
func (p *Past) Packed(room Room, version hlc.Timestamp) (_ packed.Value, err error) {
	r := p.reader
	if err := r.loadChain(version); err != nil {
		return nil, p.group.notice(err)
	}
	whole := r.chain[len(r.chain)-1].copyVersion()
	if whole == 0 {
		return nil, nil
	}
	block := p.gathered.find(copyColumn, whole)
	if block == nil {
		if r.spare, err = r.fetch(r.spare[:0], copyColumn, whole, version); err != nil {
			return nil, p.group.notice(dangling(err))
		}
		block = r.spare
	}
	value, err := r.pack(room, block)
	return value, p.group.notice(err)
}

// pack returns the value of the loaded chain, which rests on a copy with those bytes. It returns nil if the value is shorter whole.
func (r *reader) pack(room Room, block []byte) (packed.Value, error) {
	deltas := make([]delta.Delta, 0, maxDepth)
	for i := range slices.Backward(r.chain) {
		if l := &r.chain[i]; l.isDelta() && len(l.payload) > 0 {
			deltas = append(deltas, l.payload)
		}
	}
	value, err := packed.Pack(room, block, deltas)
	if err != nil {
		return nil, codec.Damaged("the value at %v: %w", r.chain[0].version, err)
	}
	return value, nil
}

// packedRecordOf is recordOf for a key's newest version, if its value is at least a quarter shorter packed. Otherwise it has no Packed.
func (r *reader) packedRecordOf(room Room, version hlc.Timestamp) (_ Record, err error) {
	r.open(version)
	if err := r.loadChain(version); err != nil {
		return Record{}, err
	}
	whole := r.chain[len(r.chain)-1].copyVersion()
	if whole == 0 {
		return Record{}, nil
	}
	if r.compressed, err = r.fetch(r.compressed[:0], copyColumn, whole, version); err != nil {
		return Record{}, err
	}
	stored := len(r.compressed)
	size, _ := minlz.DecodedLen(r.compressed) // building the value tells of any damage
	for i := range r.chain {
		stored, size = stored+len(r.chain[i].payload), size+delta.Delta(r.chain[i].payload).Growth()
	}
	if stored > size-size/4 {
		return Record{}, nil
	}
	value, err := r.pack(room, r.compressed)
	return Record{Version: version, Commit: r.chain[0].commit, Actor: string(r.chain[0].actor), Packed: value}, err
}

// Value is Group.Value.
func (p *Past) Value(version hlc.Timestamp) ([]byte, error) { return p.ValueIn(nil, version) }

// ValueIn is Value, but overwrites buf if that has room.
func (p *Past) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	return p.ValueInRoom(func(int) []byte { return buf[:0] }, version)
}

func (p *Past) head(key string) (hlc.Timestamp, error) { return p.group.head(key) }

func (p *Past) record(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	if record := p.gathered.find(column, version); record != nil {
		return append(dst, record...), nil
	}
	if column != copyColumn {
		return p.group.record(dst, column, version)
	}
	if out, ok := p.group.gathered(dst, version); ok {
		return out, nil
	}
	c := p.copies
	if !p.placed || version < c.Version() || version > c.Version() && version >= c.Following() {
		c.Seek(version)
		p.placed = c.Next()
	}
	for p.placed && c.Version() < version {
		p.placed = c.NextInBlock()
	}
	switch {
	case c.Err() != nil:
		return dst, c.Err()
	case !p.placed || c.Version() != version:
		return dst, noVersion(version)
	}
	return append(dst, c.Record()...), nil
}
