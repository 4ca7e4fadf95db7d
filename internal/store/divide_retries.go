package store

import (
	"maps"
	"slices"
	"strings"
)

// maxLateRetries bounds the memory that a division takes while it waits for its group's end.
const maxLateRetries = 1 << 19

// lateRetries is what has happened to the Retries table since PrepareHeirs began to copy it. That table can
// hold twenty minutes of writes, which is too much to copy while the group's shards wait for Divide.
type lateRetries struct {
	rows map[string]string
	// droppedBefore applies to the older rows.
	droppedBefore string
}

// noteLateRetry is called with g.mu held, for a step on the Retries table.
func (g *Group) noteLateRetry(s *step) {
	late := g.lateRetries
	switch {
	case late == nil:
	case s.kind == stepDropRows:
		before := string(s.key)
		late.droppedBefore = max(late.droppedBefore, before)
		maps.DeleteFunc(late.rows, func(key, _ string) bool { return key < before })
	case len(late.rows) == maxLateRetries:
		g.lateRetries = nil
	default:
		late.rows[string(s.key)] = string(s.value)
	}
}

// swapLateRetries starts or, given nil, ends the noting. It returns nil if that has had a gap.
func (g *Group) swapLateRetries(next *lateRetries) (old *lateRetries) {
	g.mu.Lock()
	defer g.mu.Unlock()
	old, g.lateRetries = g.lateRetries, next
	return old
}

// onlyRetries is a rowFilter that passes no other table.
func onlyRetries(key, _ string) (skipTo string) {
	switch {
	case key < tablePrefix || strings.HasPrefix(key, Retries.prefix()):
		return ""
	case key < Retries.prefix():
		return Retries.prefix()
	}
	return afterTableRows
}

// catchUp brings the prepared heirs' retry rows up to date, and returns the filter for the rest of the division.
// Without late, all those rows are copied anew.
func (b *brood) catchUp(late *lateRetries, filter rowFilter) (rowFilter, error) {
	for _, u := range b.due {
		if late == nil {
			u.tables.Drop(tablePrefix, afterTableRows)
		} else {
			u.tables.Drop(Retries.prefix(), late.droppedBefore)
		}
	}
	if late == nil {
		return filter, nil
	}
	divide := b.Rows(len(b.all), b.heirOf, b.give)
	for _, key := range slices.Sorted(maps.Keys(late.rows)) {
		if err := divide(Retries, Row{key, []byte(late.rows[key])}); err != nil {
			return nil, err
		}
	}
	return func(key, value string) string {
		if strings.HasPrefix(key, Retries.prefix()) {
			return (Retries + 1).prefix()
		}
		return filter(key, value)
	}, nil
}
