package daily

import (
	"slices"
	"time"
)

const (
	// A pass is planned to end usualCycle after the last, and hurries if it would not end within longestCycle.
	usualCycle, longestCycle = 22 * time.Hour, 23*time.Hour + 30*time.Minute
	// At the usual share, a pass over all the items takes spreadOver.
	spreadOver = 20 * time.Hour
	// leastShare of one core has a small store done in seconds.
	leastShare = 0.01
	// mostHurry bounds the share, in usual ones, so that a node that has been off for days does not come back to a burst.
	mostHurry = 4
	// Until some pass has been timed, a byte is taken to cost firstByteCost nanoseconds. Each item costs as much as itemBytes more.
	firstByteCost, itemBytes = 25, 16 << 20
	// A pass that outlasts the one before is taken to have one overrunPart of its work so far left. A first pass is taken to be half done at most.
	overrunPart = 8
	// guessMargin has first passes end early, as their estimates are rough and a restart forgets when their day began.
	guessMargin = 1.5
)

// task is what the plan knows of an item.
type task struct {
	Progress
	item    int
	bytes   int64
	running bool
	// left is the work that probably remains of its next pass.
	left time.Duration
}

// estimate goes by each item's last pass, or else by the others'.
func estimate(tasks []task) {
	work, bytes := float64(firstByteCost*itemBytes), float64(itemBytes)
	for _, t := range tasks {
		if t.Last > 0 {
			work, bytes = work+float64(t.Last), bytes+float64(t.bytes+itemBytes)
		}
	}
	for i, t := range tasks {
		if tasks[i].left = max(t.Last-t.Worked, t.Worked/overrunPart); t.Last == 0 {
			tasks[i].left = max(time.Duration(guessMargin*work/bytes*float64(t.bytes+itemBytes))-t.Worked, t.Worked)
		}
	}
}

// plan is what to do now.
type plan struct {
	// item is next, after wait.
	item int
	wait time.Duration
	// share is the part of the time in which to work.
	share float64
}

// makePlan takes the items in the order in which their days end, and each as late as lets all end in time at the usual share.
func makePlan(tasks []task, now time.Time) plan {
	var all, sum time.Duration
	for _, t := range tasks {
		all += t.Worked + t.left
	}
	usual := min(max(leastShare, float64(all)/float64(spreadOver)), 1)
	p := plan{wait: usualCycle, share: usual}
	slices.SortStableFunc(tasks, func(a, b task) int { return a.Since.Compare(b.Since) })
	if i := slices.IndexFunc(tasks, func(t task) bool { return t.running }); i > 0 { // it is not interrupted
		tasks = slices.Concat(tasks[i:i+1], tasks[:i], tasks[i+1:])
	}
	for _, t := range tasks {
		sum += t.left
		p.item = tasks[0].item
		p.wait = min(p.wait, t.Since.Add(usualCycle).Sub(now)-time.Duration(float64(sum)/usual))
		p.share = max(p.share, float64(sum)/float64(max(t.Since.Add(longestCycle).Sub(now), 1)))
	}
	p.share = min(p.share, mostHurry*usual, 1)
	if i := slices.IndexFunc(tasks, func(t task) bool { return t.UnderWay }); i >= 0 && p.wait > 0 {
		p.item, p.wait = tasks[i].item, 0
	}
	return p
}
