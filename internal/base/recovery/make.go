package recovery

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Make returns the plan in which the reporting nodes go on. The order of the reports does not matter.
// If there can be no such plan, the error tells the operator what to start, leave out or restore.
func Make(order Order, reports []Report) (*Plan, error) {
	standby := slices.SortedFunc(slices.Values(filter(reports, Report.StandsBy)), func(a, b Report) int { return cmp.Compare(a.Node, b.Node) })
	reports = slices.DeleteFunc(slices.Clone(reports), Report.StandsBy)
	switch {
	case order.Shift == Takeover:
		return makeTakeover(order, standby)
	case order.Shift == Switch:
		return makeSwitch(order, reports, standby)
	case len(reports) == 0 && len(standby) > 0:
		return nil, refuse("only the standby answers; if the other region is lost, run: recant standby takeover")
	case len(reports) == 0:
		return nil, refuse("no node is left to go on")
	}
	s := newSurvey(reports)
	p := &Plan{Order: order}
	var err error
	if p.From, p.After, err = s.epochs(); err != nil {
		return nil, err
	}
	if err := s.keep(p.From, standby); err != nil {
		return nil, err
	}
	p.list(s.reports)
	var lines []*line
	var unconfirmed []Group
	for _, r := range s.layout.Ranges {
		l, err := s.lineOf(r)
		if err != nil {
			return nil, err
		}
		g := l.judge()
		if p.From != p.After {
			if g.Verdict == Gap {
				unconfirmed = append(unconfirmed, g)
			}
			g.Verdict, g.Why, g.Trusted = Gap, "the writes of epoch "+p.After.Describe()+" are given up", nil
			for _, r := range reports { // the old disks may have run on beside that epoch, and may have yet to hear of it
				if g.Since = min(g.Since, PartedAt(r.Layout, p.From.Number())); r.FencedBy != "" {
					g.Since = min(g.Since, r.FencedSince)
				}
			}
		}
		lines, p.Groups = append(lines, l), append(p.Groups, g)
	}
	if p.Layout, err = s.nextLayout(lines, p.Groups); err != nil {
		return nil, err
	}
	if behind := s.onEarlierBuilds(); len(behind) > 0 && p.Loses() { // they would trace and repair the loss differently
		return nil, refuse("writes may be lost, so all nodes must run one release; upgrade or leave out %s", s.names(behind...))
	}
	if !p.Loses() { // otherwise a standby may hold what is given up, and is fenced so that this is salvaged
		at := p.Order.At
		p.list(soundIn(s.layout, standby))
		p.Order.At = at // a standby's time is its own
	}
	p.begin()
	for _, g := range p.Groups {
		if g.Verdict == Gap {
			p.Layout.Gaps = append(slices.Clip(p.Layout.Gaps), p.GapOf(g))
		}
	}
	for _, g := range unconfirmed {
		p.Layout.LogEnds = append(slices.Clip(p.Layout.LogEnds), p.GapOf(g))
	}
	return p, nil
}

// list has some nodes' disks go on.
func (p *Plan) list(reports []Report) {
	for _, report := range reports {
		p.Disks = append(p.Disks, Disk{report.Node, report.Nonce})
		p.Order.At, p.layoutAbove = max(p.Order.At, report.Latest), max(p.layoutAbove, report.Layout.Version)
		for _, l := range report.Logged {
			p.layoutAbove = max(p.layoutAbove, l.Version)
		}
		for _, r := range report.Replicas {
			p.Term = max(p.Term, r.Term+1, r.Log.End().Term+1, r.Floor.Term+1, r.Known.Entry.Term+1)
			p.MembersVersion = max(p.MembersVersion, r.Known.Version+1, r.lastMembers().Version+1)
			p.Order.At, p.layoutAbove = max(p.Order.At, r.Stamp), max(p.layoutAbove, r.Known.Layout, r.lastMembers().Layout)
		}
		for _, h := range report.Holdings {
			p.Term, p.Order.At = max(p.Term, h.endAt(hlc.Max).Entry.Term+1), max(p.Order.At, h.Received+1)
			p.layoutAbove = max(p.layoutAbove, h.Layout)
		}
	}
	slices.SortFunc(p.Disks, func(a, b Disk) int { return cmp.Compare(a.Node, b.Node) })
}

// begin puts the new epoch in the plan's layout, and fences the members that are not listed.
func (p *Plan) begin() {
	listed, o := p.Nodes(), p.Order
	for _, n := range p.Layout.Members() {
		if !slices.Contains(listed, n.ID) {
			p.Fenced = append(p.Fenced, n.ID)
		}
	}
	last := p.After.Number()
	if p.From.PartedFrom(p.After) { // the data's terms have its own number, and a number that is left out shows an epoch to be given up
		last = max(last, p.From.Number()+1)
	}
	p.Skipped = p.Layout.EpochAfter(last) - p.After.Number() - 1
	p.Layout.Epoch = string(p.Epoch())
	begun := cluster.Recovery{Epoch: p.Epoch().Number(), At: o.At, Actor: o.Actor, Via: o.Via, Reason: o.Reason, Request: o.Request}
	if o.Shift == Takeover {
		begun.Cut = p.Cut
	}
	p.Layout.Recoveries = append(slices.Clip(p.Layout.Recoveries), begun)
}

