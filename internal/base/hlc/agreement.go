package hlc

// How the nodes agree on one time.
//
// One node, the keeper, defines it: its monotonic clock plus an offset. Every heartbeat carries the
// span in which its sender knows that time to lie. A node widens each peer's span by what it does not
// know about their link, and keeps what they all allow. So the time reaches a node by any path, and
// its doubt is about half a round trip for each hop of the best one.
//
// Wall clocks travel the other way, as votes. The keeper starts the time, and later moves it, only as
// far as most of the cluster's clocks compel it to. See keeper.go.
//
// A node that has no news of a keeper, or only of one that most nodes do not follow closely, claims
// the part for itself, and the best claim spreads. No election is needed, because a claim changes
// nothing at first: the new keeper carries on from its own span, which widens until most nodes follow it.

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// driftPPM is how far the rates of two monotonic clocks may differ, in parts per million.
	driftPPM = 200
	// slewPPM is how fast the keeper moves the time.
	slewPPM = 200
	// wanderPPM is how fast a span widens without news.
	wanderPPM = driftPPM + slewPPM

	// newsLife is how long a keeper, or a peer's votes, count after they were last heard of.
	newsLife = 1500 * time.Millisecond
	// termPatience is how long a keeper has to be followed, before others claim its part. It leaves time for a step.
	termPatience, minorityPatience = 3 * time.Second, time.Minute
	// trustPatience is how long a node whose clock is trusted first listens for the time.
	trustPatience = 3 * time.Second
	// trustedDoubt is the most that such a node has while most nodes cannot be heard.
	trustedDoubt = time.Millisecond
	// firstTrips with a peer may all have been slowed by a start, so until then only a quick one counts.
	firstTrips = 3
	// peerLife is how long a silent peer is remembered.
	peerLife = time.Minute
)

// NodeID names a node.
type NodeID uint32

// Reading is what a node tells a peer about its clocks. Durations count from the sender's start.
type Reading struct {
	// Start changes when the sender restarts, and its monotonic clock with it.
	Start uint64
	Sent  time.Duration
	// EchoStart and EchoSent repeat the last reading from the receiver, which arrived Held ago.
	EchoStart      uint64
	EchoSent, Held time.Duration

	// News is the last from the keeper that the sender follows. It is Age old, and that keeper is Hops away.
	News News
	Age  time.Duration
	Hops uint32
	// Agreed is the agreed time, if News.Known.
	Agreed Span
	// Votes go only to a peer that is nearer to the keeper.
	Votes []Vote
}

// News is what a keeper says of itself.
type News struct {
	// Keeper is drawn at each claim. Term rises with each claim, and each step of the time.
	Keeper, Term uint64
	// Known says that it has the time, and Followed that most nodes take theirs from it, over quick links.
	Known, Followed bool
	// It has Heard so many clocks. Until it has the time, the first and the last are so far Apart.
	Heard uint32
	Apart time.Duration
}

func (n News) beats(m News) bool {
	if n.Followed != m.Followed {
		return n.Followed
	}
	if n.Known != m.Known {
		return n.Known
	}
	return cmp.Or(cmp.Compare(n.Term, m.Term), cmp.Compare(n.Keeper, m.Keeper)) > 0
}

// Vote is a node's wall clock.
type Vote struct {
	Node NodeID
	Wall Span
}

// Agreement keeps a Clock on the agreed time. A minority of wrong clocks moves nobody, themselves included.
type Agreement struct {
	clock *Clock
	wall  func() time.Time
	self  NodeID
	start uint64

	mu     sync.Mutex
	voters Voters
	peers  map[NodeID]*peerClock
	votes  []Vote // this node's, and those that it passes on
	news   News
	hops   uint32
	// newsAt is when the keeper sent the news. followedAt is when it was last followed, or new to this node.
	newsAt, followedAt time.Duration
	keeper             *keeper // nil unless this node is it
	creep              creep
	// trip is the longest that a round trip to a peer takes.
	trip time.Duration
}

type peerClock struct {
	last     Reading
	received time.Duration
	trips    int
	// lead is the peer's monotonic clock less ours, as of received.
	lead Span
}

func (p *peerClock) leadAt(now time.Duration) Span { return p.lead.aged(now-p.received, driftPPM) }

// sent returns the earliest that the last reading may have left. After a pause, that is long before it arrived.
func (p *peerClock) sent() time.Duration { return p.last.Sent - p.lead.Latest }

func (p *peerClock) newsAt() time.Duration { return p.sent() - p.last.Age }

func (p *peerClock) near() bool { return p.trips > 0 && p.lead.doubt() <= MaxDoubt }

func (a *Agreement) counts(p *peerClock, now time.Duration) bool {
	return (p.trips >= firstTrips || p.near()) && now-p.newsAt() <= a.stretch(newsLife)
}

