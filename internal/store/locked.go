package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/kv"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/recantpb"
)

// Most locks last for milliseconds. So fragments change only a table in memory, and a checkpoint or a pin takes the
// rows of the locks that it finds there.

// Settled returns the time up to which the replica has every change that will ever commit to the keys in a scope. It never falls.
func (g *Group) Settled(s locks.Scope) hlc.Timestamp {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return min(g.applied.Stamp, g.locks.Oldest(s))
}

// HasLocks reports whether any key is locked.
func (g *Group) HasLocks() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.locks.Len() > 0
}

// OldestLock is locks.Table.Oldest.
func (g *Group) OldestLock(s locks.Scope) hlc.Timestamp {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.locks.Oldest(s)
}

// parseLocks returns the locks that some steps take and free, in order.
func parseLocks(steps []step) (all []*locks.Lock, _ error) {
	for i := range steps {
		if s := &steps[i]; s.kind == stepSetRow && s.table == Locks {
			l, err := locks.Parse(s.key, s.value)
			if err != nil {
				return nil, errMalformedFragment
			}
			all = append(all, l)
		}
	}
	return all, nil
}

// layLocks makes a layer show the rows of a table's locks, and no others.
func layLocks(layer *kv.Layer, t *locks.Table) {
	layer.DropAll(Locks.prefix())
	for l := range t.All() {
		layer.Set(Locks.rowKey(locks.RowKey(l.Attempt)), viewString(l.Row()))
	}
}

// freezeLocks runs with both of the group's locks held, just before its dirty rows are set aside.
func (g *Group) freezeLocks() {
	if g.hasLockRows || g.locks.Len() > 0 {
		layLocks(g.dirty, &g.locks)
	}
	g.hasLockRows = g.locks.Len() > 0
}

// adoptTransactions is the part of adopt that reads the Locks and Commits.
func (g *Group) adoptTransactions(rows *kv.Cursor) error {
	g.hasCommits.Store(rows.Seek(Commits.prefix()) && strings.HasPrefix(rows.Key, Commits.prefix()))
	g.locks = locks.Table{}
	prefix := Locks.prefix()
	for ok := rows.Seek(prefix); ok && strings.HasPrefix(rows.Key, prefix); ok = rows.Next() {
		l, err := locks.Parse([]byte(rows.Key[len(prefix):]), []byte(rows.Value))
		if err != nil {
			return err
		}
		g.locks.Put(l)
	}
	g.hasLockRows = g.locks.Len() > 0
	return rows.Err()
}

func (g *Group) newKeeper() *locks.Keeper {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return locks.NewKeeper(&g.locks)
}

// Locks returns those in the Writer's view. Unlike the Writer, they may be used without the group's write lock.
func (w *Writer) Locks() *locks.Keeper { return w.locks }

// Lock stamps a lock and adds it to the fragment. None of its keys may be busy.
func (w *Writer) Lock(l *locks.Lock) {
	l.Stamp = w.Tick()
	w.putLock(l, l.Row())
}

// Unlock frees an attempt's lock.
func (w *Writer) Unlock(attempt uint64) {
	w.putLock(&locks.Lock{Attempt: attempt}, []byte(locks.Freed))
}

func (w *Writer) putLock(l *locks.Lock, row []byte) {
	s := step{kind: stepSetRow, table: Locks, key: []byte(locks.RowKey(l.Attempt)), value: row}
	w.open.bytes, w.undoLocks = s.append(w.open.bytes), append(w.undoLocks, w.locks.Put(l))
}

// CheckUnlocked returns an error, which Fetching waits out, if any of some keys may not be judged or written now.
// Those that are needed together should be named together: one wait then does for them all.
func (w *Writer) CheckUnlocked(keys ...string) error {
	first := slices.IndexFunc(keys, w.locks.Holds)
	if first < 0 {
		return nil
	}
	wants := make([]locks.Entry, len(keys))
	for i, key := range keys {
		wants[i].Key = strings.Clone(key)
	}
	return locked{w.locks, wants[first].Key, wants}
}

// IsLocked reports whether an error is that of CheckUnlocked.
func IsLocked(err error) bool {
	_, is := errors.AsType[locked](err)
	return is
}

// Stuck returns nil, unless an error is that of CheckUnlocked and its lock is too old to wait for, or is a Hold with no end.
func Stuck(err error) *recantpb.Error {
	if l, is := errors.AsType[locked](err); is {
		return l.keeper.Stuck(l.key)
	}
	if h, is := errors.AsType[*Hold](err); is && h.Until == nil {
		return h.Why
	}
	return nil
}

type locked struct {
	keeper *locks.Keeper
	// key is the first of wants that is locked.
	key   string
	wants []locks.Entry
}

func (l locked) Error() string { return l.Unwrap().Error() }

func (l locked) Unwrap() error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the call ended before the transaction that was ahead of it at %.100q", l.key)
}

// maxPlaceSlack bounds how long transactions wait for a fragment that has itself come to a standstill.
const maxPlaceSlack = 2 * time.Second

// places are a fragment's in the queues for its keys.
type places struct {
	keeper *locks.Keeper
	ticket locks.Ticket
	wants  []locks.Entry
}

// await queues for a lock's keys too. A job's fragment waits to be admitted, so the places last longer by what its last try took.
func (p *places) await(ctx context.Context, l locked, took time.Duration) error {
	if p.keeper != l.keeper {
		p.leave()
		*p = places{keeper: l.keeper, ticket: locks.Ticket{ID: rand.Uint64()}}
	}
	p.wants = slices.Concat(p.wants, l.wants) // the keeper still has the old slice
	slices.SortFunc(p.wants, func(a, b locks.Entry) int { return strings.Compare(a.Key, b.Key) })
	p.wants = slices.Compact(p.wants)
	_, err := p.keeper.Await(ctx, p.ticket, p.wants, min(took, maxPlaceSlack))
	return err
}

func (p *places) leave() {
	if p.keeper != nil {
		p.keeper.Leave(p.ticket)
	}
}
