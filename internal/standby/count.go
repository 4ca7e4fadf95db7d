package standby

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
)

// A copy takes a mirror past the cut, and history cannot be taken back. So once the cut cannot move by pulling, the standby is torn:
// one mirror of each group, its scout, goes ahead, and the others keep the old cut. When the scouts have a cut in common, the others follow.
//
// No mirror leaves on old news. It first says that it is away, and goes only on a tally that has counted that, and whose last cut
// rests on no mirror that is away. Of two that each count on the other, one therefore sees the other's word.

// Late is how far behind a standby or a mirror may be, and still be whole. The alert RecantStandbyBehind has the same bound.
const Late = 10 * time.Second

const (
	// A scout gives way to another after patience more failures than that one has had.
	patience = 3
	// noRoom stands for the failures of a mirror whose disk is full.
	noRoom = math.MaxUint32
)

// mirror is what a node tells of one line.
type mirror struct {
	recovery.Holding
	// keptAfter is the stamp after which it can pass entries on.
	keptAfter hlc.Timestamp
	// index is that of its last entry.
	index     uint64
	needsCopy bool
	// away is not zero while it may pass the cut. Each time has a number of its own.
	away uint64
	// failures counts its attempts at a copy or at history since the last good one.
	failures uint32

	// count sets these. The last cut can do without a mirror that is spare.
	spare, scout bool
}

// stride is how far mirrors apply, and the cut that they must log for that to rise.
type stride struct{ limit, next hlc.Timestamp }

// tally is what follows from all the mirrors.
type tally struct {
	// Most mirrors of every group have logged up to reached, and cut is the last up to there. A takeover would go on from last.
	reached, cut, last hlc.Timestamp
	// rear is for the mirrors that stay, and front for the spare ones while the standby is torn.
	rear, front stride
	torn        bool
	// clear says that last rests on no mirror that is away.
	clear bool
	// lacking says why the standby could not take over, heldBy what its cut waits for, and straggler which mirror is not in step.
	lacking, heldBy, straggler string
}

// counting is one tally in the making.
type counting struct {
	tally
	recovery.Stock
	layout  *cluster.Layout
	mirrors []mirror
}

// count also gives the mirrors their parts. So many nodes have been heard.
func count(layout *cluster.Layout, mirrors []mirror, nodes int) tally {
	holdings := make([]recovery.Holding, len(mirrors))
	for i, m := range mirrors {
		holdings[i] = m.Holding
	}
	c := counting{Stock: recovery.TakeStock(layout, holdings), layout: layout, mirrors: mirrors}
	c.last, c.lacking = c.Takeover(nodes)
	kept := c.LastCut(func(s recovery.Span) bool { return c.of(s).away == 0 || layout.Replicas() == 1 }) // an only mirror has to go
	if kept == 0 {
		c.lacking = cmp.Or(c.lacking, "the mirrors that have its only cut are about to pass that")
	}
	slowest := c.slowest()
	c.reached = c.mostHave(slowest)
	c.cut, c.clear = c.CutUpTo(c.reached), kept == c.last
	c.rear, c.heldBy = c.strideTo(min(c.cut, kept)), c.awaitedIn(slowest)
	stuck := slices.IndexFunc(c.Spans, func(spans []recovery.Span) bool { return !slices.ContainsFunc(spans, c.flows) })
	if c.torn = (c.last == 0 || stuck >= 0) && c.inAll(c.mostAreHeard); c.torn { // otherwise those unheard may have a cut
		c.rear = c.strideTo(kept)
		if stuck >= 0 {
			c.heldBy = c.awaitedIn(stuck)
		}
	}
	c.front = c.strideTo(max(c.rear.limit, c.cast()))
	for i := 0; i < len(c.Spans) && c.straggler == ""; i++ {
		c.straggler = c.stragglerIn(i)
	}
	return c.tally
}

// of returns what has been told of a span's lines.
func (c *counting) of(s recovery.Span) (all mirror) {
	for _, i := range []int{s.Own, s.Parent} {
		if i >= 0 {
			m := &c.mirrors[i]
			all.needsCopy, all.away, all.failures = all.needsCopy || m.needsCopy, max(all.away, m.away), max(all.failures, m.failures)
		}
	}
	return all
}

func (c *counting) strideTo(limit hlc.Timestamp) stride { return stride{limit, c.CutAfter(limit)} }

// flows reports whether a mirror can come to keep the next cut by pulling.
func (c *counting) flows(s recovery.Span) bool {
	m := c.of(s)
	return s.Whole && !m.needsCopy && m.failures != noRoom && (c.last == 0 || s.From <= c.CutAfter(c.last))
}

func (c *counting) placed(i int) []cluster.NodeID { return c.layout.Mirrors[c.layout.Ranges[i].Group] }

func (c *counting) mostAreHeard(i int) bool { return len(c.Spans[i]) > c.layout.Replicas()/2 }

func (c *counting) allAreHeard(i int) bool {
	return !slices.ContainsFunc(c.placed(i), func(id cluster.NodeID) bool { _, heard := c.spanOn(i, id); return !heard && !c.layout.Node(id).Dead })
}

func (c *counting) inAll(holds func(int) bool) bool {
	for i := range c.Spans {
		if !holds(i) {
			return false
		}
	}
	return true
}

