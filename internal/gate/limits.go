package gate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// A limit is for the whole cluster, and each group counts its own changes, in the fragments that make them. A group may take one
// step, which is its share of a tenth of the limit, and must then hear the others' counts before it takes the next.
//
// Counts never fall, so what it has heard is never too much, and no change is refused below the limit. After the last hearing that let a
// change through began, each other group can take at most one step, or one write or transaction. So a limit is passed by about a
// tenth at most, however fast a job is. A transaction across groups counts only as its parts are written.

const (
	stepsInAll = 10
	// After a failed hearing, changes that need one fail at once for this long.
	failurePause = time.Second
	// maxTotals bounds a keeper's memory. To forget one only costs a hearing.
	maxTotals = 10_000
)

func dayOf(t hlc.Timestamp) uint32 { return uint32(t / hlc.Timestamp(24*time.Hour)) }

// A count's row is carried from one day to the next by its first change there. Older days are dropped.
func dayPrefix(day uint32) string { return string(binary.BigEndian.AppendUint32(nil, day)) }

// readCount returns a counter as of the first of some days that has it, and the key that its row goes with.
func readCount(rows Rows, name string, days ...uint32) (changes uint64, key []byte, _ error) {
	for _, day := range days {
		row, err := rows.Row(store.GuardCounts, dayPrefix(day)+name)
		if row != nil || err != nil {
			r := codec.NewReader(row)
			key = r.Bytes()
			return r.Uvarint(), key, err
		}
	}
	return 0, nil, nil
}

// Count returns a group's part of a counter. Its day may have turned before the asker's.
func Count(rows Rows, c *guardpb.Counter) (uint64, error) {
	changes, _, err := readCount(rows, string(c.Name), c.Day+1, c.Day, c.Day-1)
	return changes, err
}

// claim is what some changes would add to a counter.
type claim struct {
	book.Limit
	guard   *book.Guard
	first   Proposal
	changes uint64
}

func (g *Gate) limitsOf(guard *book.Guard, p *Proposal) []book.Limit {
	g.keeper.limits = guard.Limits(g.keeper.limits[:0], p.Actor, p.Run, g.w.Upcoming())
	return g.keeper.limits
}

func (g *Gate) addClaims(claims []claim, guard *book.Guard, p *Proposal) []claim {
	for _, l := range g.limitsOf(guard, p) {
		if i := slices.IndexFunc(claims, func(c claim) bool { return c.Counter == l.Counter }); i >= 0 {
			claims[i].changes++
		} else {
			claims = append(claims, claim{l, guard, *p, 1})
		}
	}
	return claims
}

// totals is what a leader has heard from the other groups.
type totals struct {
	mu  sync.Mutex
	day uint32
	of  map[string]*total
	// dropped is the last day on which it dropped old rows.
	dropped uint32
}

type total struct {
	// others is their sum, in a hearing that began when the group's own count was at mark.
	others, mark uint64
	// hearing is not nil while one is under way.
	hearing  chan struct{}
	failure  error
	failedAt time.Time
}

// exceeds reports whether some more changes would pass a limit. If the group must first hear the others, it has them
// asked. With hold it then returns a store.Hold, and otherwise goes by what it knows.
func (g *Gate) exceeds(l book.Limit, changes uint64, hold bool) (bool, error) {
	k, day := g.keeper, dayOf(g.w.Upcoming())
	own, _, err := readCount(g.w, l.Counter, day, day-1)
	if err != nil {
		return false, err
	}
	k.totals.mu.Lock()
	defer k.totals.mu.Unlock()
	if k.totals.day != day || len(k.totals.of) >= maxTotals {
		k.totals.day, k.totals.of = day, map[string]*total{}
	}
	t, groups := cmp.Or(k.totals.of[l.Counter], &total{}), uint64(k.node.Groups())
	if t.others+own+changes > l.Most {
		return true, nil
	}
	// A write or a transaction may be longer than a step, which can be nothing, but then only just after a hearing.
	if step := l.Most / stepsInAll / groups; groups == 1 || own+changes <= t.mark+step || own <= t.mark && k.totals.of[l.Counter] != nil && t.heard() {
		return false, nil
	}
	if t.hearing == nil && (t.failure == nil || time.Since(t.failedAt) > failurePause) {
		t.hearing, k.totals.of[l.Counter] = make(chan struct{}), t
		go k.hear(t, &guardpb.Counter{Name: []byte(l.Counter), Day: day}, own)
	}
	if !hold {
		return false, nil
	}
	why := "have yet to answer"
	if t.failure != nil {
		why = "did not all answer: " + recantpb.AsError(t.failure, recantpb.Code_CODE_UNAVAILABLE).Message
	}
	return false, &store.Hold{Until: t.hearing, Why: recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a guard's limit needs the counts of the other shards, which %s", why)}
}

func (t *total) heard() bool { return t.hearing == nil && t.failure == nil }

func (k *Keeper) hear(t *total, c *guardpb.Counter, own uint64) {
	others, err := k.node.Others(c)
	k.totals.mu.Lock()
	defer k.totals.mu.Unlock()
	if t.failure, t.failedAt = err, time.Now(); err == nil {
		t.others, t.mark = others, own
	}
	close(t.hearing)
	t.hearing = nil
}

// count adds a change to a guard's counters. If that only warns, it returns the breach of a limit, or nil.
func (g *Gate) count(guard *book.Guard, p *Proposal) (breach *recantpb.GuardBreach, _ error) {
	for _, l := range g.limitsOf(guard, p) {
		if guard.Mode == book.Warn {
			if over, err := g.exceeds(l, 1, false); err != nil {
				return nil, err
			} else if over {
				breach = guard.Breach(p.Key, p.Actor, p.Run, l.Passed())
			}
		}
		day := dayOf(g.w.Upcoming())
		changes, key, err := readCount(g.w, l.Counter, day, day-1)
		if err != nil {
			return nil, err
		}
		if changes == 0 {
			key = []byte(p.Key)
		}
		g.w.SetRow(store.GuardCounts, dayPrefix(day)+l.Counter, binary.AppendUvarint(codec.AppendBytes(nil, key), changes+1))
		if t := &g.keeper.totals; t.dropped != day {
			g.w.DropRows(store.GuardCounts, dayPrefix(day-1))
			t.dropped = day
		}
	}
	return breach, nil
}
