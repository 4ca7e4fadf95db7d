package records

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The losers of a race read and save again, and one of them wins. If all are told at once, a crowd of N costs 2N calls for each
// save. That slows the saves, and so feeds the crowd. So only a few of a contested key's losers are told for each save, and the others
// wait in order. Only the moment of an answer changes, so no promise rests on this. See journal/shedding.md.
const (
	// One would be enough to make the next save, but the quickest of a few makes it sooner.
	racersAtOnce = 4
	// If no save comes within losersPatience, twice as many are told: they may be far away, or may not try again at all.
	losersPatience = 30 * time.Millisecond
	// longestInLine is well under the second after which a client gives a node up.
	longestInLine = 500 * time.Millisecond
)

// losers has a line for each key of which some loser has been told, and no save has followed yet.
type losers struct {
	mu    sync.Mutex
	lines map[string]*losersLine
	// count is len(lines), for those who would rather not take the lock.
	count atomic.Int64
}

type losersLine struct {
	key     string
	waiting []chan struct{}
	// Of the width that may be told in this round, told have been.
	width, told int
	patience    *time.Timer
}

// join returns nil if the loser may be told at once. Otherwise the result waits for its turn.
func (ls *losers) join(key string) (await func(context.Context)) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.lines[key]
	if l == nil {
		l = ls.open(strings.Clone(key))
	}
	if l.told < l.width {
		l.told++
		return nil
	}
	turn := make(chan struct{})
	l.waiting = append(l.waiting, turn)
	return func(ctx context.Context) {
		select {
		case <-turn:
			return
		case <-time.After(longestInLine):
		case <-ctx.Done():
		}
		ls.mu.Lock()
		defer ls.mu.Unlock()
		l.waiting = slices.DeleteFunc(l.waiting, func(other chan struct{}) bool { return other == turn })
	}
}

// open needs the lock.
func (ls *losers) open(key string) *losersLine {
	if ls.lines == nil {
		ls.lines = map[string]*losersLine{}
	}
	l := &losersLine{key: key, width: racersAtOnce}
	l.patience = time.AfterFunc(losersPatience, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if ls.lines[key] == l {
			ls.nextRound(l, 2*l.width)
		}
	})
	ls.lines[key] = l
	ls.count.Add(1)
	return l
}

// has reports whether some loser of a key is about to try again.
func (ls *losers) has(key string) bool {
	if ls.count.Load() == 0 {
		return false
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.lines[key] != nil
}

// noteSave tells the next few. That need not wait for the save's commit, as their reads will.
func (ls *losers) noteSave(key string) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l := ls.lines[key]; l != nil {
		ls.nextRound(l, max(l.width/2, racersAtOnce))
	}
}

// nextRound needs the lock.
func (ls *losers) nextRound(l *losersLine, width int) {
	if len(l.waiting) == 0 {
		l.patience.Stop()
		delete(ls.lines, l.key)
		ls.count.Add(-1)
		return
	}
	l.width, l.told = width, min(width, len(l.waiting))
	for _, turn := range l.waiting[:l.told] {
		close(turn)
	}
	l.waiting = l.waiting[l.told:]
	l.patience.Reset(losersPatience)
}
