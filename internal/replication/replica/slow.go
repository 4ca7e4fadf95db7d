package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
)

// A leader hands over to a voter that is much quicker, at reaching a majority or at syncing, and that is not
// much slower at the other. It compares its own quick quarter with the other's slow one, so jitter is no reason.
// Much is half as long again, since a cluster that is slow or far apart everywhere has no better leader, and
// slowMargin besides, since nobody notices a few milliseconds.
const slowMargin = 6 * time.Millisecond

// A node that logs floodBytes in a tick, about 50 MB a second, is taking a bulk load. Its queues are then long
// because it leads, and to hand over would only move them. Its figures are clear of that after floodTicks.
const floodBytes, floodTicks = 2500 << 10, 40

// From loadedBytes in a tick, about 1 MB a second, a leader's own work makes it slower than its followers for a second or two
// at a time. It has also filled its caches. So it hands over only if it is much slower at each look for loadedPatienceTicks.
const loadedBytes, loadedPatienceTicks = 50 << 10, 55

// A node asks for nothing back for reluctantTicks. If a group that it gave up as the slower returns sooner all the same, the other was no
// better: on nodes that are short of CPU, whichever leads is the slowest. Each new leader has marks to read back and traces
// to take up, so the node keeps the group for keepTicks, a minute.
const keepTicks = 1200

// yielding outlasts terms. It belongs to the loop.
type yielding struct {
	// The replica last handed over as the slower in term.
	term                       uint64
	notDueBackUntil, keepUntil int
}

// keeps reports whether the leader of a term must not hand over for its speed.
func (y *yielding) keeps(term uint64, tick int) bool {
	if term > y.term && tick < y.notDueBackUntil {
		y.notDueBackUntil, y.keepUntil = 0, tick+keepTicks
	}
	return tick < y.keepUntil
}

// flood belongs to the loop.
type flood struct {
	// written is the journal's count at the last tick. It falls at each checkpoint.
	written            int64
	until, loadedUntil int
}

func (f *flood) note(written int64, tick int) {
	if written-f.written > floodBytes {
		f.until = tick + floodTicks
	}
	if written-f.written > loadedBytes {
		f.loadedUntil = tick + floodTicks
	}
	f.written = written
}

// speed is what a node's being the leader would cost each call.
type speed struct{ majorityTrip, sync peer.Quartiles }

func muchLonger(a, b peer.Quartiles) bool { return b.Upper > 0 && a.Lower > b.Upper*3/2+slowMargin }

func (s speed) loses(o speed) bool {
	return muchLonger(s.majorityTrip, o.majorityTrip) || muchLonger(s.sync, o.sync)
}

func (s speed) muchSlowerThan(o speed) bool { return s.loses(o) && !o.loses(s) }

func (r *Replica) speedOf(node cluster.NodeID, live []cluster.NodeID) speed {
	peers := r.host.Peers
	var trips []peer.Quartiles
	for _, other := range live {
		if trip := peers.RoundTrip(node, other); trip.Upper > 0 {
			trips = append(trips, trip)
		}
	}
	s := speed{sync: peers.SyncTime(node)}
	if needed := r.members().quorum() - 1; needed > 0 && len(trips) >= needed && len(trips) == len(live)-1 {
		slices.SortFunc(trips, func(a, b peer.Quartiles) int { return cmp.Compare(a.Lower, b.Lower) })
		s.majorityTrip = trips[needed-1]
	}
	return s
}

// muchSlower reports whether one voter would make a much slower leader than another.
func (r *Replica) muchSlower(a, b cluster.NodeID) bool {
	if r.host.ticks < r.host.journal.flood.until {
		return false
	}
	live := r.liveVoters()
	return r.speedOf(a, live).muchSlowerThan(r.speedOf(b, live))
}

// yieldIfSlow looks four times a second.
func (r *Replica) yieldIfSlow() {
	const lookTicks = balanceTicks / 2
	h, e := r.host, &r.election
	if h.ticks%lookTicks != 0 || r.yielding.keeps(r.voter.Term, h.ticks) {
		return
	}
	quicker := slices.DeleteFunc(r.liveVoters(), func(id cluster.NodeID) bool { return id == h.Self || !r.muchSlower(h.Self, id) })
	if len(quicker) == 0 {
		return
	}
	if h.ticks > e.slowerUntil+lookTicks {
		e.slowerFrom = h.ticks
	}
	if e.slowerUntil = h.ticks; h.ticks < h.journal.flood.loadedUntil && h.ticks < e.slowerFrom+loadedPatienceTicks {
		return
	}
	if h.ticks < e.slowerFrom+r.tripTicks() { // the others may have slowed too, and their figures be on the way
		return
	}
	if !r.inHandoverSlot() {
		return
	}
	for _, id := range quicker {
		if id != r.lead.Load().refusedBy && r.keepsUp(id) && r.fitToLead(id) {
			h.aside.begin(h.ticks)
			r.yielding = yielding{term: r.voter.Term, notDueBackUntil: h.ticks + reluctantTicks}
			r.handOver(id, slower)
			return
		}
	}
}