func (c *counting) spanOn(i int, node cluster.NodeID) (_ recovery.Span, heard bool) {
	if at := slices.IndexFunc(c.Spans[i], func(s recovery.Span) bool { return s.Node == node }); at >= 0 {
		return c.Spans[i][at], true
	}
	return recovery.Span{}, false
}

// mostHave returns how far most mirrors of a range have logged. One that has said nothing has nothing.
func (c *counting) mostHave(i int) hlc.Timestamp {
	most := c.layout.Replicas()/2 + 1
	logged := make([]hlc.Timestamp, most, most+len(c.Spans[i]))
	for _, s := range c.Spans[i] {
		logged = append(logged, s.To)
	}
	slices.Sort(logged)
	return logged[len(logged)-most]
}

func (c *counting) slowest() (slowest int) {
	least := hlc.Max
	for i := range c.Spans {
		if logged := c.mostHave(i); logged < least {
			slowest, least = i, logged
		}
	}
	return slowest
}

// cast marks the scouts and the spare mirrors. It returns the last cut that all scouts have logged, but those that wait for a copy:
// the others need not wait for them, and so keep up however long that takes.
func (c *counting) cast() hlc.Timestamp {
	front, nothingToKeep := hlc.Max, c.last == 0 && c.inAll(c.allAreHeard)
	needed, led := c.neededParents(), map[int]bool{}
	for i, spans := range c.Spans {
		if !c.mostAreHeard(i) {
			continue
		}
		scout, found := c.scoutOf(i, needed, led)
		if found && !c.of(scout).needsCopy {
			front = min(front, scout.To)
		}
		if found && scout.Parent >= 0 {
			led[scout.Parent] = true
		}
		for _, s := range spans {
			isScout := found && s == scout
			spare := !s.Whole || c.last > 0 && !s.Keeps(c.last) || nothingToKeep || c.torn && isScout
			if s.Own >= 0 {
				c.mirrors[s.Own].spare, c.mirrors[s.Own].scout = spare, isScout
			}
			if s.Parent >= 0 && spare && !c.of(s).needsCopy {
				c.mirrors[s.Parent].spare = true
			}
		}
	}
	if front == hlc.Max {
		return 0
	}
	return c.CutUpTo(front)
}

// keepsAlone reports whether the last cut rests on one mirror of a range that has others.
func (c *counting) keepsAlone(i int, s recovery.Span) bool {
	return s.Keeps(c.last) && c.layout.Replicas() > 1 && !slices.ContainsFunc(c.Spans[i], func(other recovery.Span) bool { return other != s && other.Keeps(c.last) })
}

// neededParents returns those that must not be applied further, for the sake of some heir.
func (c *counting) neededParents() map[int]bool {
	needed := map[int]bool{}
	for i, spans := range c.Spans {
		for _, s := range spans {
			if s.Parent >= 0 && c.mirrors[s.Parent].Received > c.last && c.keepsAlone(i, s) {
				needed[s.Parent] = true
			}
		}
	}
	return needed
}

// scoutOf picks the mirror of a range that has begun, or else has the least to do. A parent that leads one heir leads all.
func (c *counting) scoutOf(i int, needed, led map[int]bool) (_ recovery.Span, found bool) {
	free := slices.DeleteFunc(slices.Clone(c.Spans[i]), func(s recovery.Span) bool {
		return !slices.Contains(c.placed(i), s.Node) || c.keepsAlone(i, s) || needed[s.Parent] && !c.of(s).needsCopy
	})
	if len(free) == 0 {
		return recovery.Span{}, false
	}
	return slices.MinFunc(free, func(a, b recovery.Span) int {
		ma, mb := c.of(a), c.of(b)
		return cmp.Or(
			trueFirst(led[a.Parent] && !ma.needsCopy, led[b.Parent] && !mb.needsCopy), cmp.Compare(ma.failures/patience, mb.failures/patience),
			trueFirst(ma.away != 0, mb.away != 0), trueFirst(!ma.needsCopy, !mb.needsCopy), trueFirst(a.Whole, b.Whole), cmp.Compare(b.From, a.From),
			cmp.Compare(slices.Index(c.placed(i), a.Node), slices.Index(c.placed(i), b.Node)),
		)
	}), true
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// awaitedIn says what keeps a range from going further.
func (c *counting) awaitedIn(i int) string {
	if len(slices.DeleteFunc(slices.Clone(c.Spans[i]), func(s recovery.Span) bool { return !c.flows(s) })) <= c.layout.Replicas()/2 {
		if why := c.stragglerIn(i); why != "" {
			return why
		}
	}
	return fmt.Sprintf("the log of %s is slow to come, or they have no leader", c.layout.Ranges[i])
}

func (c *counting) stragglerIn(i int) string {
	for _, id := range c.placed(i) {
		s, heard := c.spanOn(i, id)
		var state string
		switch {
		case !heard:
			state = "is silent about"
		case c.of(s).failures == noRoom:
			state = "has no room for"
		case c.of(s).needsCopy && c.of(s).failures > 0:
			state = "has failed to fetch a copy of"
		case c.of(s).needsCopy:
			state = "needs a copy of"
		case !s.Whole:
			state = "is fetching the history of"
		case s.To.Add(Late) < c.cut:
			state = "is behind on"
		default:
			continue
		}
		return fmt.Sprint(c.layout.Node(id).Name, " ", state, " ", c.layout.Ranges[i])
	}
	return ""
}
