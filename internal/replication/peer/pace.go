package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Every wait for another node is a fixed time, which suits a sound cluster, plus some multiple of a Pace. So
// a cluster whose links or disks are slow waits longer, and a sound one notices a failure as soon as it can.

const (
	// slowest is the longest round trip or sync that is waited for. Beyond it, a link is cut or a disk hangs.
	slowest = 5 * time.Second
	// SlowPace is the least that is worth telling an operator of.
	SlowPace = 100 * time.Millisecond
	// paceSamples of a link's round trips cover its jitter.
	paceSamples = 8
	// On a link that is slow, and has not just stalled, a round trip is at most jitterRatio times as long as the next.
	jitterRatio = 4
	// syncMemory is how long an idle disk is taken to be as slow as it last was.
	syncMemory = 30 * time.Second
)

// Pace is how long a round trip to a node, and a sync of its log, have lately taken at worst. Zero is not known.
type Pace struct{ Trip, Sync time.Duration }

// Round is how long the node takes to answer something that it must first log.
func (p Pace) Round() time.Duration { return p.Trip + p.Sync }

// PaceOf returns a node's pace. For one with no link to this one, it is the Slowest.
func (t *Transport) PaceOf(id cluster.NodeID) Pace {
	if id == t.Identity.Self {
		return Pace{Sync: syncPaceIn(t.speed.Load())}
	}
	if l := t.linkTo(id); l != nil {
		return l.pace()
	}
	return t.Slowest()
}

func (l *link) pace() Pace { return Pace{l.gaps.trip(), syncPaceIn(l.speed.Load())} }

// Slowest returns the worst pace of this node and the running ones that it is linked to, leaving out disks that hang.
func (t *Transport) Slowest() Pace {
	if p := t.slowest.Load(); p != nil {
		return *p
	}
	return Pace{}
}

// Stretch returns how long to wait for work on any nodes that takes so many rounds, given the wait in a sound cluster.
func (t *Transport) Stretch(wait time.Duration, rounds int) time.Duration {
	return wait + time.Duration(rounds)*t.Slowest().Round()
}

// dialPatience covers the greetings of TCP, TLS and gRPC.
func (t *Transport) dialPatience(id cluster.NodeID) time.Duration {
	return dialTimeout + 3*t.PaceOf(id).Trip
}

// sound measures a link that may be too slow to be dialled in time. The ordinary dials go on beside it, as a short one
// is the first to get through when a partition ends.
func (l *link) sound() {
	if l.sounding.Swap(true) {
		return
	}
	t, began := l.transport, time.Now()
	t.running.Go(func() {
		defer l.sounding.Store(false)
		conn, err := dialNode(l.ctx, t.Dial, t.tls, l.node, []string{greetProtocol}, 2*slowest)
		if err != nil {
			return
		}
		conn.NetConn().Close()
		if linked, _ := l.current(); linked == nil {
			l.gaps.setTrip(time.Since(began) / 2)
		}
	})
}

func (t *Transport) measurePace() {
	var worst Pace
	include := func(p Pace) {
		if worst.Trip = max(worst.Trip, p.Trip); p.Sync < slowest {
			worst.Sync = max(worst.Sync, p.Sync)
		}
	}
	include(t.PaceOf(t.Identity.Self))
	for id, l := range *t.links.Load() {
		if !t.LongSilent(id) {
			include(l.pace())
		}
	}
	t.slowest.Store(&worst)
	t.agreement.SetRoundTrip(worst.Trip)
}

// tripPace follows a link's round trips. It belongs to the link's reader.
type tripPace struct {
	samples [paceSamples]time.Duration
	count   int
	added   time.Time
}

// add returns the longest of the recent trips. An outage makes a few as long as itself, and they are forgotten at the first
// quick one. If the peer fell silent before they had aged, they would stay, and lengthen the wait for its replacement.
func (p *tripPace) add(took time.Duration) time.Duration {
	if time.Since(p.added) > staleAfter || slices.Max(p.samples[:]) > max(longestPatience, jitterRatio*took) {
		clear(p.samples[:])
	}
	p.samples[p.count%paceSamples], p.count, p.added = max(took, 1), p.count+1, time.Now()
	return slices.Max(p.samples[:])
}

// syncPace follows this node's syncs. It rises at once, even while a sync is under way, and falls by a quarter with each sample.
type syncPace struct {
	began atomic.Pointer[time.Time] // nil between syncs

	// The rest belongs to greet.
	worst   time.Duration
	sampled time.Time
}

func (p *syncPace) add(took time.Duration) {
	p.worst, p.sampled = min(max(took, p.remembered()*3/4), slowest), time.Now()
}

func (p *syncPace) remembered() time.Duration {
	if time.Since(p.sampled) > syncMemory {
		return 0
	}
	return p.worst
}

func (p *syncPace) now() time.Duration {
	if began := p.began.Load(); began != nil {
		return min(max(p.remembered(), time.Since(*began)), slowest)
	}
	return p.remembered()
}
