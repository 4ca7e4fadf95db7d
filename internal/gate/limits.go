package gate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// A limit is for the whole cluster, and each group counts its own changes, in the fragments that make them. A group may take one
// step, which is its shards' share of a tenth of the limit, and must then hear the others' counts before it takes the next.
//
// Counts never fall, so what it has heard is never too much, and no change is refused below the limit. After the last hearing that let a
// change through began, each other group can take at most one step, or one write or transaction. So a limit is passed by about a
// tenth at most, however fast a job is. A transaction across groups counts only as its parts are written.

const (
	stepsInAll = 10
	// countsLast is the longest that a count outlives its last change.
	countsLast = 48 * time.Hour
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
	g.keeper.limits = guard.Limits(g.keeper.limits[:0], guard.Answerable(p.Actor, p.Via), p.Run, g.w.Upcoming())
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
	// failure is that of some hearing, until the others answer again. Meanwhile nobody waits for one.
	failure error
}

type total struct {
	// others is their sum, in a hearing that began when the group's own count was at mark.
	others, mark uint64
	// hearing is not nil while one is under way, and heard says that one has succeeded.
	hearing chan struct{}
	heard   bool
}

// firstCountRow has a time after the split that made a group. No guard's name begins so.
func firstCountRow(g cluster.GroupID) string { return fmt.Sprint(store.BreachRows, "#", g) }

func (g *Gate) noteFirstCount() error {
	own, _ := g.keeper.node.Range()
	row, err := g.w.Row(store.GuardCounts, firstCountRow(own.Group))
	if row == nil && err == nil && own.Root != (cluster.Span{}) {
		g.w.SetRow(store.GuardCounts, firstCountRow(own.Group), binary.AppendUvarint(nil, uint64(g.w.Upcoming())))
	}
	return err
}

// mayHaveStepped reports whether a group's ancestor may have taken a first step for a guard. The count of that may be with another heir.
func (g *Gate) mayHaveStepped(own cluster.Range, guard *book.Guard) (bool, error) {
	if own.Root == (cluster.Span{}) {
		return false, nil
	}
	row, err := g.w.Row(store.GuardCounts, firstCountRow(own.Group))
	first, _ := binary.Uvarint(row)
	return row == nil || guard.Since < first && g.w.Upcoming() < hlc.Timestamp(first).Add(countsLast), err
}

// exceeds reports whether some more changes would pass a limit. If the group must first hear the others, it has them asked, and returns a store.Hold.
func (g *Gate) exceeds(guard *book.Guard, l book.Limit, changes uint64) (bool, error) {
	k, day := g.keeper, dayOf(g.w.Upcoming())
	group, shards := k.node.Range()
	own, _, err := readCount(g.w, l.Counter, day, day-1)
	stepped, steppedErr := g.mayHaveStepped(group, guard)
	if err := cmp.Or(err, steppedErr); err != nil {
		return false, err
	}
	k.totals.mu.Lock()
	defer k.totals.mu.Unlock()
	if k.totals.day != day || len(k.totals.of) >= maxTotals {
		k.totals.day, k.totals.of = day, map[string]*total{}
	}
	t, share := cmp.Or(k.totals.of[l.Counter], &total{}), group.Last-group.First+1
	step := uint64(float64(l.Most/stepsInAll) * float64(share) / float64(shards))
	switch {
	case t.others+own+changes > l.Most:
		return true, nil
	case share == shards, own+changes <= t.mark+step && (t.heard || !stepped):
		return false, nil
	case own <= t.mark && t.heard: // a write or a transaction may be longer than a step, which can be nothing, but then only just after a hearing
		return false, nil
	case k.totals.failure != nil:
		return false, unheard(nil, "did not all answer: "+recantpb.AsError(k.totals.failure, recantpb.Code_CODE_UNAVAILABLE).Message)
	case t.hearing == nil:
		t.hearing, k.totals.of[l.Counter] = make(chan struct{}), t
		go k.hear(t, &guardpb.Counter{Name: []byte(l.Counter), Day: day}, own)
	}
	return false, unheard(t.hearing, "have yet to answer")
}

func unheard(until <-chan struct{}, why string) error {
	return &store.Hold{Until: until, Why: recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a guard's limit needs the counts of the other shards, which %s", why)}
}

func (k *Keeper) hear(t *total, c *guardpb.Counter, own uint64) {
	others, err := k.node.Others(c)
	k.totals.mu.Lock()
	defer k.totals.mu.Unlock()
	if err == nil {
		t.others, t.mark, t.heard = others, own, true
	} else if k.totals.failure == nil {
		k.totals.failure = err
		go k.awaitOthers(c)
	}
	close(t.hearing)
	t.hearing = nil
}

func (k *Keeper) awaitOthers(c *guardpb.Counter) {
	k.node.AwaitOthers(c)
	k.totals.mu.Lock()
	defer k.totals.mu.Unlock()
	k.totals.failure = nil
}

// count adds a change to a guard's counters. If that only warns, it returns the breach of a limit, or nil.
func (g *Gate) count(guard *book.Guard, p *Proposal) (breach *recantpb.GuardBreach, _ error) {
	for _, l := range g.limitsOf(guard, p) {
		if guard.Mode == book.Warn {
			if over, err := g.exceeds(guard, l, 1); err != nil && !store.IsHeld(err) {
				return nil, err
			} else if over {
				breach = breachOf(guard, p, l.Passed())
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
			if err := g.noteFirstCount(); err != nil {
				return nil, err
			}
		}
	}
	return breach, nil
}
