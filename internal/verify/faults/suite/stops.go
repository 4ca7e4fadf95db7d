package suite

import (
	"bytes"
	"os"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
)

// hiddenDamage decides how much of a clean stop is excused when it uncovers a file that the suite spoiled
// earlier. The node then rebuilds its store, which forces elections.
type hiddenDamage struct {
	// excused is the number of the one rebuild that the last spoiled file explains, from 1, or zero.
	excused int
	// lastExit is when a clean stop last ended with that rebuild still to come.
	lastExit time.Time
}

func (d *hiddenDamage) noteExit(rebuilds int, now time.Time) {
	if rebuilds < d.excused {
		d.lastExit = now
	}
}

// cleanUntil returns the end of what counts in a window that closes now, given the rebuilds by its start and by now.
func (d *hiddenDamage) cleanUntil(before, after int, now time.Time) time.Time {
	if once := after == before+1; once && after == d.excused {
		return d.lastExit
	}
	return now
}

// rebuilds counts the times that the unlucky node has set its store aside.
func (r *round) rebuilds() int {
	text, _ := os.ReadFile(r.LogPath(r.unlucky)) // without a log, nothing is excused
	return bytes.Count(text, []byte("the store is damaged"))
}

// noteCleanStop ends a window in which no client may see an error. rebuilt is what rebuilds returned at its start.
func (r *round) noteCleanStop(from time.Time, rebuilt int, label string, nodes ...string) {
	now := time.Now()
	to := r.damage.cleanUntil(rebuilt, r.rebuilds(), now)
	if to.Before(now) {
		r.logf("  earlier damage came to light, so the stop counts only until the node's exit")
	}
	if to.After(from) {
		r.windows = append(r.windows, history.Window{Kind: history.CleanStop, From: from, To: to, Nodes: nodes, Label: label})
	}
}
