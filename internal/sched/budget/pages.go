package budget

import (
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Much of a page's cost lies outside its turns: the cut, the calls to each group, and second calls once those are late.
// If a caller's pages all began as they came, a node that had fallen behind would spend its cores on beginning more,
// and end none. So they wait in a line, at no cost, while that caller has enough listings in the queue.
//
// A caller has two lines, so that a cheap page does not wait for costly ones. A page begins in the cheap line, unless it is known to be
// large, and changes to the other once it has found many rows. One that is only slow to find its rows stops counting as cheap.
//
// A page joins the queue only a round trip after it begins. So a line moves by one for each page that ends, by two while the
// queue is half empty, and likewise at each look. A page that waits for another node holds no place.
//
// Once the line is longer than its caller's patience, the oldest page would always begin just before it is given up. So
// while the caller gives pages up, most turns go to the newest. The rest still go to the oldest, whose caller may be patient.
const (
	listingsPerCore = 4
	// mostCostlyPerCore listings hold up the cheap line too, as any of its pages may become another.
	mostCostlyPerCore = 32
	// longestCostlyLine leaves room for cheap pages among the calls that a caller, or one connection, may have.
	longestCostlyLine = 512
	lookAtLineEvery   = 20 * time.Millisecond
	// longestStandstill lets pages past listings that do not end.
	longestStandstill = time.Second
	// For impatientFor after a page is given up, only one turn in oldestEvery goes to the oldest.
	impatientFor = time.Second
	oldestEvery  = 4
)

type lineKey struct {
	caller string
	costly bool
}

// line is pages that have yet to begin, oldest first. It is under the budget's lock.
type line struct {
	waiting []chan struct{}
	moved   time.Time
	// gaveUp is when the caller last gave up a page that had waited.
	gaveUp time.Time
	turns  int
}

// BeginPage returns once a caller's page may begin. Call done when the page has ended, or has turned out large.
func (b *Budget) BeginPage(ctx context.Context, caller string) (done func(), _ error) {
	return b.standInLine(ctx, lineKey{caller, false})
}

// BeginLargePage is BeginPage for one that will read many rows. It fails with the code "overloaded" if too many wait.
func (b *Budget) BeginLargePage(ctx context.Context, caller string, id Listing) (done func(), _ error) {
	done, err := b.standInLine(ctx, lineKey{caller, true})
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.ledger.listing(caller, id, time.Now()).heavy = true
	}
	return done, err
}

func (b *Budget) standInLine(ctx context.Context, key lineKey) (done func(), _ error) {
	turn, err := b.joinLine(key)
	if err != nil {
		return nil, err
	}
	done = func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if l := b.lines[key]; l != nil && turn != nil && ctx.Err() != nil {
			l.gaveUp = time.Now()
		}
		b.moveLine(key)
	}
	if turn == nil {
		return done, nil
	}
	select {
	case <-turn:
		return done, nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if l := b.lines[key]; l != nil {
		l.waiting = slices.DeleteFunc(l.waiting, func(other chan struct{}) bool { return other == turn })
		l.gaveUp = time.Now()
	}
	return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node was too busy with the caller's earlier pages to start on this one in time")
}

// joinLine returns nil if the page need not wait.
func (b *Budget) joinLine(key lineKey) (chan struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.lines[key]
	switch {
	case (l == nil || len(l.waiting) == 0) && b.roomFor(key) > 0:
		return nil, nil
	case l == nil:
		l = &line{moved: time.Now()}
		b.lines[key] = l
		b.watchLine(key)
	case key.costly && len(l.waiting) >= longestCostlyLine:
		return nil, &recantpb.Error{
			Code: recantpb.Code_CODE_OVERLOADED, Message: "too many of the caller's large pages are waiting at this node; ask for fewer at once",
			RetryAfterMs: uint32(latestRetry.Milliseconds()),
		}
	}
	turn := make(chan struct{})
	l.waiting = append(l.waiting, turn)
	return turn, nil
}

// roomFor returns how many more of a line's listings the queue has room for.
func (b *Budget) roomFor(key lineKey) int {
	return min(listingsPerCore*b.cores-b.ledger.atWork[key], mostCostlyPerCore*b.cores-b.ledger.atWork[lineKey{key.caller, true}])
}

// moveLine begins the next pages, if they may. It needs the lock.
func (b *Budget) moveLine(key lineKey) {
	l := b.lines[key]
	if l == nil {
		return
	}
	steps := 0
	if room := b.roomFor(key); 2*room > listingsPerCore*b.cores {
		steps = 2
	} else if room > 0 || time.Since(l.moved) >= longestStandstill {
		steps = 1
	}
	for range min(steps, len(l.waiting)) {
		close(l.takeNext())
		l.moved = time.Now()
	}
}

func (l *line) takeNext() (turn chan struct{}) {
	l.turns++
	if last := len(l.waiting) - 1; time.Since(l.gaveUp) < impatientFor && l.turns%oldestEvery != 0 {
		turn, l.waiting = l.waiting[last], l.waiting[:last]
	} else {
		turn, l.waiting = l.waiting[0], l.waiting[1:]
	}
	return turn
}

// watchLine looks at a line until it is empty, and then forgets it.
func (b *Budget) watchLine(key lineKey) {
	time.AfterFunc(lookAtLineEvery, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.moveLine(key); len(b.lines[key].waiting) == 0 {
			delete(b.lines, key)
		} else {
			b.watchLine(key)
		}
	})
}
