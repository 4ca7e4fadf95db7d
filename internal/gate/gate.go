// Package gate is the one way by which a change enters a group's history, and says which checks apply to which kind of change.
//
// A leader asks under its group's write lock, of rows that the same log sets. So an order holds for every change after it, on any leader.
// Admit and CheckOpen write nothing, and are for whoever must know first: a judge that remembers refusals, or a transaction's prepare.
// Append asks both again, so a writer that forgets to ask still cannot pass. Only a transaction that has been decided is not
// asked, since its other parts may already be written. The linter keeps other packages from the store's own Append.
package gate

import (
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// Proposal is what the gate is told of a change.
type Proposal struct {
	Op change.Op
	// Key may be left out to ask for any of the callers' records.
	Key        string
	Actor, Via string
}

// checks are those that apply to one kind of change.
type checks struct{ suspension, readOnly bool }

// checks finds the kind from the change itself, so no writer can claim another.
func (p *Proposal) checks() checks {
	system := recantpb.IsSystemKey(p.Key)
	switch {
	case system && (strings.HasPrefix(p.Key, store.ReadOnlyPrefix) || store.IsAboutNodes(p.Key, p.Actor, p.Via)):
		return checks{} // a read-only cluster can be reopened, and meanwhile looks after its nodes
	case system:
		return checks{readOnly: true} // a suspension stops none of an operator's orders
	case p.Op == change.Revert:
		return checks{readOnly: true} // nor a rollback, which is paused or cancelled instead
	default: // a caller's write, or a resolve
		return checks{suspension: true, readOnly: true}
	}
}

// Gate is for one fragment, in which no order is obeyed.
type Gate struct {
	w *store.Writer
	// allowed was last found not to be suspended, and neverSuspended never to have been. A batch usually has only one author.
	allowed, neverSuspended author
}

// Of returns the gate of a Writer's open fragment.
func Of(w *store.Writer) *Gate { return &Gate{w: w} }

// Admit returns why a change is refused, or nil. A refusal is the change's outcome, which its repeats must get too.
func (g *Gate) Admit(p Proposal) (*recantpb.Error, error) {
	if !p.checks().suspension {
		return nil, nil
	}
	return g.checkSuspension(author{p.Actor, p.Via})
}

// CheckOpen returns store.ErrReadOnly if the group takes no such change now. That is no outcome: the same attempt may succeed later.
func (g *Gate) CheckOpen(p Proposal) error {
	readOnly, err := g.w.ReadOnly()
	if readOnly && p.checks().readOnly {
		return store.ErrReadOnly
	}
	return err
}

// pass returns a refusal as an error, which ends the fragment.
func (g *Gate) pass(c *change.Change) error {
	if decided := c.Txn.Commit != 0 && c.Txn.Commit < g.w.Upcoming(); decided {
		return nil
	}
	p := Proposal{c.Op, c.Key, c.Actor, c.Via}
	if refusal, err := g.Admit(p); err != nil {
		return err
	} else if refusal != nil {
		return refusal
	}
	return g.CheckOpen(p)
}

// Append is store.Writer.Append for a change that passes.
func (g *Gate) Append(c *change.Change, content store.Content) error {
	if err := g.pass(c); err != nil {
		return err
	}
	return g.w.Append(c, content)
}

// AppendEdit is store.Writer.AppendEdit for a change that passes.
func (g *Gate) AppendEdit(c *change.Change, edit delta.Delta) error {
	if err := g.pass(c); err != nil {
		return err
	}
	return g.w.AppendEdit(c, edit)
}

// Supersede is store.Writer.Supersede for a change that passes.
func (g *Gate) Supersede(c *change.Change, value []byte) error {
	if err := g.pass(c); err != nil {
		return err
	}
	return g.w.Supersede(c, value)
}