func refuse(format string, args ...any) error {
	return recantpb.Invalidf("cannot recover: "+format, args...)
}

// survey is the reports, sorted for planning.
type survey struct {
	reports []Report
	// layout is the newest of theirs.
	layout *cluster.Layout
	traces map[cluster.GroupID][]trace
	// fenced are the nodes that have answered, and whose data cannot go on.
	fenced []cluster.NodeID
	firsts firstNodes
}

// trace is a replica or a tombstone, and where it is.
type trace struct {
	Replica
	node cluster.NodeID
}

func newSurvey(reports []Report) *survey {
	s := &survey{traces: map[cluster.GroupID][]trace{}}
	s.reports = slices.SortedFunc(slices.Values(reports), func(a, b Report) int { return cmp.Compare(a.Node, b.Node) })
	s.layout = newestLayout(s.reports)
	return s
}

func newestLayout(reports []Report) *cluster.Layout {
	return slices.MaxFunc(reports, func(a, b Report) int { return cmp.Compare(a.Layout.Version, b.Layout.Version) }).Layout
}

// epochs returns the newest epoch of any data, and the newest that any node has heard of.
func (s *survey) epochs() (from, after Epoch, _ error) {
	var newest cluster.NodeID
	for _, r := range slices.Concat(filter(s.reports, Report.hasData), s.reports) {
		heard := cmp.Or(r.FencedBy, r.Epoch)
		if r.hasData() && heard.PartedFrom(after) {
			return "", "", refuse("%s and %s come of separate recoveries, %s and %s; leave out the nodes of one side",
				s.names(newest), s.names(r.Node), after.Describe(), heard.Describe())
		}
		if heard.Descends(after) {
			after, newest = heard, r.Node
		}
		if r.hasData() && r.Epoch.Descends(from) {
			from = r.Epoch
		}
	}
	return from, after, nil
}

// keep leaves out the nodes that are removed, or whose data is fenced already, and sorts the others' replicas by group.
func (s *survey) keep(epoch Epoch, standby []Report) error {
	inEpoch := slices.DeleteFunc(slices.Clone(s.reports), func(r Report) bool { return r.Epoch != epoch })
	if len(inEpoch) == 0 && slices.ContainsFunc(standby, Report.hasCopy) {
		return refuse("every disk is empty but the standby's; put a data folder back, or run: recant standby takeover")
	} else if len(inEpoch) == 0 {
		return refuse("every disk is empty; put a data folder back, or restore from a backup")
	}
	overruled := func(r Report) bool { return r.Contradicted && slices.ContainsFunc(inEpoch, r.yieldsTo) }
	s.layout = lastLayout(slices.DeleteFunc(slices.Clone(inEpoch), overruled))
	s.reports = slices.DeleteFunc(s.reports, func(r Report) bool {
		if r.Epoch != epoch && r.hasData() || overruled(r) {
			s.fenced = append(s.fenced, r.Node)
			return true
		}
		return !s.layout.HasNode(r.Node) || s.layout.Node(r.Node).State == cluster.Removed
	})
	s.firsts = firstNodesOf(slices.Concat(s.reports, standby), epoch)
	for _, report := range s.reports {
		for _, r := range report.Replicas {
			if r.hasLog() && !s.layout.HasGroup(r.Group) {
				return refuse("%s has data of a group that no layout in reach knows; start a node that knows it, or leave out %[1]s", s.names(report.Node))
			}
			if report.Contradicted {
				r.Standing = Lost
			}
			s.traces[r.Group] = append(s.traces[r.Group], trace{r, report.Node})
		}
	}
	return nil
}

// yieldsTo reports whether another node, which is not contradicted, has data in one of the same groups.
func (r Report) yieldsTo(other Report) bool {
	return !other.Contradicted && slices.ContainsFunc(filter(r.Replicas, Replica.hasShards), func(own Replica) bool {
		return slices.ContainsFunc(other.Replicas, func(theirs Replica) bool { return theirs.Group == own.Group && theirs.hasLog() })
	})
}

func (s *survey) lists(node cluster.NodeID) bool {
	_, found := slices.BinarySearchFunc(s.reports, node, func(r Report, node cluster.NodeID) int { return cmp.Compare(r.Node, node) })
	return found
}

func (s *survey) names(nodes ...cluster.NodeID) string {
	var names []string
	for _, id := range slices.Sorted(slices.Values(nodes)) {
		names = append(names, s.layout.Node(id).Name)
	}
	return strings.Join(names, ", ")
}

// filter returns a new list of the items that pass a test.
func filter[T any](items []T, passes func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !passes(item) })
}
