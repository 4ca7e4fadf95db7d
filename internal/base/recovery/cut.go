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

// Span is the cuts to which one node can bring one range.
type Span struct {
	Node     cluster.NodeID
	From, To hlc.Timestamp
	Whole    bool
	// Own and Parent say which of the holdings it is made of, or are -1. A parent counts until a copy has replaced what it would give.
	Own, Parent int
}

// Keeps reports whether the node could go on from a cut, with all the history.
func (s Span) Keeps(cut hlc.Timestamp) bool {
	return s.Whole && cut > 0 && s.From <= cut && cut <= s.To
}

// Stock is a standby's holdings, sorted for finding its cuts.
type Stock struct {
	// Spans has each range's, in the order of their nodes.
	Spans     [][]Span
	layout    *cluster.Layout
	straddled [][2]hlc.Timestamp
}

// TakeStock sorts some holdings.
func TakeStock(layout *cluster.Layout, holdings []Holding) Stock {
	s, byGroup := Stock{layout: layout}, map[cluster.GroupID][]int{}
	for i, h := range holdings {
		s.straddled, byGroup[h.Group] = append(s.straddled, h.Straddled...), append(byGroup[h.Group], i)
	}
	for _, r := range layout.Ranges {
		var spans []Span
		for _, i := range byGroup[r.Group] {
			h := holdings[i]
			spans = append(spans, Span{Node: h.Node, From: h.Applied, To: h.Received, Whole: h.Lacks == 0 && h.Received > 0, Own: i, Parent: -1})
		}
		for _, g := range layout.Ancestors(r.Group) {
			for _, i := range byGroup[g] {
				h := holdings[i]
				at := slices.IndexFunc(spans, func(s Span) bool { return s.Node == h.Node })
				if at < 0 {
					at, spans = len(spans), append(spans, Span{Node: h.Node, Own: -1, Parent: -1})
				}
				if s := &spans[at]; s.Parent < 0 && s.From <= h.Received && h.Received > 0 {
					s.From, s.To, s.Whole, s.Parent = h.Applied, max(s.To, h.Received), h.Lacks == 0, i
				}
			}
		}
		slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Node, b.Node) })
		s.Spans = append(s.Spans, spans)
	}
	return s
}

// CutUpTo returns the last cut at or below a stamp that falls among no fragment's changes.
func (s Stock) CutUpTo(t hlc.Timestamp) hlc.Timestamp {
	t = CutAtOrBelow(t)
	if span, within := s.straddling(t); within && t > 0 {
		return s.CutUpTo(span[0] - 1)
	}
	return t
}

// CutAfter returns the first such cut above a stamp.
func (s Stock) CutAfter(t hlc.Timestamp) hlc.Timestamp {
	t = CutAtOrBelow(t) + CutEvery
	if span, within := s.straddling(t); within {
		return s.CutAfter(span[1])
	}
	return t
}

func (s Stock) straddling(t hlc.Timestamp) (span [2]hlc.Timestamp, found bool) {
	for _, span := range s.straddled {
		if span[0] <= t && t <= span[1] {
			return span, true
		}
	}
	return span, false
}

// LastCut returns the last that some span of every range keeps, of the spans that count. It is zero if there is none.
func (s Stock) LastCut(counts func(Span) bool) hlc.Timestamp {
	for cut := hlc.Max; ; {
		reached := cut
		for _, spans := range s.Spans {
			var best hlc.Timestamp
			for _, span := range spans {
				if span.Whole && span.From <= cut && counts(span) {
					best = max(best, span.To)
				}
			}
			reached = min(reached, best)
		}
		if reached = s.CutUpTo(reached); reached == cut {
			return cut
		}
		cut = reached
	}
}

// Takeover returns the cut from which so many nodes could take over, or else why they could not. The status and the plan both go by it.
func (s Stock) Takeover(nodes int) (cut hlc.Timestamp, lacking string) {
	l := s.layout
	cut = s.LastCut(func(Span) bool { return true })
	if slices.ContainsFunc(l.Ranges, func(r cluster.Range) bool { return len(l.Mirrors[r.Group]) < l.Replicas() }) {
		return cut, "it has fewer nodes than a shard has replicas"
	}
	if needed := l.Replicas()/2 + 1; nodes < needed {
		return cut, fmt.Sprintf("that takes %d nodes, and it hears only %d", needed, nodes)
	}
	for i, spans := range s.Spans {
		if !slices.ContainsFunc(spans, func(s Span) bool { return s.To > 0 }) {
			return 0, fmt.Sprintf("it has no copy of %s", l.Ranges[i])
		} else if !slices.ContainsFunc(spans, func(s Span) bool { return s.Whole }) {
			return 0, fmt.Sprintf("it has yet to fetch the history of %s", l.Ranges[i])
		}
	}
	if cut == 0 {
		return 0, "its groups have yet to reach one moment"
	}
	return cut, ""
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
