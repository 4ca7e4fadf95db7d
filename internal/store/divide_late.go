package store

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
)

// These bound the memory that a division takes while it waits for its group's end.
const maxLateRows, maxLateBytes = 1 << 19, 128 << 20

// lateRows is what has happened to the large tables since PrepareHeirs began to copy them.
type lateRows struct {
	rows  map[string]string // by their tables' row keys
	bytes int
	// droppedBefore applies to the older rows of Retries.
	droppedBefore string
}

// noteLate is called with g.mu held, for a step on any table.
func (g *Group) noteLate(s *step) {
	late := g.lateRows
	switch {
	case late == nil || !s.table.isLarge():
	case s.kind == stepDropRows && s.table == Retries:
		late.droppedBefore = max(late.droppedBefore, string(s.key))
		before := Retries.rowKey(string(s.key))
		maps.DeleteFunc(late.rows, func(key, _ string) bool { return key < before })
	case s.kind == stepDropRows || len(late.rows) == maxLateRows || late.bytes > maxLateBytes:
		g.lateRows = nil
	default:
		key := s.table.rowKey(string(s.key))
		late.bytes += len(s.value) - len(late.rows[key])
		late.rows[key] = string(s.value)
	}
}

// swapLateRows starts or, given nil, ends the noting. It returns nil if that has had a gap.
func (g *Group) swapLateRows(next *lateRows) (old *lateRows) {
	g.mu.Lock()
	defer g.mu.Unlock()
	old, g.lateRows = g.lateRows, next
	return old
}

// onlyLargeTables is a rowFilter that passes no other table.
func onlyLargeTables(key, _ string) (skipTo string) {
	if !strings.HasPrefix(key, tablePrefix) {
		if key < tablePrefix {
			return ""
		}
		return afterTableRows
	}
	if t := Table(key[1]); t.isLarge() {
		return ""
	} else if t < math.MaxUint8 {
		return (t + 1).prefix()
	}
	return afterTableRows
}

// catchUp brings the prepared heirs' large tables up to date, and returns the filter for the rest of the division.
// Without late, all those rows are copied anew.
func (b *brood) catchUp(ctx context.Context, p *preparation, late *lateRows) (rowFilter, error) {
	for _, u := range b.due {
		if late == nil {
			u.tables.DropAll(tablePrefix)
		} else {
			Retries.dropBelow(u.tables, late.droppedBefore)
		}
	}
	if late == nil {
		return p.skip, nil
	}
	b.divider, p.divider.brood = p.divider, b
	for _, key := range slices.Sorted(maps.Keys(late.rows)) {
		if err := b.takeRow(ctx, key, late.rows[key]); err != nil {
			return nil, err
		}
	}
	return func(key, value string) string {
		if strings.HasPrefix(key, tablePrefix) && Table(key[1]).isLarge() {
			return Table(key[1] + 1).prefix()
		}
		return p.skip(key, value)
	}, nil
}