// stretch adds the time by which news may seem to age on its way, which is a round trip for each hop.
func (a *Agreement) stretch(wait time.Duration) time.Duration { return wait + 3*a.trip }

// NewAgreement returns an agreement that does nothing until it has voters. wall may be wrong.
func NewAgreement(clock *Clock, wall func() time.Time, self NodeID) *Agreement {
	return &Agreement{clock: clock, wall: wall, self: self, start: rand.Uint64(), peers: map[NodeID]*peerClock{}}
}

// SetVoters replaces the nodes whose clocks count.
func (a *Agreement) SetVoters(v Voters) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.voters = v
}

// SetRoundTrip says how long the slowest link's round trips take, so that news which comes over it is not too old.
func (a *Agreement) SetRoundTrip(trip time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.trip = trip
}

// ReadingFor returns the reading to send to a peer now.
func (a *Agreement) ReadingFor(peer NodeID) Reading {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.clock.monotonic()
	r := Reading{Start: a.start, Sent: now, News: a.news, Age: now - a.newsAt, Hops: a.hops}
	if s := a.clock.setting.Load(); s != nil {
		r.Agreed = s.at(now)
	}
	if p := a.peers[peer]; p != nil {
		r.EchoStart, r.EchoSent, r.Held = p.last.Start, p.last.Sent, now-p.received
		if p.last.Hops < a.hops {
			r.Votes = a.votes
		}
	}
	return r
}

// Receive takes a peer's reading. It returns how long ago this node sent the reading that the peer
// echoed, and false if the peer has heard none.
func (a *Agreement) Receive(peer NodeID, r Reading) (echoAge time.Duration, echoed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p, now := a.peers[peer], a.clock.monotonic()
	if echoed = r.EchoStart == a.start; !echoed || p == nil || r.Start != p.last.Start {
		p = &peerClock{}
		a.peers[peer] = p
	}
	if echoed {
		// Neither reading arrived before it was sent.
		lead := Span{r.Sent - now, r.Sent - r.Held - r.EchoSent + share(now-r.EchoSent, driftPPM)}
		if p.trips++; p.trips > 1 {
			lead = lead.within(p.leadAt(now))
		}
		p.lead, echoAge = lead, now-r.EchoSent
	}
	p.last, p.received = r, now
	if a.clock.Known() && r.Hops < a.hops && r.News == a.news { // news is worth most while it is fresh
		a.narrow(now, a.peersOn(a.news, now), true)
	}
	return echoAge, echoed
}

// Settle sets the clock from the readings so far. Call it about ten times a second, just before sending readings.
func (a *Agreement) Settle() {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.clock.monotonic()
	maps.DeleteFunc(a.peers, func(_ NodeID, p *peerClock) bool { return now-p.received > peerLife })
	best, found := a.bestNews(now)
	if best.Followed || best.Keeper != a.news.Keeper || a.hearsMost(best) && !a.hasNearPeer(now) {
		a.followedAt = now
	}
	switch {
	case a.keeper != nil && (!found || !best.beats(a.news)):
	case !found || a.clock.Known() && !best.Known || now-a.followedAt > a.patienceWith(best, now):
		a.claim(now)
	default:
		a.follow(now, best)
	}
	if (a.voters.Trusted || a.voters.Sole && len(a.peers) == 0) && !a.clock.Known() && now > trustPatience {
		a.claim(now)
		own := a.ownWall()
		a.clock.set(&setting{exactly(own), now, own})
	}
	a.gather(now)
	if a.keeper != nil {
		a.keep(now)
	}
	if a.clock.Known() {
		a.anchor(now)
	} else {
		a.clock.why.Store(new(a.whyUnknown()))
	}
	a.creep.step(a.clock, now)
}

func (a *Agreement) hearsMost(n News) bool { return n.Followed || int(n.Heard) >= a.voters.majority() }

// patienceWith is long for a keeper that lacks a majority but hears as many clocks as this node does, as each claim adds a link's doubt.
func (a *Agreement) patienceWith(keeper News, now time.Duration) time.Duration {
	if !a.hearsMost(keeper) && int(keeper.Heard) > len(a.peersOn(keeper, now)) {
		return minorityPatience
	}
	return a.stretch(termPatience)
}

// hasNearPeer is false where all links are slow. Another keeper would then be no better, and would add its own doubt to everyone's.
func (a *Agreement) hasNearPeer(now time.Duration) bool {
	for _, p := range a.peers {
		if p.near() && a.counts(p, now) {
			return true
		}
	}
	return false
}

// anchor notes whether the doubt can grow without end. It does not where the operator, or the layout, says that no unheard node takes writes.
func (a *Agreement) anchor(now time.Duration) {
	if a.hearsMost(a.news) {
		a.clock.anchoredUntil.Store(int64(now + anchorLife))
	} else if s := a.clock.setting.Load(); a.voters.Trusted || a.voters.Sole {
		a.clock.set(&setting{s.at(now).within(around(s.believed, trustedDoubt)), now, s.believed})
	}
}

