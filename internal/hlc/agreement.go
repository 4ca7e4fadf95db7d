package hlc

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// sampleLife is how long a silent peer's wall clock still counts.
	sampleLife = time.Second
	// tripsKept round trips are remembered for each peer. The quickest gives the best estimate.
	tripsKept = 16
	// quickTrip is a round trip so short that it hardly matters how it was split.
	quickTrip = 10 * time.Millisecond
	// firstTrips with a peer may all have been slowed by a start, so their quickest is only a bound.
	firstTrips = 3
	// mediansKept medians are smoothed into the offset. One bad clock giving way to another can
	// look like two for a moment, and a lead, once in a log, never heals.
	mediansKept = 31
	// startPatience is how long a node that hears only one other clock waits for a third.
	startPatience = time.Second
)

// Reading is what a node tells a peer about its clocks. Durations count from the sender's start.
type Reading struct {
	// Start changes when the sender restarts, and its monotonic clock with it.
	Start uint64
	Sent  time.Duration
	// Wall and Agreed are those clocks less the monotonic one. Agreed is zero until it is known.
	Wall, Agreed time.Duration
	// EchoStart and EchoSent repeat the last reading from the receiver, which arrived Held ago.
	EchoStart      uint64
	EchoSent, Held time.Duration
}

// Agreement keeps a Clock on the agreed time: the median over zones of each zone's median wall
// clock. One wrong clock, or one wrong zone, moves nobody, itself included.
type Agreement struct {
	clock *Clock
	wall  func() time.Time
	start uint64
	home  string

	mu      sync.Mutex
	zone    string // the one that this node's clock counts for
	zones   int    // among this node and its peers
	peers   map[string]*peerClock
	medians []time.Duration
}

type peerClock struct {
	zone     string
	last     Reading
	received time.Duration
	trips    []trip
}

type trip struct {
	length time.Duration
	lead   time.Duration // the peer's monotonic clock less ours
}

// estimate turns a peer's clock into one of ours. A trip may have been slow in either direction alone,
// so a long one only bounds the answer. Within those bounds the peer is taken to agree with the time
// that this node already believes.
func (t trip) estimate(clock, believed time.Duration) time.Duration {
	doubt := max(0, t.length-quickTrip) / 2
	return min(max(believed, clock+t.lead-doubt), clock+t.lead+doubt)
}

// cautious is estimate for a trip that may have been slow in one direction, however short it was. Unless
// the time that this node believes fits, it takes the earliest that does: lag heals and lead does not.
func (t trip) cautious(clock, believed time.Duration) time.Duration {
	earliest := clock + t.lead - t.length/2
	if earliest <= believed && believed <= earliest+t.length {
		return believed
	}
	return earliest
}

// NewAgreement returns an agreement between this node and its peers, given as zones by name.
func NewAgreement(clock *Clock, wall func() time.Time, zone string, peerZones map[string]string) *Agreement {
	a := &Agreement{clock: clock, wall: wall, start: rand.Uint64(), home: zone}
	a.SetPeers(peerZones)
	return a
}

// SetPeers replaces the peers. What is known of those that stay is kept.
func (a *Agreement) SetPeers(peerZones map[string]string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	peers, zones := map[string]*peerClock{}, map[string]bool{a.home: true}
	for name, zone := range peerZones {
		peers[name] = a.peer(name)
		peers[name].zone, zones[zone] = zone, true
	}
	a.peers, a.zone, a.zones = peers, a.home, len(zones)
	if a.zones < 3 { // too few to outvote one, so each node counts for itself
		a.zone, a.zones = "", len(peerZones)+1
		for name, peer := range a.peers {
			peer.zone = name
		}
	}
}

// peer returns a blank that counts for nothing if the name is not a peer's.
func (a *Agreement) peer(name string) *peerClock {
	if p := a.peers[name]; p != nil {
		return p
	}
	return &peerClock{}
}

// ReadingFor returns the reading to send to a peer now.
func (a *Agreement) ReadingFor(peer string) Reading {
	a.mu.Lock()
	defer a.mu.Unlock()
	p, now := a.peer(peer), a.clock.monotonic()
	return Reading{
		Start: a.start, Sent: now, Wall: a.ownWall(), Agreed: time.Duration(a.clock.offset.Load()),
		EchoStart: p.last.Start, EchoSent: p.last.Sent, Held: now - p.received,
	}
}

// Receive takes a peer's reading. It returns how long ago this node sent the reading that the peer
// echoed, and false if the peer has heard none.
func (a *Agreement) Receive(peer string, r Reading) (echoAge time.Duration, echoed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p, now := a.peer(peer), a.clock.monotonic()
	if r.Start != p.last.Start {
		p.trips = nil
	}
	p.last, p.received = r, now
	if r.EchoStart != a.start {
		return 0, false
	}
	length := now - r.EchoSent - r.Held
	p.trips = keepLast(append(p.trips, trip{length, r.Sent + length/2 - now}), tripsKept)
	return now - r.EchoSent, true
}

// Settle sets the clock's offset from the readings so far. Call it about ten times a second.
func (a *Agreement) Settle() {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.clock.monotonic()
	own := a.ownWall()
	walls := map[string][]time.Duration{a.zone: {own}}
	believed := cmp.Or(time.Duration(a.clock.offset.Load()), own)
	var agreed []time.Duration
	for _, p := range a.peers {
		if len(p.trips) == 0 || now-p.received > sampleLife {
			continue
		}
		best := slices.MinFunc(p.trips, func(x, y trip) int { return cmp.Compare(x.length, y.length) })
		estimate := best.estimate
		if len(p.trips) <= firstTrips {
			estimate = best.cautious
		}
		walls[p.zone] = append(walls[p.zone], estimate(p.last.Wall, believed))
		if p.last.Agreed != 0 {
			agreed = append(agreed, estimate(p.last.Agreed, believed))
		}
	}
	var zones []time.Duration
	for samples := range maps.Values(walls) {
		zones = append(zones, lowerMedian(samples))
	}

	switch {
	case len(zones) >= min(3, a.zones):
		a.medians = keepLast(append(a.medians, lowerMedian(zones)), mediansKept)
		a.clock.setOffset(lowerMedian(slices.Clone(a.medians)))
	case a.clock.Known(): // two clocks cannot outvote each other, so the last offset stands
	case len(agreed) > 0:
		a.clock.setOffset(lowerMedian(agreed))
	case len(walls[a.zone])+len(zones) > 2 && now > startPatience: // the earlier: lag heals and lead does not
		a.clock.setOffset(lowerMedian(zones))
	}
}

// WallOffset returns this node's wall clock less the agreed time, or zero while that is unknown.
func (a *Agreement) WallOffset() time.Duration {
	if !a.clock.Known() {
		return 0
	}
	return a.ownWall() - time.Duration(a.clock.offset.Load())
}

// ownWall reads the wall clock first, so a pause between the two readings shows as lag.
func (a *Agreement) ownWall() time.Duration {
	wall := time.Duration(a.wall().UnixNano())
	return wall - a.clock.monotonic()
}

func lowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func keepLast[T any](values []T, n int) []T { return values[max(0, len(values)-n):] }
