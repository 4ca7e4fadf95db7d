package store

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// Past reads many of a group's values, for one goroutine and a short while. It keeps the last block
// of whole values to itself: its next read often wants that block, and hardly anybody else will.
type Past struct {
	group  *Group
	reader *reader
	copies *column.Cursor
	// placed says that copies is at a record.
	placed bool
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

// Value is Group.Value.
func (p *Past) Value(version hlc.Timestamp) ([]byte, error) { return p.ValueIn(nil, version) }

// ValueIn is Value, but overwrites buf if that has room.
func (p *Past) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	return p.ValueInRoom(func(int) []byte { return buf[:0] }, version)
}

func (p *Past) head(key string) (hlc.Timestamp, error) { return p.group.head(key) }

func (p *Past) record(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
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
