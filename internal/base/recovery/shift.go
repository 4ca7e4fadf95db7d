package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Shift is a recovery in which the standby and the serving region change places.
type Shift string

// The shifts.
const (
	// Takeover goes on from the standby's last cut, and fences the other region.
	Takeover Shift = "takeover"
	// Switch freezes both regions, and goes on once the standby has all that was committed. The other region keeps its data.
	Switch Shift = "switch"
)

const (
	// stillFlowing is how lately every group must have sent something, for its region to count as serving.
	stillFlowing = 500 * time.Millisecond
	// maxSwitchLag bounds what the standby must fetch while nothing serves.
	maxSwitchLag = 3 * time.Second
	// maxTimesApart keeps a switch from moving the cluster's time.
	maxTimesApart = 2 * time.Second
)

// ErrStillServes refuses a takeover that would lose writes for no reason.
var ErrStillServes = recantpb.Invalidf("the other region still serves, so nothing was done. To move without loss, run: recant standby switch. Otherwise stop its nodes first")

// ErrBehind says that the standby has yet to fetch the last entries of a region that is frozen.
var ErrBehind = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the standby has not caught up, so nothing was done; see \"recant standby status\", and try again")

// StandsBy reports whether the node is in the standby, as far as it knows.
func (r Report) StandsBy() bool { return r.Layout.IsStandby(r.Node) }

func holdingsIn(reports []Report) (holdings []Holding) {
	for _, r := range reports {
		holdings = append(holdings, r.Holdings...)
	}
	return holdings
}

// soundIn returns those of a standby's reports that can go on in a layout's epoch.
func soundIn(layout *cluster.Layout, standby []Report) []Report {
	return filter(standby, func(r Report) bool {
		return r.Epoch == Epoch(layout.Epoch) && r.FencedBy == "" && !r.Contradicted && layout.IsStandby(r.Node) && layout.Node(r.Node).State != cluster.Removed
	})
}

func makeTakeover(order Order, standby []Report) (*Plan, error) {
	if len(standby) == 0 {
		return nil, refuse("no node of a standby answers")
	}
	back := wayBackTo(standby)
	if back.reports != nil {
		standby = back.reports
	}
	s := newSurvey(standby)
	s.reports = soundIn(s.layout, s.reports)
	holdings := holdingsIn(s.reports)
	lines := linesOf(s.layout, holdings)
	cut, lacking := TakeStock(s.layout, holdings).Takeover(len(s.reports))
	if lacking != "" {
		return nil, refuse("the standby cannot take over, as %s; start any of its nodes that are down, or else restore from a backup", lacking)
	}
	if !slices.ContainsFunc(lines, func(line []Holding) bool {
		return !slices.ContainsFunc(line, func(h Holding) bool { return h.Idle < stillFlowing })
	}) {
		return nil, ErrStillServes
	}
	p := &Plan{Order: order, From: Epoch(s.layout.Epoch), After: Epoch(s.layout.Epoch), Cut: cut}
	p.list(s.reports)
	for _, r := range s.reports { // the lost writes were stamped by the other region's clocks
		p.Order.At = max(p.Order.At, r.FarTime.Lettered())
	}
	var able [][]cluster.NodeID
	// A transaction that is locked at the cut may have committed before it. Its changes are then written again, at other
	// versions than a feed may have shown. So the gap begins with the oldest lock.
	gapAfter := p.Cut
	if back.reports != nil {
		p.After, gapAfter = back.after, min(gapAfter, back.since)
	}
	for i, r := range s.layout.Ranges {
		covering := filter(lines[i], func(h Holding) bool { return h.covers(p.Cut) })
		if own := filter(covering, func(h Holding) bool { return h.Group == r.Group }); len(own) > 0 {
			covering = own
		}
		slices.SortStableFunc(covering, func(a, b Holding) int {
			return cmp.Or(cmp.Compare(b.endAt(p.Cut).Entry.Index, a.endAt(p.Cut).Entry.Index), cmp.Compare(a.Lacks, b.Lacks))
		})
		source, end := covering[0], covering[0].endAt(p.Cut)
		for _, h := range filter(lines[i], func(h Holding) bool { return h.Node == source.Node && h.Received > 0 }) { // an heir that is yet to be made has its parent's
			gapAfter = min(gapAfter, cmp.Or(h.endAt(p.Cut).Locked, hlc.Max))
		}
		if end.Partial { // no log may take it for the whole entry
			end.Entry.Term = p.Term
		}
		p.Groups = append(p.Groups, Group{
			Range: r, Source: source.Node, From: source.Group, Log: Log{Committed: end.Entry},
			Verdict: Gap, Why: "the standby has nothing later of every shard", Since: p.Cut,
		})
		able = append(able, nodesOf(covering))
	}
	if err := s.reverse(p, able); err != nil {
		return nil, err
	}
	p.begin()
	p.Layout.Gaps = append(slices.Clip(p.Layout.Gaps), cluster.Gap{Epoch: p.Epoch().Number(), LastShard: p.Layout.Shards - 1, After: gapAfter, UpTo: p.Order.At})
	return p, nil
}

