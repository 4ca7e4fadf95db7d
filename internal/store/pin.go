package store

import (
	"errors"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/kv"
)

// A page of pinned rows ends after about one key in rowsPerPage, chosen by its hash. So a row that is
// added or changed alters its own page and no other. maxRowPageBytes cuts short a long page.
const (
	rowsPerPage     = 16 << 10
	maxRowPageBytes = 4 << 20
)

// ErrMissed says that the group has no state at a pin's stamp: it had passed the stamp, a copy took it
// past, or the stamp falls among one transaction's changes.
var ErrMissed = errors.New("the group did not stop at that stamp")

// Pin holds a group's tables as they were after the last fragment at or below a stamp. History needs
// no pin, since it is only appended to. A Pin must be closed before its store.
type Pin struct {
	group *Group
	at    hlc.Timestamp
	// held is the lock on the rest. It is held while a reader is paced, so it is no mutex.
	held chan struct{}
	rows *kv.Cursor
	err  error // ErrMissed until the rows are taken
}

// Pin has Apply take the tables as it passes a stamp, which it must not have passed yet.
func (g *Group) Pin(at hlc.Timestamp) *Pin {
	p := &Pin{group: g, at: at, held: make(chan struct{}, 1), err: ErrMissed}
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	g.pins = append(g.pins, p)
	return p
}

// takePins runs before an entry is applied, for the pins that the entry passes.
func (g *Group) takePins(entry []byte, steps []step, stamp hlc.Timestamp) {
	g.pins = slices.DeleteFunc(g.pins, func(p *Pin) bool {
		if stamp > p.at && g.applied.Stamp <= p.at {
			p.rows, p.err = g.viewWithin(entry, steps, p.at)
		}
		return stamp > p.at
	})
}

// viewWithin returns the applied rows, plus those that an entry's fragments up to a stamp write.
func (g *Group) viewWithin(entry []byte, steps []step, at hlc.Timestamp) (*kv.Cursor, error) {
	length := 0
	for stamp, end := range fragmentEnds(entry) {
		if stamp <= at {
			length = end
		}
	}
	before, _, err := parseEntry(entry[:length], g.applied.Stamp)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(steps[len(before):], func(s step) bool { return s.kind == stepChange && s.version <= at }) {
		return nil, ErrMissed
	}
	written := kv.NewLayer()
	for _, s := range before {
		switch s.kind {
		case stepSetRow:
			written.Set(s.table.rowKey(string(s.key)), string(s.value))
		case stepDropRows:
			s.table.dropBelow(written, string(s.key))
		}
	}
	newLocks, err := parseLocks(before)
	if err != nil {
		return nil, err
	}
	held := g.locks.Clone()
	for _, l := range newLocks {
		held.Put(l)
	}
	layLocks(written, &held)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.db.NewCursor(g.space(), written, g.dirty.Clone(), g.frozen)
}

// fragmentEnds yields each fragment's stamp, and its end in the entry. It stops at one that is cut short.
func fragmentEnds(entry []byte) iter.Seq2[hlc.Timestamp, int] {
	return func(yield func(hlc.Timestamp, int) bool) {
		for r, end := codec.NewReader(entry), 0; r.More(); {
			r.Byte()
			stamp := hlc.Timestamp(r.Uint64())
			end += fragmentHeaderBytes + len(r.Take(uint64(r.Uint32())))
			if r.Failed() || !yield(stamp, end) {
				return
			}
		}
	}
}

// StampOf returns the stamp that applying an entry will reach, or zero if it has no fragment.
func StampOf(entry []byte) (last hlc.Timestamp) {
	for stamp := range fragmentEnds(entry) {
		last = stamp
	}
	return last
}

// Settle ends the wait for Apply, and returns nil if the tables were taken. Call it once the group has
// applied a stamp above the pin's, and before Rows.
func (p *Pin) Settle() error {
	g := p.group
	g.applyMu.Lock()
	g.pins = slices.DeleteFunc(g.pins, func(other *Pin) bool { return other == p })
	g.applyMu.Unlock()
	p.held <- struct{}{}
	defer func() { <-p.held }()
	return p.err
}

// Rows returns a page of the rows that backups keep, for LoadRows, and where the next begins, or "" after the
// last. The first begins at "". It calls pace before each row, and stops at its error.
func (p *Pin) Rows(from string, pace func() error) (page []byte, next string, err error) {
	p.held <- struct{}{}
	defer func() { <-p.held }()
	if p.err != nil {
		return nil, "", p.err
	}
	full := false
	for ok := p.rows.Seek(tablePrefix + from); ok && strings.HasPrefix(p.rows.Key, tablePrefix); {
		name := p.rows.Key[len(tablePrefix):]
		if s := StateOf(Table(name[0]), name[1:]); s != nil && s.Backup == LeftOut { // one with no declaration is forged, and must show
			if s.Only == nil {
				ok = p.rows.Seek((s.Table + s.More + 1).prefix())
			} else {
				ok = p.rows.Next()
			}
			continue
		}
		if full {
			return page, name, nil
		}
		if err := pace(); err != nil {
			return nil, "", err
		}
		page = AppendRow(page, Table(name[0]), Row{name[1:], []byte(p.rows.Value)})
		full = len(page) >= maxRowPageBytes || xxhash.Sum64String(name)%rowsPerPage == 0
		ok = p.rows.Next()
	}
	return page, "", p.group.notice(p.rows.Err())
}

// suspension returns a row of the Suspensions, or "".
func (p *Pin) suspension(name string) (row string, _ error) {
	p.held <- struct{}{}
	defer func() { <-p.held }()
	if p.err != nil {
		return "", p.err
	}
	if key := Suspensions.rowKey(name); p.rows.Seek(key) && p.rows.Key == key {
		row = p.rows.Value
	}
	return row, p.group.notice(p.rows.Err())
}

// Close releases the rows. It may be called more than once.
func (p *Pin) Close() {
	_ = p.Settle() // it only has to leave the group's list
	p.held <- struct{}{}
	defer func() { <-p.held }()
	if p.err == nil {
		p.rows.Close()
	}
	p.err = fs.ErrClosed
}