// bestNews returns the freshest news of the best keeper, other than this node.
func (a *Agreement) bestNews(now time.Duration) (best News, found bool) {
	freshest := map[uint64]*peerClock{}
	for _, p := range a.peers {
		keeper := p.last.News.Keeper
		if q := freshest[keeper]; a.counts(p, now) && (q == nil || p.newsAt() > q.newsAt()) && (a.keeper == nil || keeper != a.news.Keeper) {
			freshest[keeper] = p
		}
	}
	for _, p := range freshest {
		if !found || p.last.News.beats(best) {
			best, found = p.last.News, true
		}
	}
	return best, found
}

// peersOn returns the peers that have a keeper's time as it now is, with the freshest first.
func (a *Agreement) peersOn(news News, now time.Duration) (peers []*peerClock) {
	for _, p := range a.peers {
		if a.counts(p, now) && p.last.News.sameTime(news) {
			peers = append(peers, p)
		}
	}
	slices.SortFunc(peers, func(p, q *peerClock) int { return cmp.Compare(q.newsAt(), p.newsAt()) })
	return peers
}

func (n News) sameTime(m News) bool {
	return n.Keeper == m.Keeper && n.Term == m.Term && n.Known == m.Known
}

func (a *Agreement) follow(now time.Duration, news News) {
	peers := a.peersOn(news, now)
	if news.Known {
		a.narrow(now, peers, news.sameTime(a.news))
	}
	nearest := slices.MinFunc(peers, func(p, q *peerClock) int { return cmp.Compare(p.last.Hops, q.last.Hops) })
	a.keeper, a.news, a.newsAt, a.hops = nil, news, peers[0].newsAt(), nearest.last.Hops+1
}

// narrow sets the clock to what the peers allow, and its own span too if that is of the same time.
// Where they contradict each other, some monotonic clock has jumped, and the fresher news wins.
func (a *Agreement) narrow(now time.Duration, peers []*peerClock, sameTime bool) {
	if len(peers) == 0 {
		return
	}
	agreed := func(p *peerClock) Span { return p.last.Agreed.aged(now-p.sent(), slewPPM).plus(p.leadAt(now)) }
	span := agreed(peers[0])
	for _, p := range peers[1:] {
		span = span.within(agreed(p))
	}
	old := a.clock.setting.Load()
	if old == nil {
		a.clock.set(&setting{span, now, span.guess(a.ownWall(), min(peers[0].last.Agreed.doubt(), MaxDoubt))})
		return
	}
	if sameTime {
		span = span.within(old.at(now))
	}
	a.clock.set(&setting{span, now, span.nearest(old.believed)})
}

// gather collects the votes of this node, and of those that follow its keeper from further away.
func (a *Agreement) gather(now time.Duration) {
	walls := map[NodeID]Span{}
	for _, p := range a.peers {
		if !a.counts(p, now) || p.last.News.Keeper != a.news.Keeper || p.last.Hops <= a.hops {
			continue
		}
		for _, v := range p.last.Votes {
			wall := v.Wall.plus(p.leadAt(now))
			if other, ok := walls[v.Node]; !ok || wall.doubt() < other.doubt() {
				walls[v.Node] = wall
			}
		}
	}
	walls[a.self] = exactly(a.ownWall())
	a.votes = make([]Vote, 0, len(walls))
	for _, node := range slices.Sorted(maps.Keys(walls)) {
		if _, votes := a.voters.Zones[node]; votes {
			a.votes = append(a.votes, Vote{node, walls[node]})
		}
	}
}

func (a *Agreement) whyUnknown() string {
	heard, all := int(a.news.Heard), len(a.voters.Zones)
	if needed := a.voters.toStart(); heard < needed {
		return fmt.Sprintf("none has kept it, and only %d of the %d nodes' clocks can be heard; start %d more", heard, all, needed-heard)
	}
	if a.news.Apart > startApart {
		return fmt.Sprintf("none has kept it, and the %d of the %d nodes' clocks that can be heard differ by %s; mend the wrong ones, or start more nodes",
			heard, all, a.news.Apart.Round(time.Second))
	}
	return "it is comparing their clocks"
}

// WallOffset returns this node's wall clock less the agreed time, or zero while that is unknown.
func (a *Agreement) WallOffset() time.Duration {
	s := a.clock.setting.Load()
	if s == nil {
		return 0
	}
	return a.ownWall() - s.believed
}

// ownWall reads the wall clock first, so a pause between the two readings shows as lag.
func (a *Agreement) ownWall() time.Duration {
	wall := time.Duration(a.wall().UnixNano())
	return wall - a.clock.monotonic()
}
