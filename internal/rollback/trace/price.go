package trace

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
)

// A search and windows are compared by the time that they take. The unit is what one core takes for a change in a window.
// The prices are fitted in journal/search-for-taint.md, undo-cliffs.md and search-without-barriers.md, and a wrong one costs only time.
const (
	unitOfCost = 400 * time.Nanosecond

	// These are a group's work in a search. costOfBlock is for reading change records at random, or as much work in an index.
	// costOfEvent is for keeping an event, and looking up its key's head.
	costOfBlock, costOfEvent, costOfCall = 10, 6, 150
	// costOfAsking is the driver's work for a call.
	costOfAsking = 100
	// Every node decodes every tainted version, and so many cost 1. So do so many bytes that the driver sends, at 200 MB a second.
	decodedPerCost, bytesPerCost = 4, 80

	// The nodes share the sending of a search's news, and none sends more than copiesOfGift of it.
	copiesOfGift = 4
	// With no fault, a search takes up to mostMispriced times its price.
	mostMispriced = 3
	// A search names about so many versions for each target and derived record.
	versionsPerDamage = 2

	// A window's declared reads go into the driver and out again. They take usualReadBytes a change, and forwardedPerCost changes' cost 1.
	usualReadBytes, forwardedPerCost = 16, 2
	// In a window, every group judges each scan at costOfJudging.
	costOfJudging = 20
	// These are the fewest turns that are usual.
	turnsPerSearch, turnsPerWindow = 3, 5
)

// sharing is how many nodes work side by side.
func (g Groups) sharing() int64 { return int64(max(min(g.Nodes, len(g.IDs)), 1)) }

func (g Groups) costOfTurns(turns int64) int64 { return turns * int64(g.Turn/unitOfCost) }

// copies returns how many of a search's news leave the busiest node, as far as that takes time.
func (g Groups) copies() int64 {
	if !g.Format.Has(format.HeldNews) {
		return int64(len(g.IDs))
	}
	return int64(min(g.sends(), copiesOfGift))
}

// timeToTell is about how long the driver takes to tell every group of an entry.
func (g Groups) timeToTell(bytes int) time.Duration {
	return time.Duration(int64(len(g.IDs))*costOfAsking+int64(bytes)*g.copies()/bytesPerCost) * unitOfCost
}

// costOfSearch takes all the groups' work together, how many versions they name, and the bytes that tell a node of those.
func (g Groups) costOfSearch(work, mentioned, bytes, turns int64) int64 {
	whole := min(turns, turnsPerSearch) // the others wait for no slow group
	return work/g.sharing() + mentioned/decodedPerCost + bytes*g.copies()/bytesPerCost + g.costOfTurns(whole) + (turns-whole)*int64(min(g.Turn, g.timeToTell(0))/unitOfCost)
}

// leastCostOfSearch is for one that will find so many changes.
func (g Groups) leastCostOfSearch(damage int64, roundBytes int, hashCut uint32) int64 {
	turns := turnsPerSearch + damage/int64(g.roomFor(roundBytes, hashCut))
	return g.costOfSearch(damage*(costOfBlock+costOfEvent)+turns*int64(len(g.IDs))*costOfCall, damage, damage*int64(mentionBytes-hashCut), turns)
}

// costOfReading is for some changes in windows, without the turns.
func (g Groups) costOfReading(changes int64) int64 {
	if g.sharing() == 1 {
		return changes
	}
	return changes/g.sharing() + changes/forwardedPerCost
}

func (g Groups) costOfWindows(changes, perWindow int64) int64 {
	return g.costOfReading(changes) + g.costOfTurns(turnsPerWindow*(1+changes/max(perWindow, 1)))
}

func (g Groups) costOfScans(scans int64) int64 {
	return scans * costOfJudging * int64(len(g.IDs)) / g.sharing()
}

func timeOf(cost int64) time.Duration {
	return (time.Duration(min(cost, 1<<50)) * unitOfCost).Round(time.Millisecond)
}
