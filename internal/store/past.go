package store

import (
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// Past reads many of a group's values, for one goroutine and a short while. It keeps the last block
// of whole values to itself: its next read often wants that block, and hardly anybody else will.
type Past struct {
	group  *Group
	reader reader
	copies *column.Cursor
	// placed says that copies is at a record.
	placed bool
}

// Past returns a new reader.
func (g *Group) Past() *Past {
	p := &Past{group: g, copies: g.columns[copyColumn].Scan(0)}
	p.reader.source = p
	return p
}

// Value is Group.Value.
func (p *Past) Value(version hlc.Timestamp) ([]byte, error) { return p.ValueIn(nil, version) }

// ValueIn is Value, but overwrites buf if that has room.
func (p *Past) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	value, err := p.reader.valueOf(version)
	if value == nil {
		return nil, p.group.notice(err)
	}
	return append(buf[:0], value...), nil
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
