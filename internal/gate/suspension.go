package gate

import (
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// author is suspended if either of its names is.
type author struct{ actor, via string }

// Suspended returns the refusal of a suspended actor's change.
func Suspended(name string) *recantpb.Error {
	return recantpb.Errorf(recantpb.Code_CODE_ACTOR_SUSPENDED, "%q is suspended; an operator can lift that with `recant actor resume`", name)
}

func (g *Gate) checkSuspension(by author) (*recantpb.Error, error) {
	if by == g.allowed {
		return nil, nil
	}
	for _, name := range [...]string{by.actor, by.via} {
		if row, err := g.suspensionOf(name); err != nil {
			return nil, err
		} else if len(row) > 0 && row[0] == 1 {
			return Suspended(name), nil
		} else if row == nil { // one whose suspension is owed has a row
			continue
		}
		if owed, err := g.owes(name); err != nil {
			return nil, err
		} else if owed {
			return Suspended(name), nil
		}
	}
	g.allowed = by
	return nil, nil
}

// MayHaveRefused reports whether the gate could ever have refused an author. If not, an earlier attempt at a write met only its conditions.
func (g *Gate) MayHaveRefused(actor, via string) bool {
	by := author{actor, via}
	if by == g.neverSuspended {
		return false
	}
	if version, err := GuardsVersion(g.w); version != 0 || err != nil { // a guard's refusal leaves nothing but its outcome
		return true
	}
	for _, name := range [...]string{actor, via} {
		if row, err := g.suspensionOf(name); row != nil || err != nil {
			return true
		}
	}
	g.neverSuspended, g.allowed = by, by
	return false
}

// suspensionOf returns nil for a name that was never suspended.
func (g *Gate) suspensionOf(name string) ([]byte, error) {
	if name == "" { // that row says whether the group is read-only
		return nil, nil
	}
	return g.w.Row(store.Suspensions, name)
}
