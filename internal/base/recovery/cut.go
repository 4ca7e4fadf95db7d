package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// A standby goes on from a cut: every group as it was after its last fragment at or below one stamp. A fragment is stamped above
// whatever caused it, in any group, so that is a state that a crash of every node could have left.
//
// History cannot be taken back. So a mirror logs entries as they come, and applies them only up to a cut that most mirrors of
// every group have logged. It can then be brought to that cut, or to any later one that it has logged.

// CutEvery is the spacing of the stamps that may be cuts. A quiet group's leader gives each an empty entry.
const CutEvery = hlc.Timestamp(100 * time.Millisecond)

// CutAtOrBelow returns the last such stamp up to t.
func CutAtOrBelow(t hlc.Timestamp) hlc.Timestamp { return t - t%CutEvery }

// Holding is what one node of the standby has of one group. One that awaits its first copy has received nothing.
type Holding struct {
	Node  cluster.NodeID  `json:"node"`
	Group cluster.GroupID `json:"group"`
	// It has applied the fragments up to one stamp, and logged those up to the other.
	Applied  hlc.Timestamp `json:"applied"`
	Received hlc.Timestamp `json:"received"`
	// Lacks is as in Replica.
	Lacks hlc.Timestamp `json:"lacks,omitempty"`
	// Straddled has the first and last stamp of each span between them in which a cut would fall among one fragment's changes.
	Straddled [][2]hlc.Timestamp `json:"straddled,omitempty"`
	// Ends, in order, say where its log ends at each cut. Idle is how long ago Received last rose. Only a Report has them.
	Ends []End         `json:"ends,omitempty"`
	Idle time.Duration `json:"idle_ns,omitempty"`
	// Layout is the highest version that a change of members in its log has followed.
	Layout uint64 `json:"layout,omitempty"`
}

// End is the last entry of a log at the cuts from one on.
type End struct {
	From  hlc.Timestamp `json:"from"`
	Entry Entry         `json:"entry"`
	// Partial says that only its first few fragments count.
	Partial bool `json:"partial,omitempty"`
	// Locked is the stamp of the oldest lock that is then held, or hlc.Max.
	Locked hlc.Timestamp `json:"locked"`
}

func (h Holding) covers(cut hlc.Timestamp) bool { return h.Applied <= cut && cut <= h.Received }

func (h Holding) endAt(cut hlc.Timestamp) (end End) {
	for _, e := range h.Ends {
		if e.From <= cut {
			end = e
		}
	}
	return end
}

// Tally is what follows from a standby's holdings.
type Tally struct {
	// Every group has been logged up to Reached, and Cut is the last up to there.
	Reached, Cut hlc.Timestamp
	// Lacking says why the standby could not go on from that cut with all its history. It is empty if it could.
	Lacking string
	// Torn says that there is no cut to wait for, going by the groups of which most mirrors have been heard: one has yet to get its
	// first copy, or has been copied past what another has logged.
	Torn bool
}

// Count goes by what so many of each group's mirrors have logged.
func Count(layout *cluster.Layout, holdings []Holding, mirrors int) Tally {
	t, lines := Tally{Reached: hlc.Max}, linesOf(layout, holdings)
	for _, line := range lines {
		byNode := map[cluster.NodeID]hlc.Timestamp{}
		for _, h := range line {
			byNode[h.Node] = max(byNode[h.Node], h.Received)
		}
		received := make([]hlc.Timestamp, mirrors) // a mirror that has said nothing has nothing
		for _, stamp := range byNode {
			received = append(received, stamp)
		}
		slices.Sort(received)
		t.Reached = min(t.Reached, received[len(received)-mirrors])
	}
	t.Cut = CutAtOrBelow(t.Reached)
	for lowered := true; lowered; {
		lowered = false
		for _, h := range holdings {
			for _, span := range h.Straddled {
				if span[0] <= t.Cut && t.Cut <= span[1] && t.Cut > 0 {
					t.Cut, lowered = CutAtOrBelow(span[0]-1), true
				}
			}
		}
	}
	for i, line := range lines {
		if len(layout.Mirrors[layout.Ranges[i].Group]) < layout.Replicas() {
			t.Lacking = "it has fewer nodes than a shard has replicas"
		}
		t.Lacking = cmp.Or(t.Lacking, lackingIn(layout.Ranges[i], line, t.Cut))
	}
	t.Torn = torn(layout, lines)
	return t
}

func torn(layout *cluster.Layout, lines [][]Holding) bool {
	lowest, highest := hlc.Timestamp(0), hlc.Max
	for i, line := range lines {
		if len(nodesOf(line)) <= len(layout.Mirrors[layout.Ranges[i].Group])/2 {
			continue
		}
		lowest = max(lowest, slices.MinFunc(line, func(a, b Holding) int { return cmp.Compare(a.Applied, b.Applied) }).Applied)
		highest = min(highest, slices.MaxFunc(line, func(a, b Holding) int { return cmp.Compare(a.Received, b.Received) }).Received)
	}
	return highest == 0 || lowest > highest
}

func lackingIn(shards cluster.Range, line []Holding, cut hlc.Timestamp) string {
	covering := filter(line, func(h Holding) bool { return h.covers(cut) })
	switch {
	case !slices.ContainsFunc(line, func(h Holding) bool { return h.Received > 0 }):
		return fmt.Sprintf("it has no copy of %s", shards)
	case len(covering) == 0 || cut == 0:
		return "its groups have yet to reach one moment, as after a copy or while most mirrors of some are down"
	case !slices.ContainsFunc(covering, func(h Holding) bool { return h.Lacks == 0 }):
		return fmt.Sprintf("it has yet to fetch the history of %s", shards)
	}
	return ""
}

// linesOf returns, for each range, the holdings of its group and of that one's ancestors.
func linesOf(layout *cluster.Layout, holdings []Holding) (lines [][]Holding) {
	byGroup := map[cluster.GroupID][]Holding{}
	for _, h := range holdings {
		byGroup[h.Group] = append(byGroup[h.Group], h)
	}
	for _, r := range layout.Ranges {
		line := slices.Clone(byGroup[r.Group])
		for _, g := range layout.Ancestors(r.Group) {
			line = append(line, byGroup[g]...)
		}
		lines = append(lines, line)
	}
	return lines
}
