package recovery

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// nextLayout returns the new epoch's first layout. It moves as little as it can, and leaves the rest to ordinary repair.
func (s *survey) nextLayout(lines []*line, groups []Group) (*cluster.Layout, error) {
	next := *s.layout
	for _, traces := range s.traces {
		for _, t := range traces {
			next.Version = max(next.Version, t.Known.Layout, t.lastMembers().Layout)
		}
	}
	next.Version = max(next.Version, newestLayout(s.reports).Version) + 1
	if next.Format = next.ActiveFormat(); len(s.onEarlierBuilds()) == 0 {
		next.Format = max(next.Format, s.reports[0].NewestFormat)
	}
	next.ReserveInheritedEpochs()
	next.Nodes, next.Groups, next.Dividing, next.Relief = slices.Clone(next.Nodes), slices.Clone(next.Groups), nil, cluster.Relief{}
	next.Moves, next.Placed = map[cluster.GroupID]cluster.Move{}, map[cluster.GroupID]uint64{cluster.ControlGroup: next.Version}
	for i, n := range next.Nodes {
		if n.Dead && s.lists(n.ID) {
			next.Nodes[i].Dead, next.Nodes[i].Changed = false, next.Version
		}
	}
	for i, l := range lines {
		g := l.shards.Group
		voters, err := l.voters(groups[i].Verdict)
		if err != nil {
			return nil, err
		}
		next.Groups[g], next.Placed[g] = voters, next.Version
		if whole, found := l.supplier(); found && !slices.Contains(voters, whole.node) {
			next.Moves[g] = cluster.Move{Since: next.Version, Leaving: []cluster.NodeID{whole.node}}
		}
	}
	var err error
	next.Control, err = s.seat(cluster.ControlGroup, nil)
	return &next, err
}

// voters returns a group's new voters. With no gap they are its last committed ones, unless the source is a newcomer.
func (l *line) voters(v Verdict) ([]cluster.NodeID, error) {
	first := []cluster.NodeID{l.source.node}
	if v != Gap {
		voters := l.committedMembers().Voters
		first = slices.Concat(first, filter(voters, l.lists), voters)
	}
	for _, t := range l.logs {
		if slices.Contains(l.layout.Holders(l.shards.Group), t.node) {
			first = append(first, t.node)
		}
	}
	return l.seat(l.shards.Group, first)
}

// seat fills a group's seats: with the given nodes, then its listed holders, then other listed nodes until
// those are a majority, and then its fenced holders, which refill if they return.
func (s *survey) seat(g cluster.GroupID, first []cluster.NodeID) (seated []cluster.NodeID, _ error) {
	wanted := s.layout.Wanted(g)
	add := func(nodes ...cluster.NodeID) {
		for _, id := range nodes {
			if len(seated) < len(wanted) && !slices.Contains(seated, id) && s.layout.HasNode(id) && s.layout.Node(id).State != cluster.Removed {
				seated = append(seated, id)
			}
		}
	}
	add(first...)
	add(filter(s.layout.Holders(g), s.lists)...)
	enough := len(wanted)/2 + 1
	if g == cluster.ControlGroup { // it has nothing to copy, and with a bare majority one reboot would stop it
		usable := filter(s.reports, func(r Report) bool {
			return s.layout.Node(r.Node).State == cluster.Active || slices.Contains(seated, r.Node)
		})
		enough = max(enough, min(len(wanted), len(usable)))
	}
	for len(filter(seated, s.lists)) < enough {
		spare := filter(s.reports, func(r Report) bool { return !slices.Contains(seated, r.Node) })
		if len(spare) == 0 || len(seated) == len(wanted) {
			return nil, refuse("a majority of %s takes %d nodes, and only %s can go on; start more of %s, or an empty folder from \"recant stand-in\" for one that is lost%s",
				s.layout.Describe(g), len(wanted)/2+1, s.names(filter(seated, s.lists)...), s.names(cluster.Without(wanted, filter(seated, s.lists)...)...), s.whyOthersCannot())
		}
		add(slices.MinFunc(spare, func(a, b Report) int {
			return cmp.Or(cmp.Compare(s.layout.Node(a.Node).State, s.layout.Node(b.Node).State), // active ones first
				cmp.Compare(s.layout.CrowdingWith(seated, a.Node), s.layout.CrowdingWith(seated, b.Node)))
		}).Node)
	}
	add(wanted...)
	// The layout's order is kept, as it spreads the leaders.
	newcomers := cluster.Without(seated, wanted...)
	return append(cluster.Without(wanted, cluster.Without(wanted, seated...)...), newcomers...), nil
}

// onEarlierBuilds returns the nodes that go on, and lack a format which another of them has.
func (s *survey) onEarlierBuilds() (nodes []cluster.NodeID) {
	var newest cluster.Format
	for _, r := range s.reports {
		newest = max(newest, r.NewestFormat)
	}
	for _, r := range s.reports {
		if r.NewestFormat < newest {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

// whyOthersCannot explains the nodes that may be running, and do not count.
func (s *survey) whyOthersCannot() (why string) {
	if len(s.fenced) > 0 {
		why = ". A fenced node (" + s.names(s.fenced...) + ") counts once it is started with its data folder moved aside"
	}
	return why
}
