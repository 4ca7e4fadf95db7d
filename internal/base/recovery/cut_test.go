package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// withStandby has two groups on the nodes 1 to 3, mirrored on 4 to 6.
func withStandby(t *testing.T) *cluster.Layout {
	var nodes []cluster.Node
	for i := range 6 {
		at := func(port int) string { return fmt.Sprintf("10.0.0.%d:%d", i, port) }
		nodes = append(nodes, cluster.Node{Name: fmt.Sprint("n", i+1), HTTP: at(1), GRPC: at(2), Peer: at(3), Standby: i >= 3})
	}
	l, err := cluster.NewLayout(nodes[:3], 8, 3, 2)
	for _, n := range nodes[3:] {
		if err == nil {
			_, err = l.Add(n)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	l.Mirrors = map[cluster.GroupID][]cluster.NodeID{0: {4, 5, 6}, 1: {5, 6, 4}}
	return l
}

// tenths counts in cuts.
func tenths(n float64) hlc.Timestamp { return hlc.Timestamp(n * float64(CutEvery)) }

func held(node cluster.NodeID, g cluster.GroupID, applied, received float64) Holding {
	return Holding{
		Node: node, Group: g, Applied: tenths(applied), Received: tenths(received), Idle: time.Minute,
		Ends: []End{{From: tenths(applied), Entry: Entry{2, 10}, Locked: hlc.Max}},
	}
}

func TestTheLastCutIsOneThatAWholeMirrorOfEveryGroupKeeps(t *testing.T) {
	straddling := held(4, 0, 3, 9)
	straddling.Straddled = [][2]hlc.Timestamp{{tenths(5) - 1, tenths(5)}, {tenths(6), tenths(6) + 5}}
	healing := func(h Holding) Holding { h.Lacks = 1; return h }
	for name, c := range map[string]struct {
		holdings []Holding
		cut      float64
		lacking  string
	}{
		"the slowest group's best":    {[]Holding{held(4, 0, 3, 9), held(5, 0, 3, 8), held(5, 1, 3, 6.5), held(6, 1, 3, 4)}, 6, ""},
		"below every straddled stamp": {[]Holding{straddling, held(5, 0, 3, 8), held(5, 1, 3, 6.5)}, 4, ""},
		"one group has been copied":   {[]Holding{held(4, 0, 20, 20), held(5, 0, 3, 8), held(4, 1, 3, 9), held(5, 1, 3, 9)}, 8, ""},
		"the scouts have yet to meet": {[]Holding{held(4, 0, 20, 21), held(5, 0, 3, 8), held(4, 1, 25, 29), held(5, 1, 3, 9)}, 8, ""},
		"the scouts have met":         {[]Holding{held(4, 0, 20, 26), held(5, 0, 3, 8), held(4, 1, 25, 29), held(5, 1, 3, 9)}, 26, ""},
		"a scout is healing":          {[]Holding{healing(held(4, 0, 20, 26)), held(5, 0, 3, 8), held(4, 1, 25, 29), held(5, 1, 3, 9)}, 8, ""},
		"all have been copied":        {[]Holding{held(4, 0, 20, 20), held(5, 0, 20, 20), held(4, 1, 3, 9), held(5, 1, 3, 9)}, 0, "one moment"},
		"a first copy is awaited":     {[]Holding{held(4, 0, 0, 0), held(5, 0, 0, 0), held(4, 1, 3, 9), held(5, 1, 3, 9)}, 0, "no copy of shards 0-3"},
		"history is missing":          {[]Holding{healing(held(4, 0, 3, 9)), healing(held(5, 0, 3, 9)), held(4, 1, 3, 9), held(5, 1, 3, 9)}, 0, "history of shards 0-3"},
	} {
		cut, lacking := TakeStock(withStandby(t), c.holdings).Takeover(2)
		if cut != tenths(c.cut) || !strings.Contains(lacking, c.lacking) || (lacking == "") != (c.lacking == "") {
			t.Errorf("%s: %d, %q", name, cut, lacking)
		}
	}
}

func takeoverFrom(l *cluster.Layout, holdings ...Holding) (*Plan, error) {
	var reports []Report
	for _, node := range nodesOf(holdings) {
		reports = append(reports, Report{Node: node, Layout: l, Holdings: filter(holdings, func(h Holding) bool { return h.Node == node })})
	}
	return Make(Order{Shift: Takeover}, reports)
}

func TestATakeoverGoesOnFromTheLastCutThatAnyMirrorsHave(t *testing.T) {
	l, best := withStandby(t), held(6, 1, 3, 9)
	best.Ends = append(best.Ends, End{From: tenths(7), Entry: Entry{2, 14}, Partial: true, Locked: tenths(6.5)}, End{From: tenths(8), Entry: Entry{2, 15}})
	p, err := takeoverFrom(l, held(4, 0, 3, 7.5), held(6, 0, 3, 5), held(4, 1, 8, 9), best)
	if err != nil {
		t.Fatal(err)
	}
	if g := p.Groups[1]; p.Cut != tenths(7) || g.Source != 6 || g.Log.End() != (Entry{3, 14}) || !slices.Equal(p.Fenced, []cluster.NodeID{1, 2, 3, 5}) {
		t.Errorf("the plan is %+v", p)
	}
	if gap := p.Layout.Gaps[0]; len(p.Layout.Gaps) != 1 || gap.After != tenths(6.5) || gap.UpTo <= tenths(9) || p.Layout.LogEndIn(gap) != (cluster.Gap{}) {
		t.Errorf("the gaps are %v", p.Layout.Gaps)
	}
	if next := p.Layout; !next.IsStandby(1) || next.IsStandby(4) || !slices.Equal(next.Mirrors[0], l.Groups[0]) || !cluster.SameNodes(next.Control, []cluster.NodeID{4, 5, 6}) {
		t.Errorf("the layout is %+v", next)
	}
}

func TestATakeoverIsRefused(t *testing.T) {
	l := withStandby(t)
	flowing := func(h Holding) Holding { h.Idle = 0; return h }
	if _, err := takeoverFrom(l, flowing(held(4, 0, 3, 7)), flowing(held(5, 1, 3, 7))); !errors.Is(err, ErrStillServes) {
		t.Errorf("from a region that serves: %v", err)
	}
	if _, err := takeoverFrom(l, held(4, 0, 3, 7), held(5, 1, 8, 9)); err == nil || !strings.Contains(err.Error(), "one moment") {
		t.Errorf("with no cut: %v", err)
	}
	if _, err := takeoverFrom(l, held(4, 0, 3, 7), held(4, 1, 3, 7)); err == nil || !strings.Contains(err.Error(), "takes 2 nodes") {
		t.Errorf("with one node of three: %v", err)
	}
	if _, err := Make(Order{}, []Report{{Node: 4, Layout: l}}); err == nil || !strings.Contains(err.Error(), "standby takeover") {
		t.Errorf("a plain recovery of the standby: %v", err)
	}
}
