package cluster

import (
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
)

// Every field of a layout is compared and sent whole, unless it is named below: those that are fixed within an
// epoch are never sent, and the large ones are sent in parts. So a new field needs no code here, and cannot be dropped.

// fields is a Layout without its methods.
type fields Layout

// withFixed returns f with the fields of another that only a recovery, or the making of a cluster, can set.
func (f fields) withFixed(of fields) fields {
	f.ID, f.Shards, f.Recoveries, f.InheritedGaps, f.LogEnds = of.ID, of.Shards, of.Recoveries, of.InheritedGaps, of.LogEnds
	return f
}

// withLarge returns f with the fields of another that grow with the cluster.
func (f fields) withLarge(of fields) fields {
	f.Nodes, f.Groups, f.Control, f.Placed, f.Ranges, f.Former = of.Nodes, of.Groups, of.Control, of.Placed, of.Ranges, of.Former
	return f
}

// whole returns the fields that are sent whole.
func (l *Layout) whole() fields { return fields(*l).withFixed(fields{}).withLarge(fields{}) }

// text encodes some fields, so that what is compared is just what would be sent.
func (f fields) text() string {
	text, _ := json.Marshal(f) // no field can fail
	return string(text)
}

func (l *Layout) fixedText() string { return fields{Epoch: l.Epoch}.withFixed(fields(*l)).text() }

var errFixed = errors.New("an amendment cannot change what is fixed within an epoch")

// Amend returns the next version, which is what edit makes of a draft, or l itself if that is no different.
func (l *Layout) Amend(edit func(draft *Layout) error) (*Layout, error) {
	next := l.draft()
	next.Version++
	unedited := next.whole().text()
	if err := edit(next); err != nil {
		return nil, err
	}
	if next.fixedText() != l.fixedText() {
		return nil, errFixed
	}
	if next.ReplaceAfter != l.ReplaceAfter || !reflect.DeepEqual(next.Archive, l.Archive) || next.LeastGroups != l.LeastGroups {
		next.Configured = next.Version
	}
	changed := next.whole().text() != unedited
	for i := range next.Nodes {
		if i >= len(l.Nodes) || next.Nodes[i] != l.Nodes[i] {
			next.Nodes[i].Changed, changed = next.Version, true
		}
	}
	for _, g := range next.WithControl() {
		if !slices.Equal(next.Wanted(g), l.Wanted(g)) {
			next.Placed[g], changed = next.Version, true
		}
	}
	if !changed {
		return l, nil
	}
	return next, nil
}

// draft returns a copy that has its own Nodes, Groups, Placed and Moves. Any other list or map is replaced and never changed.
func (l *Layout) draft() *Layout {
	d := *l
	d.Nodes, d.Groups, d.Placed, d.Moves = slices.Clone(l.Nodes), slices.Clone(l.Groups), map[GroupID]uint64{}, map[GroupID]Move{}
	maps.Copy(d.Placed, l.Placed)
	maps.Copy(d.Moves, l.Moves)
	return &d
}

// Place changes a group's wanted replicas in a draft. Unless only their order changes, it starts a
// move, or redirects the one that is under way.
func (l *Layout) Place(g GroupID, wanted []NodeID) {
	if before := l.Wanted(g); !SameNodes(before, wanted) {
		settled := Without(before, l.Moves[g].Joining...)
		l.Moves[g] = Move{Since: l.Version, Joining: Without(wanted, settled...), Leaving: Without(l.Holders(g), wanted...)}
	}
	l.setWanted(g, wanted)
}

func (l *Layout) setWanted(g GroupID, wanted []NodeID) {
	if g == ControlGroup {
		l.Control = wanted
		return
	}
	for int(g) >= len(l.Groups) {
		l.Groups = append(l.Groups, nil)
	}
	l.Groups[g] = wanted
}

// Without returns a new list of the nodes that are not excluded.
func Without(nodes []NodeID, excluded ...NodeID) (rest []NodeID) {
	for _, id := range nodes {
		if !slices.Contains(excluded, id) {
			rest = append(rest, id)
		}
	}
	return rest
}

// SameNodes reports whether two lists, each without repeats, differ only in order.
func SameNodes(a, b []NodeID) bool { return len(a) == len(b) && len(Without(a, b...)) == 0 }

// Changes lead from one version of a layout to a later one. Their size is that of what changed, so
// a large cluster does not send every node its whole layout at each step.
type Changes struct {
	From uint64 `json:"from"`
	// Nodes and Placed have only what has changed. Ranges and Former are whole, and are left out unless a group has been split since From.
	fields
	// Wanted stands for Groups and Control.
	Wanted map[GroupID][]NodeID `json:"wanted,omitempty"`
}

// Since returns the changes after an earlier version.
func (l *Layout) Since(version uint64) *Changes {
	c := &Changes{From: version, fields: l.whole(), Wanted: map[GroupID][]NodeID{}}
	c.Placed = map[GroupID]uint64{}
	if len(l.Former) > 0 && slices.ContainsFunc(l.Ranges, func(r Range) bool { return r.Epoch > version }) {
		c.Ranges, c.Former = l.Ranges, l.Former
	}
	for _, n := range l.Nodes {
		if n.Changed > version {
			c.Nodes = append(c.Nodes, n)
		}
	}
	for g, placed := range l.Placed {
		if placed > version {
			c.Wanted[g], c.Placed[g] = l.Wanted(g), placed
		}
	}
	return c
}

var errBadChanges = errors.New("the changes do not fit the layout")

// With returns the layout after some changes, or l itself if they are no news. It refuses those of another epoch or branch.
func (l *Layout) With(c *Changes) (*Layout, error) {
	if l.PartedFrom(c.Epoch, c.Version, c.Branches) {
		return nil, ErrParted
	}
	if c.Version <= l.Version {
		return l, nil
	}
	if c.From > l.Version {
		return nil, errBadChanges
	}
	next := new(Layout(c.withFixed(fields(*l)).withLarge(fields(*l.draft()))))
	if len(c.Ranges) > 0 {
		next.Ranges, next.Former = c.Ranges, c.Former
	}
	for _, n := range c.Nodes {
		switch {
		case next.HasNode(n.ID):
			next.Nodes[n.ID-1] = n
		case int(n.ID) == len(next.Nodes)+1:
			next.Nodes = append(next.Nodes, n)
		default:
			return nil, errBadChanges
		}
	}
	for g, wanted := range c.Wanted {
		if g >= MaxGroups || len(wanted) == 0 {
			return nil, errBadChanges
		}
		next.setWanted(g, wanted)
		next.Placed[g] = c.Placed[g]
	}
	if next.checkRanges() != nil {
		return nil, errBadChanges
	}
	for _, g := range next.WithControl() {
		if slices.ContainsFunc(next.Holders(g), func(id NodeID) bool { return !next.HasNode(id) }) {
			return nil, errBadChanges
		}
	}
	return next, nil
}

// HasGroup reports whether g is the number of a present or former group.
func (l *Layout) HasGroup(g GroupID) bool {
	return g == ControlGroup || int(g) < len(l.Groups) && len(l.Groups[g]) > 0
}
