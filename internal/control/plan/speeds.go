package plan

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A node's speed is its work over how busy that makes it. Its cores cannot tell how busy: their host may withhold them, the disk
// may be the limit, and upkeep takes any time that is spare. The time in which jobs' batches wait there counts all of that.
// Speeds change only while one node clearly holds the others up, so noise moves nothing. See journal/shares-of-leaders.md.

// GaugeEvery is the length of the spans that a Gauge is given.
const GaugeEvery = 2 * time.Second

const (
	// followingPart is what a node does as a follower, against what it does as the leader of an even share.
	followingPart = 0.5
	// Batches begin to wait at a node that is about leastBusy, and always wait at one that is full.
	leastBusy = 0.6
	// Waits of under tellingWait show only that a node is no busier than that.
	tellingWait = 0.15
	// A node that leads nothing, as while it catches up, shows only that it has idleSpeed or more.
	idleSpeed = cluster.UsualSpeed * followingPart / leastBusy / (1 + followingPart)
	// A node holds the others up if batches wait there for pressedWait of the time, and pressedBy more than at the mean node, both lately and now.
	pressedWait, pressedBy = 0.6, 0.2
	// A checkpoint or a compaction fills any node for a few seconds. So each span is only a part of how a node has lately been,
	// and an estimate stands for restSpans.
	spanPart, restSpans = 0.25, 4
	// But a node that is nearly full in two spans on end, while the others have swampedBy less waits, is judged by the last one, and at once.
	swampedWait, swampedBy = 0.85, 0.5
	// Speeds are multiples of speedStep, and but for such a node's they change only by more than speedSlack of themselves.
	// A quick node may turn slow at any moment, so it is not trusted with much more than its share.
	speedStep, speedSlack, leastSpeed, mostSpeed = 5, 0.1, 30, 140
	// Once no node's waits have reached calmWait for calmSpans, a minute, each speed takes a step back to the usual in every forgetSpans.
	calmWait, calmSpans, forgetSpans = 0.3, 30, 3
)

// Effort is what a node did in a span.
type Effort struct {
	// Work is that of the groups that it led, in any unit, for each second.
	Work float64
	// Waited is the part of the time in which some batch waited for its turn.
	Waited float64
}

// Efforts has the nodes that were up and usable throughout a span.
type Efforts map[cluster.NodeID]Effort

func (e Efforts) mean() (mean Effort) {
	for _, id := range e.nodes() {
		mean.Work += e[id].Work / float64(len(e))
		mean.Waited += e[id].Waited / float64(len(e))
	}
	return mean
}

func (e Efforts) nodes() []cluster.NodeID { return slices.Sorted(maps.Keys(e)) }

func (e Efforts) pressed() []cluster.NodeID { return e.waitedAt(pressedWait, pressedBy) }

func (e Efforts) swamped() []cluster.NodeID { return e.waitedAt(swampedWait, swampedBy) }

func (e Efforts) waitedAt(least, overMean float64) []cluster.NodeID {
	least = max(least, e.mean().Waited+overMean)
	return slices.DeleteFunc(e.nodes(), func(id cluster.NodeID) bool { return e[id].Waited < least })
}

// Gauge turns efforts into speeds.
type Gauge struct {
	last, lately Efforts
	// These count the spans since some node's waits were long, and since the last estimate.
	calm, rested int
}

// Next returns the speeds that follow from those in force and one more span, or nil if they stand.
func (g *Gauge) Next(speeds cluster.Speeds, span Efforts) cluster.Speeds {
	span = maps.Clone(span)
	maps.DeleteFunc(span, func(id cluster.NodeID, e Effort) bool {
		return e.Work == 0 && e.Waited < tellingWait && float64(speeds.Of(id)) > idleSpeed
	})
	before, last := g.lately, g.last
	g.last = span
	g.lately, g.calm, g.rested = Efforts{}, g.calm+1, g.rested+1
	for id, now := range span {
		was, known := before[id]
		if !known {
			was = span.mean()
		}
		g.lately[id] = Effort{was.Work + spanPart*(now.Work-was.Work), was.Waited + spanPart*(now.Waited-was.Waited)}
		if now.Waited >= calmWait {
			g.calm = 0
		}
	}
	if g.calm >= calmSpans && g.calm%forgetSpans == 0 && len(speeds) > 0 {
		return nearerUsual(speeds)
	}
	if overlap(span.swamped(), last.swamped()) {
		g.last, g.lately = nil, span
	} else if g.rested < restSpans || !overlap(span.pressed(), g.lately.pressed()) {
		return nil
	}
	g.rested = 0
	return estimate(speeds, g.lately)
}

func overlap(a, b []cluster.NodeID) bool {
	return slices.ContainsFunc(a, func(id cluster.NodeID) bool { return slices.Contains(b, id) })
}

func nearerUsual(speeds cluster.Speeds) cluster.Speeds {
	next := cluster.Speeds{}
	for id, speed := range speeds {
		if speed += min(max(cluster.UsualSpeed-speed, -speedStep), speedStep); speed != cluster.UsualSpeed {
			next[id] = speed
		}
	}
	return next
}

func estimate(speeds cluster.Speeds, efforts Efforts) cluster.Speeds {
	following := followingPart * efforts.mean().Work
	if following == 0 {
		return nil
	}
	// The nodes whose waits tell their speed give the scale on which the others' old speeds lie.
	found, oldSum, foundSum := map[cluster.NodeID]float64{}, 0.0, 0.0
	for _, id := range efforts.nodes() {
		e := efforts[id]
		if found[id] = (e.Work + following) / (leastBusy + (1-leastBusy)*e.Waited); e.Waited >= tellingWait {
			oldSum, foundSum = oldSum+float64(speeds.Of(id)), foundSum+found[id]
		}
	}
	for id, e := range efforts {
		if found[id] *= oldSum / foundSum; e.Waited < tellingWait {
			found[id] = max(found[id], float64(speeds.Of(id)))
		}
	}
	next, median := cluster.Speeds{}, slices.Sorted(maps.Values(found))[len(found)/2]
	maps.Copy(next, speeds)
	pressed := efforts.pressed()
	for id, speed := range found {
		if speed *= cluster.UsualSpeed / median; slices.Contains(pressed, id) || math.Abs(speed/float64(speeds.Of(id))-1) > speedSlack {
			next[id] = min(max(speedStep*int(math.Round(speed/speedStep)), leastSpeed), mostSpeed)
		}
	}
	maps.DeleteFunc(next, func(_ cluster.NodeID, speed int) bool { return speed == cluster.UsualSpeed })
	return next
}
