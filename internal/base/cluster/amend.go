package cluster

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Amend returns the next version, which is what edit makes of a draft, or l itself if that is no different.
func (l *Layout) Amend(edit func(draft *Layout) error) (*Layout, error) {
	next := l.draft()
	next.Version++
	if err := edit(next); err != nil {
		return nil, err
	}
	if next.ReplaceAfter != l.ReplaceAfter || !reflect.DeepEqual(next.Archive, l.Archive) || next.LeastGroups != l.LeastGroups {
		next.Configured = next.Version
	}
	changed := next.Configured != l.Configured || next.Format != l.Format || len(next.Gaps) != len(l.Gaps) ||
		next.Declaring != l.Declaring || !slices.Equal(next.Partitions, l.Partitions) ||
		!slices.Equal(next.Planned, l.Planned) || !slices.Equal(next.Dividing, l.Dividing) ||
		!maps.EqualFunc(next.Moves, l.Moves, func(a, b Move) bool { return reflect.DeepEqual(a, b) })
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

// draft returns a copy that shares only the ranges, the branches and the lists of groups and replicas, which are replaced and never changed.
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
	Epoch           string               `json:"epoch,omitempty"`
	From            uint64               `json:"from"`
	Version         uint64               `json:"version"`
	ReplaceAfter    time.Duration        `json:"replace_after_ns"`
	Archive         Archive              `json:"archive,omitzero"`
	Format          Format               `json:"format,omitempty"`
	Nodes           []Node               `json:"nodes,omitempty"`
	Wanted          map[GroupID][]NodeID `json:"wanted,omitempty"`
	Placed          map[GroupID]uint64   `json:"placed,omitempty"`
	Moves           map[GroupID]Move     `json:"moves,omitempty"`
	Dividing        []GroupID            `json:"dividing,omitempty"`
	Planned         Ranges               `json:"planned,omitempty"`
	LeastGroups     uint32               `json:"least_groups,omitempty"`
	Configured      uint64               `json:"configured,omitempty"`
	Gaps            []Gap                `json:"gaps,omitempty"`
	InheritedEpochs uint64               `json:"inherited_epochs,omitempty"`
	Branches        Branches             `json:"branches,omitempty"`
	BranchTerm      uint64               `json:"branch_term,omitempty"`
	Partitions      recantpb.Partitions  `json:"partitions,omitempty"`
	Declaring       Declaration          `json:"declaring,omitzero"`

	PartitionedAt map[string]hlc.Timestamp `json:"partitioned_at,omitempty"`
	// Ranges and Former are whole, and are left out unless a group has been split since From.
	Ranges Ranges `json:"ranges,omitempty"`
	Former Ranges `json:"former,omitempty"`
}

// Since returns the changes after an earlier version.
func (l *Layout) Since(version uint64) *Changes {
	c := &Changes{
		From: version, Version: l.Version, ReplaceAfter: l.ReplaceAfter, Archive: l.Archive, Format: l.Format, Moves: l.Moves,
		Wanted: map[GroupID][]NodeID{}, Placed: map[GroupID]uint64{}, Planned: l.Planned, Dividing: l.Dividing, LeastGroups: l.LeastGroups, Configured: l.Configured,
		Epoch: l.Epoch, Gaps: l.Gaps, InheritedEpochs: l.InheritedEpochs,
		Branches: l.Branches, BranchTerm: l.BranchTerm, Partitions: l.Partitions, Declaring: l.Declaring, PartitionedAt: l.PartitionedAt,
	}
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
	next := l.draft()
	next.InheritedEpochs = c.InheritedEpochs
	next.Version, next.ReplaceAfter, next.Format, next.Moves, next.Configured = c.Version, c.ReplaceAfter, c.Format, c.Moves, c.Configured
	next.Archive, next.Planned, next.Dividing, next.LeastGroups = c.Archive, c.Planned, c.Dividing, c.LeastGroups
	next.Gaps, next.Branches, next.BranchTerm = c.Gaps, c.Branches, c.BranchTerm
	next.Partitions, next.Declaring, next.PartitionedAt = c.Partitions, c.Declaring, c.PartitionedAt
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
