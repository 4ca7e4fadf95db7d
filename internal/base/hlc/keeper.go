package hlc

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// startApart is the most that the time may be wrong at a start, if too few clocks are heard to outvote one.
	startApart = 2 * time.Second
	// startPatience is how long a keeper first waits for more clocks to settle the matter.
	startPatience = time.Second
	// stepPatience is how long the votes must call for a step. One bad clock giving way to another can
	// look like two for a moment, and a lead, once in a log, never heals.
	stepPatience = 1500 * time.Millisecond
	// lease is how long a keeper that is followed has no need to widen its span. It outlasts a round, and not a pause.
	lease = 300 * time.Millisecond
)

// Voters are the nodes whose clocks count.
type Voters struct {
	Zones map[NodeID]string
	// Central says that this node is few hops from all the others, and so makes a better keeper.
	Central bool
	// Trusted says that an operator has checked this node's clock, so that it may start the time alone.
	Trusted bool
	// Sole says that this node holds every shard by itself. If it hears no other clock, it is as a cluster of one.
	Sole bool
}

func (v Voters) majority() int { return len(v.Zones)/2 + 1 }

// toStart returns the fewest clocks that are neither a minority nor one of several.
func (v Voters) toStart() int { return max((len(v.Zones)+1)/2, min(2, len(v.Zones)), 1) }

// zonesToMove returns how many zones must call for a move. Nodes in one may share a wrong time service.
func (v Voters) zonesToMove() int {
	zones := map[string]bool{}
	for _, zone := range v.Zones {
		if zones[zone] = true; len(zones) == 3 {
			return 2
		}
	}
	return 1
}

// bounds returns the span that so many votes, from so many zones, put the time no earlier than, and as
// many no later than. Unless all of those are wrong, the true time is in it.
func (v Voters) bounds(votes []Vote, count, zones int) (Span, bool) {
	reach := func(end func(Vote) time.Duration) (time.Duration, bool) {
		heard := map[string]bool{}
		for i, vote := range slices.SortedFunc(slices.Values(votes), func(x, y Vote) int { return cmp.Compare(end(x), end(y)) }) {
			if heard[v.Zones[vote.Node]] = true; i+1 >= count && len(heard) >= zones {
				return end(vote), true
			}
		}
		return 0, false
	}
	earliest, _ := reach(func(vote Vote) time.Duration { return -vote.Wall.Earliest })
	latest, ok := reach(func(vote Vote) time.Duration { return vote.Wall.Latest })
	return Span{-earliest, latest}, ok
}

// keeper is what a node remembers while it keeps the time for the others.
type keeper struct {
	// shortAt is when it last had too few clocks to start with.
	shortAt time.Duration
	// Since calmAt, the votes have called for a step in this direction, if it is not zero.
	calmAt    time.Duration
	direction int
}

func (a *Agreement) claim(now time.Duration) {
	name := rand.Uint64() >> 1
	if a.voters.Central {
		name |= 1 << 63
	}
	a.keeper, a.hops, a.newsAt = &keeper{shortAt: now, calmAt: now}, 0, now
	a.news.Keeper, a.news.Term, a.news.Followed = name, a.news.Term+1, false
}

// keep is the keeper's part of a round.
func (a *Agreement) keep(now time.Duration) {
	near := 0
	for _, v := range a.votes {
		if v.Wall.doubt() <= MaxDoubt {
			near++
		}
	}
	followed := near >= a.voters.majority()
	if old := a.clock.setting.Load(); old != nil {
		a.clock.set(a.steer(now, old))
	} else if first, ok := a.firstTime(now); ok {
		a.clock.set(&setting{exactly(first), now, first})
	}
	a.news.Known, a.news.Heard = a.clock.Known(), uint32(len(a.votes))
	a.news.Followed, a.newsAt = followed && a.news.Known, now
}

// firstTime returns the time to start with, once the votes leave little room for a minority to have set it.
func (a *Agreement) firstTime(now time.Duration) (time.Duration, bool) {
	all, _ := a.voters.bounds(a.votes, len(a.votes), 1)
	a.news.Apart = all.Latest - all.Earliest
	count := max(a.voters.toStart(), len(a.votes)/2+1)
	span, ok := a.voters.bounds(a.votes, count, 1)
	if !ok || span.Latest-span.Earliest > max(startApart, a.trip+MaxDoubt) {
		a.keeper.shortAt = now
		return 0, false
	}
	if span.doubt() > MaxDoubt && now-a.keeper.shortAt < startPatience {
		return 0, false
	}
	own, guesses := a.ownWall(), make([]time.Duration, len(a.votes))
	for i, v := range a.votes {
		guesses[i] = v.Wall.guess(own, MaxDoubt)
	}
	slices.Sort(guesses)
	return guesses[len(guesses)-count], true // the earliest that is likely: lag heals and lead does not
}

// steer moves the time towards the votes. It slews if it can, as every span allows for that, and a step breaks them all.
func (a *Agreement) steer(now time.Duration, old *setting) *setting {
	var off time.Duration
	voted, ok := a.voters.bounds(a.votes, a.voters.majority(), a.voters.zonesToMove())
	if ok {
		off = voted.nearest(old.believed) - old.believed
	}
	if a.keeper.steps(now, off, a.stretch(stepPatience)) {
		a.news.Term++
		return &setting{exactly(old.believed + off), now, old.believed + off}
	}
	slew := share(min(now-a.newsAt, lease), slewPPM)
	toward := func(from, to time.Duration) time.Duration { return around(from, slew).nearest(to) }
	believed, span := toward(old.believed, old.believed+off), old.at(now)
	switch {
	case len(a.votes) < a.voters.majority(): // there may be another keeper
		return &setting{span.including(believed), now, believed}
	case len(a.votes) == len(a.voters.Zones): // no node relies on the rest of the span
		span = exactly(believed)
	default:
		span = Span{toward(span.Earliest, believed), toward(span.Latest, believed)}
		if ok { // no keeper has let the time stay further than this from most clocks
			span = span.within(voted.plus(around(0, MaxDoubt)).including(believed))
		}
	}
	return &setting{span, now + lease, believed}
}

// steps reports whether the time has long been too far off to slew.
func (k *keeper) steps(now, off, patience time.Duration) bool {
	direction := 0
	if off.Abs() > MaxDoubt {
		direction = cmp.Compare(off, 0)
	}
	if direction == 0 || direction != k.direction {
		k.calmAt, k.direction = now, direction
	}
	return now-k.calmAt > patience
}
