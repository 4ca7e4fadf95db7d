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
	// A node holds the others up if batches wait there for pressedWait of the time, and pressedBy more than at the mean node, in two spans on end.
	pressedWait, pressedBy = 0.6, 0.2
	// Speeds are multiples of speedStep.
	speedStep, leastSpeed, mostSpeed = 5, 30, 200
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

func (e Efforts) pressed() []cluster.NodeID {
	least := max(pressedWait, e.mean().Waited+pressedBy)
	return slices.DeleteFunc(e.nodes(), func(id cluster.NodeID) bool { return e[id].Waited < least })
}

// Gauge turns efforts into speeds.
type Gauge struct {
	last Efforts
	calm int
}

// Next returns the speeds that follow from those in force and one more span, or nil if they stand.
func (g *Gauge) Next(speeds cluster.Speeds, span Efforts) cluster.Speeds {
	last := g.last
	g.last = span
	if g.calm++; slices.ContainsFunc(span.nodes(), func(id cluster.NodeID) bool { return span[id].Waited >= calmWait }) {
		g.calm = 0
	}
	if g.calm >= calmSpans && g.calm%forgetSpans == 0 && len(speeds) > 0 {
		return nearerUsual(speeds)
	}
	before := last.pressed()
	if !slices.ContainsFunc(span.pressed(), func(id cluster.NodeID) bool { return slices.Contains(before, id) }) {
		return nil
	}
	both := Efforts{}
	for id, e := range span {
		if earlier, ok := last[id]; ok {
			both[id] = Effort{(e.Work + earlier.Work) / 2, (e.Waited + earlier.Waited) / 2}
		}
	}
	g.last = nil // the next estimate rests on spans of its own
	return estimate(speeds, both)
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
	for id, speed := range found {
		if speed *= cluster.UsualSpeed / median; math.Abs(speed-float64(speeds.Of(id))) > speedStep {
			next[id] = min(max(speedStep*int(math.Round(speed/speedStep)), leastSpeed), mostSpeed)
		}
	}
	maps.DeleteFunc(next, func(_ cluster.NodeID, speed int) bool { return speed == cluster.UsualSpeed })
	return next
}