// makeSwitch goes on from what each group's leader has committed. Nothing later was acknowledged or shown, as long as that leader
// had the last term of a frozen majority, and has not restarted.
func makeSwitch(order Order, serving, standby []Report) (*Plan, error) {
	if len(serving) == 0 {
		return nil, refuse("no node of the serving region answers; if it is lost, run: recant standby takeover")
	}
	s := newSurvey(serving)
	epoch := Epoch(s.layout.Epoch)
	if err := s.keep(epoch, standby); err != nil {
		return nil, err
	}
	next := newSurvey(slices.Concat(s.reports, standby))
	next.layout, next.reports = s.layout, soundIn(s.layout, standby)
	if len(next.reports) == 0 {
		return nil, refuse("no node of a standby answers")
	}
	p := &Plan{Order: order, From: epoch, After: epoch, Cut: hlc.Max}
	p.list(slices.Concat(s.reports, next.reports))
	lines, frozen := linesOf(s.layout, holdingsIn(next.reports)), !slices.ContainsFunc(s.reports, func(r Report) bool { return r.Nonce == 0 })
	if apart := s.reports[0].Time.Sub(next.reports[0].Time).Abs(); !frozen && apart > maxTimesApart {
		return nil, refuse("the regions' times are %v apart, or one has yet to learn its own; mend the clocks first", apart.Round(time.Second))
	}
	if lead := latestIn(next.reports).Time().Sub(latestIn(s.reports).Time()); !frozen && lead > maxTimesApart {
		return nil, refuse("some node of the standby would date changes %v ahead; mend the clocks first, and then stop all its nodes and start them again", lead.Round(time.Second))
	}
	var able [][]cluster.NodeID
	for i, r := range s.layout.Ranges {
		leader, err := s.lastLeader(r)
		if err != nil {
			return nil, err
		}
		end := leader.Log.Committed
		ready := filter(lines[i], func(h Holding) bool {
			if frozen {
				return h.Lacks == 0 && h.Group == r.Group && h.endAt(hlc.Max).Entry == end
			}
			return h.Lacks == 0 && h.Received.Add(maxSwitchLag) >= leader.Stamp
		})
		if len(nodesOf(ready)) <= s.layout.Replicas()/2 {
			return nil, ErrBehind
		}
		p.Groups = append(p.Groups, Group{Range: r, Source: ready[0].Node, From: r.Group, Log: Log{Committed: end}, Verdict: Proved, Since: leader.Stamp})
		able = append(able, nodesOf(ready))
		p.Order.At = max(p.Order.At, CutAtOrBelow(leader.Stamp+CutEvery-1).Lettered()) // see QuietUpTo
	}
	if err := next.reverse(p, able); err != nil {
		return nil, err
	}
	p.begin()
	return p, nil
}

// QuietUpTo returns the stamp up to which a group's log is whole, if it has so many entries, or else zero. The plan may be nil.
//
// A switch ends each log at its own last stamp, and nothing comes between that and the plan's, which is at or past a cut. So the
// region that has served can go on from that cut, although it may never hear from the other again.
func (p *Plan) QuietUpTo(g cluster.GroupID, index uint64) hlc.Timestamp {
	if p == nil || p.Order.Shift != Switch || !slices.ContainsFunc(p.Groups, func(own Group) bool { return own.From == g && own.Log.End().Index <= index }) {
		return 0
	}
	return p.Order.At
}

func latestIn(reports []Report) hlc.Timestamp {
	return slices.MaxFunc(reports, func(a, b Report) int { return cmp.Compare(a.Latest, b.Latest) }).Latest
}

func (s *survey) lastLeader(r cluster.Range) (trace, error) {
	l, err := s.lineOf(r)
	if err != nil {
		return trace{}, err
	}
	last := slices.MaxFunc(l.logs, func(a, b trace) int { return cmp.Compare(a.Term, b.Term) }).Term
	i := slices.IndexFunc(l.logs, func(t trace) bool { return t.Group == r.Group && t.Led == last && t.Log.Committed.Term == last })
	if i < 0 || l.judge().Verdict != Proved {
		return trace{}, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
			"%s have no leader just now, so nothing was done; try again. If a switch was interrupted, first run: recant cluster recover", r)
	}
	return l.logs[i], nil
}

func nodesOf(holdings []Holding) (nodes []cluster.NodeID) {
	for _, h := range holdings {
		if !slices.Contains(nodes, h.Node) {
			nodes = append(nodes, h.Node)
		}
	}
	return nodes
}

// reverse gives a plan its layout. The survey has the standby's reports, and able those of them that have each group, its source first.
func (s *survey) reverse(p *Plan, able [][]cluster.NodeID) (err error) {
	before := s.layout
	if slices.ContainsFunc(before.AllGroups(), func(g cluster.GroupID) bool { return len(before.Mirrors[g]) < before.Replicas() }) {
		return refuse("the standby needs %d nodes, as a shard has that many replicas", before.Replicas())
	}
	s.layout = before.Reversed(p.layoutAbove + 1)
	next := *s.layout
	next.Groups, next.Format = slices.Clone(next.Groups), next.ActiveFormat()
	next.ReserveInheritedEpochs()
	for i, n := range next.Nodes {
		next.Nodes[i].Dead = n.Dead && !s.lists(n.ID)
	}
	for i, g := range before.AllGroups() {
		if next.Groups[g], err = s.seat(g, able[i]); err != nil {
			return fmt.Errorf("in the standby: %w", err)
		}
	}
	if next.Control, err = s.seat(cluster.ControlGroup, nil); err != nil {
		return err
	}
	p.Layout = &next
	return nil
}
