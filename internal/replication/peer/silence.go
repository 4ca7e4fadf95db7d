package peer

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/rawio"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// A peer is silent once nothing has come from it for half as long again as the longest gap that its link
// has lately had. So a steady link is given up quickly, and one that has stalled once is not given up for
// the same again. An election needs most replicas to have made the same guess.
//
// If the peer's machine still acknowledges what is sent to it, it has neither lost power nor been cut off, and its process
// has not ended. That is then only stalled, and gets the longest patience. See journal/bugs/short-stall-deposes-leader.md.
const (
	// shortestPatience leaves a hello 50 ms to be late in, and readGrace besides.
	shortestPatience, longestPatience = 150 * time.Millisecond, 600 * time.Millisecond
	// A new link is taken to have had a gap of firstGap. What a gap adds to the patience halves every gapHalfLife.
	firstGap, gapHalfLife = 200 * time.Millisecond, 30 * time.Second
	// readGrace is for a node that has been stalled itself, and has yet to read what has come.
	readGrace = 25 * time.Millisecond
	// SuddenDelay is how much longer a node waits before it gives anything up, if its peers have turned silent together.
	// It could do nothing without them, and a delay cannot be measured until the first late frame comes.
	SuddenDelay = 1100 * time.Millisecond
)

// gaps learns what silence means on one link. Times count from began.
type gaps struct {
	began time.Time
	// last is when bytes last arrived, and overdue says that this was too long ago.
	last     atomic.Int64
	overdue  atomic.Bool
	patience atomic.Int64
	// What arrives before lateUntil may have been sent during the last silence.
	lateUntil atomic.Int64
	// longestTrip is the link's part of its peer's Pace.
	longestTrip atomic.Int64
	// alarm is put off at each hello, so that a sound link wakes nobody.
	alarm *time.Timer

	// The longest gap, less helloEvery, and when it ended. They belong to the link's reader.
	excess, excessAt time.Duration
}

func newGaps() *gaps {
	return &gaps{began: time.Now(), excess: firstGap - helloEvery, alarm: time.NewTimer(0)}
}

func (g *gaps) trip() time.Duration { return time.Duration(g.longestTrip.Load()) }

func (g *gaps) setTrip(trip time.Duration) { g.longestTrip.Store(int64(min(trip, slowest))) }

// jitter is how much later than the one before a hello may come, just because the link is slow.
func (g *gaps) jitter() time.Duration { return max(g.trip()-2*SlowPace, 0) / 2 }

func (g *gaps) connected() {
	g.last.Store(int64(time.Since(g.began)))
	g.overdue.Store(false)
	g.rearm()
}

// heard learns nothing from a gap that no patience would have covered. That was an outage.
func (g *gaps) heard() {
	now := time.Since(g.began)
	gap := now - time.Duration(g.last.Swap(int64(now)))
	if gap > helloEvery && gap < longestPatience && gap-helloEvery > g.excessBy(now) {
		g.excess, g.excessAt = gap-helloEvery, now
	}
	if g.overdue.Load() {
		g.lateUntil.Store(int64(now + gap + 2*helloEvery))
		g.overdue.Store(false)
	}
}

func (g *gaps) excessBy(now time.Duration) time.Duration {
	return time.Duration(float64(g.excess) * math.Exp2(-float64(now-g.excessAt)/float64(gapHalfLife)))
}

func (g *gaps) rearm() {
	patience := min(max((helloEvery+g.excessBy(time.Since(g.began)))*3/2, shortestPatience), longestPatience) + g.jitter()
	g.patience.Store(int64(patience))
	g.alarm.Reset(patience)
}

// patienceLeft takes how long ago the peer's machine last answered.
func (g *gaps) patienceLeft(unanswered time.Duration) time.Duration {
	quiet, patience := time.Since(g.began)-time.Duration(g.last.Load()), time.Duration(g.patience.Load())
	return max(patience-quiet, min(patience-unanswered, longestPatience-quiet))
}

// watch calls silenced each time that the peer goes silent, until ctx ends.
func (g *gaps) watch(ctx context.Context, unanswered func() time.Duration, silenced func()) {
	for {
		select {
		case <-g.alarm.C:
		case <-ctx.Done():
			return
		}
		for stalled := true; stalled && g.patienceLeft(unanswered()) <= 0; {
			began := time.Now()
			stalled = wait.Sleep(ctx, readGrace) && time.Since(began) > 2*readGrace
		}
		if left := g.patienceLeft(unanswered()); left > 0 {
			g.alarm.Reset(left)
		} else if ctx.Err() == nil {
			g.overdue.Store(true) // if bytes have only just come, the next undo this
			silenced()
		}
	}
}

// heardReader counts any bytes as a sign of life, as a hello may wait behind a large frame.
type heardReader struct {
	io.Reader
	gaps *gaps
}

func (r heardReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.gaps.heard()
	}
	return n, err
}

// Silent reports whether a node that should be sending this one heartbeats seems to have stopped.
func (t *Transport) Silent(id cluster.NodeID) bool {
	l := t.linkTo(id)
	return l != nil && l.gaps.overdue.Load() || t.LongSilent(id)
}

// Silence is the way in which a peer is Silent.
type Silence string

// The ways, in the words of logs and metrics.
const (
	Disconnected Silence = "disconnected"
	// Unreachable is a machine that is off, cut off or frozen as a whole.
	Unreachable Silence = "unreachable"
	// Stalled is a process that sends nothing, on a machine that answers.
	Stalled Silence = "stalled"
)

// SilenceOf is for a node that is Silent.
func (t *Transport) SilenceOf(id cluster.NodeID) Silence {
	l := t.linkTo(id)
	if l == nil {
		return Disconnected
	}
	switch conn, _ := l.current(); {
	case conn == nil:
		return Disconnected
	case rawio.Unanswered(conn.NetConn()) > shortestPatience+l.gaps.jitter():
		return Unreachable
	}
	return Stalled
}

// Late reports whether a node was silent so recently that what comes from it now may have been sent meanwhile.
func (t *Transport) Late(id cluster.NodeID) bool {
	l := t.linkTo(id)
	return l != nil && time.Since(l.gaps.began) < time.Duration(l.gaps.lateUntil.Load())
}

func (t *Transport) allSilent() bool {
	for id := range *t.links.Load() {
		if !t.Silent(id) {
			return false
		}
	}
	return t.Links() > 1
}

// LongSilent is Silent for a caller that cannot afford to be wrong: no hello has come for silentAfter.
func (t *Transport) LongSilent(id cluster.NodeID) bool {
	l := t.linkTo(id)
	if l == nil {
		return false
	}
	heard := l.heard.Load()
	return heard == nil || t.awake.now()-*heard > silentAfter+l.gaps.jitter()
}

// Running reports whether a node has a link to this one, and is not LongSilent on it.
func (t *Transport) Running(id cluster.NodeID) bool { return t.linkTo(id) != nil && !t.LongSilent(id) }
