package target

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Labels are the names by which a selector could pick any of some changes. The zero value is ready for use.
type Labels struct{ actors, vias, runs, rollbacks nameSet }

type nameSet map[string]struct{}

func (s *nameSet) add(name string) {
	if _, has := (*s)[name]; has || name == "" {
		return
	}
	if *s == nil {
		*s = nameSet{}
	}
	(*s)[strings.Clone(name)] = struct{}{}
}

// admits is true of no name, which a selector leaves open.
func (s nameSet) admits(name string) bool {
	_, has := s[name]
	return has || name == ""
}

// Add keeps none of c's memory.
func (l *Labels) Add(c *change.Change) {
	l.actors.add(c.Actor)
	l.vias.add(c.Via)
	l.runs.add(c.Run)
	l.rollbacks.add(c.Rollback)
}

// MayConcern is false only if, of the changes, which are above a time that is past its cut, a rollback made none and its selector names none.
func (l *Labels) MayConcern(id string, sel *recantpb.Selector, after hlc.Timestamp) bool {
	switch {
	case l.rollbacks.admits(id):
		return true
	case len(sel.GetChanges())+len(sel.GetGaps()) > 0, sel.GetTo() != 0 && hlc.Timestamp(sel.GetTo()) <= after:
		return false
	}
	return l.rollbacks.admits(sel.GetRollback()) && l.runs.admits(sel.GetRun()) && l.vias.admits(sel.GetVia()) &&
		(len(sel.GetActors()) == 0 || slices.ContainsFunc(sel.GetActors(), l.actors.admits))
}
