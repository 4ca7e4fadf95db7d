package store

import (
	"encoding/binary"
	"iter"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// The kinds of row in a group's key space, by their first byte.
const (
	stateKey    = "\x00" // the groupState; it sorts first
	chainPrefix = "c"    // + a meta block's first version: the hash chain before that block
	headPrefix  = "h"    // + key: its newest version
	indexPrefix = "i"    // + field + name + a meta block's first version: the block has a match
	tablePrefix = "t"    // + table + key: a Row

	afterChainRows, afterIndexRows, afterTableRows = "d", "j", "u"
)

// Table names a set of rows that is replicated along with the history. The numbers are stored. state.go declares each.
type Table byte

// The tables.
const (
	// Retries remembers writes whose repeats history cannot recognize.
	Retries Table = iota + 1
	// Suspensions has a row for each actor that was ever suspended, and a few for settings. It is held in memory.
	Suspensions
	// Rollbacks holds each rollback's cursors, outcomes and taint.
	Rollbacks
	// Control holds the cluster's layout, in the control group.
	Control
	// Archive lists the segments that are in the archive.
	Archive
	// Signed holds the group's part of the last signed checkpoint.
	Signed
)

// The tables of transactions, since format 3.
const (
	// Locks has a row for each lock. Row and Rows do not show them.
	Locks Table = iota + 16
	// Commits says how far versions are above their commit times, and which attempts may no longer commit.
	Commits
)

func (t Table) prefix() string { return t.rowKey("") }

func (t Table) rowKey(key string) string { return tablePrefix + string([]byte{byte(t)}) + key }

// dropBelow deletes the table's rows whose keys are below one.
func (t Table) dropBelow(layer *kv.Layer, key string) {
	layer.DropBelow(t.rowKey(key), len(t.prefix()))
}

// Row is one row of a Table. Its value is never empty.
type Row struct {
	Key   string
	Value []byte
}

const versionBytes = 8

// versionText encodes a version so that it sorts.
func versionText(version hlc.Timestamp) string {
	var text [versionBytes]byte
	binary.BigEndian.PutUint64(text[:], uint64(version))
	return string(text[:])
}

// versionOf decodes versionText. Anything else, such as no row, is zero.
func versionOf(text string) hlc.Timestamp {
	if len(text) != versionBytes {
		return 0
	}
	return hlc.Timestamp(binary.BigEndian.Uint64([]byte(text)))
}

// recent looks a row up in memory, with g.mu held.
func (g *Group) recent(rowKey string) (value string, known bool) {
	if g.retryKeys.rulesOut(rowKey) {
		return "", true
	}
	if value, known = g.dirty.Get(rowKey); known {
		return value, true
	}
	return g.frozen.Get(rowKey)
}

// get returns any kind of row but a head, or "".
func (g *Group) get(rowKey string) (string, error) {
	g.mu.RLock()
	value, known := g.recent(rowKey)
	g.mu.RUnlock()
	if known {
		return value, nil
	}
	value, err := g.storedRow(rowKey)
	return value, g.notice(err)
}

// Row returns a row's value, or nil if there is none.
func (g *Group) Row(t Table, key string) ([]byte, error) {
	var value string
	var err error
	if t == Suspensions {
		g.mu.RLock()
		value = g.suspensions[key]
		g.mu.RUnlock()
	} else {
		value, err = g.get(t.rowKey(key))
	}
	if value == "" {
		return nil, err
	}
	return []byte(value), err
}

// view returns a cursor over the group's rows as of one entry. Its heads' values may be old, and it
// may lack the newest index rows.
func (g *Group) view() (*kv.Cursor, error) {
	// The lock keeps the next freeze out, so the DB holds nothing newer than the layers.
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.cursor(g.dirty.Clone(), g.frozen)
}

// A View is a group's rows as of one entry. Making one takes the group's lock, and its first scan opens files, so many
// short scans should share one. They must not overlap.
type View struct {
	group *Group
	rows  *kv.Cursor
}

// View returns a view that must be closed.
func (g *Group) View() (View, error) {
	rows, err := g.view()
	return View{g, rows}, err
}

// Close releases the view.
func (v View) Close() { v.rows.Close() }

// Rows is Group.Rows, as of the view.
func (v View) Rows(t Table, prefix, from string) iter.Seq2[Row, error] {
	return scanView(v, t.prefix(), prefix, from, newRow)
}

func newRow(key, value string) Row { return Row{key, []byte(value)} }

// scanView yields the rows of one kind whose keys begin with prefix and are at or above from.
func scanView[T any](v View, kind, prefix, from string, item func(key, value string) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		rows, wanted := v.rows, kind+prefix
		for ok := rows.SeekWithin(wanted, kind+max(prefix, from)); ok && strings.HasPrefix(rows.Key, wanted); ok = rows.Next() {
			if !yield(item(rows.Key[len(kind):], rows.Value), nil) {
				return
			}
		}
		if err := rows.Err(); err != nil {
			yield(*new(T), v.group.notice(err))
		}
	}
}

// scanRows is scanView, with a view of its own.
func scanRows[T any](g *Group, kind, prefix, from string, item func(key, value string) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		v, err := g.View()
		if err != nil {
			yield(*new(T), err)
			return
		}
		defer v.Close()
		scanView(v, kind, prefix, from, item)(yield)
	}
}

// Rows yields, in order, a table's rows whose keys begin with prefix and are at or above from, as
// they were when the iteration began. The caller may keep them.
func (g *Group) Rows(t Table, prefix, from string) iter.Seq2[Row, error] {
	return scanRows(g, t.prefix(), prefix, from, newRow)
}

// Keys yields, in order, every key that ever existed, begins with prefix and is at or above from.
func (g *Group) Keys(prefix, from string) iter.Seq2[string, error] {
	return scanRows(g, headPrefix, prefix, from, func(key, _ string) string { return key })
}
