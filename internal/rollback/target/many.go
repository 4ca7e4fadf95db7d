package target

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Many is the targets of any number of rollbacks. It tries a change only on those whose selectors have one of its names, or none at all.
type Many struct {
	byName  map[string][]member
	unnamed []member
}

type member struct {
	id  string
	set *Set
}

// ManyOf takes targets by the IDs of their rollbacks.
func ManyOf(all map[string]*pb.Targets) *Many {
	m := &Many{byName: map[string][]member{}}
	for id, targets := range all {
		one, names := member{id, SetOf(targets)}, namesIn(targets.GetSelect())
		if len(names) == 0 {
			m.unnamed = append(m.unnamed, one)
		}
		for _, name := range names {
			m.byName[name] = append(m.byName[name], one)
		}
	}
	return m
}

// namesIn returns names of which each target has one, as its run, its rollback, its key or its actor.
func namesIn(sel *recantpb.Selector) (names []string) {
	if name := cmp.Or(sel.GetRun(), sel.GetRollback()); name != "" {
		return []string{name}
	}
	for _, ref := range sel.GetChanges() {
		names = append(names, ref.GetKey())
	}
	if names = append(names, sel.GetKeys()...); len(names) > 0 {
		return names
	}
	return sel.GetActors()
}

// Targeting returns the rollbacks that have one of some changes as a target.
func (m *Many) Targeting(changes []*change.Change) (ids []string) {
	for _, c := range changes {
		for _, members := range [...][]member{m.unnamed, m.byName[c.Run], m.byName[c.Rollback], m.byName[c.Key], m.byName[c.Actor]} {
			for _, one := range members {
				if one.set.Contains(c) {
					ids = append(ids, one.id)
				}
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Add takes a set with extra targets, which may have none of its selector's names.
func (m *Many) Add(id string, set *Set) { m.unnamed = append(m.unnamed, member{id, set}) }
