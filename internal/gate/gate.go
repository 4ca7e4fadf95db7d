// Package gate is the one way by which a change enters a group's history, and says which checks apply to which kind of change.
//
// A leader asks under its group's write lock, of rows that the same log sets. So an order holds for every change after it, on any leader.
// Admit, AdmitValues and CheckOpen write nothing, and are for whoever must know first: a judge that remembers refusals, or a transaction's prepare.
// Append asks them again, so a writer that forgets to ask still cannot pass. Only a transaction that has been decided is not
// asked, since its other parts may already be written. The linter keeps other packages from the store's own Append.
package gate

import (
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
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

	// The rest is for guards.
	Run         string
	Conditional bool
	// Value is nil if the record is to be absent. With Edits, Edit makes it from the present one instead.
	Value []byte
	Edit  delta.Delta
	Edits bool
	// Own marks a resolve whose value is the caller's. Onset is then its key's first bad version, if it has one.
	Own   bool
	Onset hlc.Timestamp
}

// checks are those that apply to one kind of change.
type checks struct{ suspension, readOnly, guards bool }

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
		return checks{suspension: true, readOnly: true, guards: p.Op != change.Resolve || p.Own}
	}
}

// Gate is for one fragment, in which no order is obeyed.
type Gate struct {
	w *store.Writer
	// allowed was last found not to be suspended, and neverSuspended never to have been. A batch usually has only one author.
	allowed, neverSuspended author

	// keeper is set once the guards have been looked up. It is then unguarded if there never were any.
	keeper *Keeper
	// admitted has the keys that guards have just let through, and that have yet to be appended.
	admitted []string
	// breaches are the refusals that were found with those, at most one for a guard and an actor.
	breaches []*recantpb.Error
	// commit is that of the change that is being appended, if it is in a transaction.
	commit hlc.Timestamp
	// own and onset are for the next change.
	own   bool
	onset hlc.Timestamp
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

// NextIsOwn says that the next change is a resolve with the caller's own value, which nothing in the change shows.
func (g *Gate) NextIsOwn(onset hlc.Timestamp) { g.own, g.onset = true, onset }

// pass returns a refusal as an error, which ends the fragment. It is the last look at a change before it is appended.
func (g *Gate) pass(c *change.Change, p *Proposal) error {
	p.Op, p.Key, p.Actor, p.Via, p.Run, p.Conditional = c.Op, c.Key, c.Actor, c.Via, c.Run, !c.Overwrite && !c.Unconditional
	p.Own, p.Onset, g.own, g.onset = g.own, g.onset, false, 0
	g.commit = c.Txn.Commit
	decided := c.Txn.Commit != 0 && c.Txn.Commit < g.w.Upcoming()
	if !decided {
		if refusal, err := g.Admit(*p); err != nil {
			return err
		} else if refusal != nil {
			return refusal
		}
		if err := g.CheckOpen(*p); err != nil {
			return err
		}
	}
	return g.passGuards(p, decided)
}

// Append is store.Writer.Append for a change that passes. After an error the fragment must be discarded.
func (g *Gate) Append(c *change.Change, content store.Content) error {
	if err := g.pass(c, &Proposal{Value: content.Value}); err != nil {
		return err
	}
	return g.w.Append(c, content)
}

// AppendEdit is Append for store.Writer.AppendEdit.
func (g *Gate) AppendEdit(c *change.Change, edit delta.Delta) error {
	if err := g.pass(c, &Proposal{Edit: edit, Edits: true}); err != nil {
		return err
	}
	return g.w.AppendEdit(c, edit)
}

// Supersede is Append for store.Writer.Supersede.
func (g *Gate) Supersede(c *change.Change, value []byte) error {
	if err := g.pass(c, &Proposal{Value: value}); err != nil {
		return err
	}
	return g.w.Supersede(c, value)
}
