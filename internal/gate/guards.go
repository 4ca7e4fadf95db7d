package gate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/guard/rule"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// Guards that can refuse are asked before a change is decided, and asking has no effect. Whoever then makes a refusal
// the outcome calls NoteOutcome, so a repeat of a request is never counted twice, and suspends nobody. Guards that only
// warn are asked as the change is appended, and that is also when it counts toward limits.

// Node is what a leader's gate needs of its node.
type Node interface {
	Open(list []byte) (book.Book, error)
	// Range returns the group's, and how many shards the cluster has.
	Range() (own cluster.Range, shards uint32)
	// Others returns a counter's sum in all the other groups, and may take long. AwaitOthers returns once that works, or the term has ended.
	Others(*guardpb.Counter) (uint64, error)
	AwaitOthers(*guardpb.Counter)
	Breached(guard string, mode recantpb.GuardMode)
}

// Keeper is the gate's memory for one term. It is used under the write lock.
type Keeper struct {
	// Owing is nudged when a suspension becomes owed.
	Owing chan struct{}

	node    Node
	version hlc.Timestamp
	book    book.Book
	// spent is by guard, for one write or transaction.
	spent  []rule.Cost
	totals totals
	// room is set while the debts are too many. madeRoom ends it, and so does roomPatience.
	room     context.Context
	madeRoom context.CancelFunc

	evaluator     rule.Evaluator
	seen          rule.Change
	before, after []byte
	limits        []book.Limit
}

// Equip gives a new leader's Writer its keeper.
func Equip(w *store.Writer, node Node) {
	w.Gatekeeper = &Keeper{Owing: make(chan struct{}, 1), node: node}
}

// KeeperOf returns that of a Writer which has been equipped.
func KeeperOf(w *store.Writer) *Keeper { return w.Gatekeeper.(*Keeper) }

// unguarded stands for the keeper in a group that has never had a guard.
var unguarded = &Keeper{}

// Rows is a store.Group or a store.Writer.
type Rows interface {
	Row(t store.Table, key string) ([]byte, error)
}

// GuardsVersion returns the version of the list that a group obeys, or zero.
func GuardsVersion(rows Rows) (hlc.Timestamp, error) {
	row, err := rows.Row(store.Suspensions, store.GuardsVersionRow)
	if len(row) != 8 {
		return 0, err
	}
	return hlc.Timestamp(binary.BigEndian.Uint64(row)), nil
}

// SetGuards passes set the rows that make a group obey an order.
func SetGuards(o *guardpb.Order, set func(t store.Table, key string, value []byte)) {
	set(store.Suspensions, store.GuardsRow, o.List)
	set(store.Suspensions, store.GuardsVersionRow, binary.BigEndian.AppendUint64(nil, o.Version))
}

// guards looks them up once for a fragment.
func (g *Gate) guards() (book.Book, error) {
	if g.keeper != nil {
		return g.keeper.book, nil
	}
	version, err := GuardsVersion(g.w)
	if err != nil {
		return nil, err
	} else if version == 0 {
		g.keeper = unguarded
		return nil, nil
	}
	k := KeeperOf(g.w)
	if k.version != version {
		list, err := g.w.Row(store.Suspensions, store.GuardsRow)
		opened, openErr := k.node.Open(list)
		if err := cmp.Or(err, openErr); err != nil {
			return nil, err
		}
		k.version, k.book, k.spent = version, opened, make([]rule.Cost, len(opened))
	}
	clear(k.spent)
	g.keeper = k
	return k.book, nil
}

// AdmitValues returns a guard's refusal of a change that suits its record, or nil. The error may be a store.Hold.
func (g *Gate) AdmitValues(p Proposal) (*recantpb.Error, error) {
	return g.AdmitEach(1, func(int) Proposal { return p })
}

// AdmitEach is AdmitValues for changes to different keys that stand or fall together. It returns the gravest breach.
func (g *Gate) AdmitEach(count int, proposal func(int) Proposal) (*recantpb.Error, error) {
	guards, err := g.guards()
	if g.admitted, g.breaches = g.admitted[:0], nil; len(guards) == 0 {
		return nil, err
	}
	clear(g.keeper.spent)
	var claims []claim
	var judged Proposal
	for n := 0; n < count && err == nil; n++ {
		if p := proposal(n); p.checks().guards {
			err = g.checkRules(&p, false, func(guard *book.Guard) { claims = g.addClaims(claims, guard, &p) })
			g.admitted, judged = append(g.admitted, p.Key), p
		}
	}
	outOfTime := errors.Is(err, errOutOfTime)
	if err == nil || outOfTime && g.breaches != nil {
		err = g.checkClaims(claims)
	} else if outOfTime { // it may be sound, so this is no breach
		g.admitted = g.admitted[:0]
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "%v; send fewer or smaller records together, or join the rules", err), nil
	}
	if g.breaches == nil && err == nil {
		return nil, nil
	}
	g.admitted = g.admitted[:0]
	if err := cmp.Or(g.CheckOpen(judged), err); err != nil { // there is no outcome while the group is read-only
		return nil, err
	}
	return slices.MaxFunc(g.breaches, func(a, b *recantpb.Error) int { return cmp.Compare(a.Breach.Mode, b.Breach.Mode) }), nil
}

// AllBreaches follows AdmitEach, for changes that may never be appended. To what that found it adds the rules that only warn.
func (g *Gate) AllBreaches(count int, proposal func(int) Proposal) (_ []*recantpb.Error, err error) {
	if guards, err := g.guards(); !slices.ContainsFunc(guards, func(guard *book.Guard) bool { return guard.Mode == book.Warn }) {
		return g.breaches, err
	}
	defer clear(g.keeper.spent) // they are asked again if the changes are appended
	for n := 0; n < count && err == nil; n++ {
		if p := proposal(n); p.checks().guards && p.Onset == 0 { // no warning is worth a wait for the archive
			err = g.checkRules(&p, true, func(*book.Guard) {})
		}
	}
	return g.breaches, err
}

// checkRules judges a change by the guards that warn, or by the others. It tells passed of each whose rule holds.
func (g *Gate) checkRules(p *Proposal, warning bool, passed func(*book.Guard)) error {
	shown := false
	for i, guard := range g.keeper.book {
		if (guard.Mode == book.Warn) != warning || !guard.Binds(p.Key, p.Actor, p.Via) || g.isBreached(guard, p) {
			continue
		}
		if breach, err := g.check(i, p, &shown); err != nil {
			return err
		} else if breach != nil {
			g.refuse(guard, p, breach)
		} else {
			passed(guard)
		}
	}
	return nil
}

// checkClaims has all the hearings begin at once. Changes that are refused in any case wait for none.
func (g *Gate) checkClaims(claims []claim) error {
	var held error
	for _, c := range claims {
		switch over, err := g.exceeds(c.guard, c.Limit, c.changes); {
		case store.IsHeld(err):
			held = err
		case err != nil:
			return err
		case over && !g.isBreached(c.guard, &c.first):
			g.refuse(c.guard, &c.first, breachOf(c.guard, &c.first, c.Passed()))
		}
	}
	if g.breaches != nil {
		return nil
	}
	return held
}

// isBreached reports whether a change could add nothing to the breaches of a guard that have been found.
func (g *Gate) isBreached(guard *book.Guard, p *Proposal) bool {
	return slices.ContainsFunc(g.breaches, func(found *recantpb.Error) bool {
		return found.Guard == guard.Name && (found.Breach.Mode != book.Suspend || found.Breach.Actor == guard.Answerable(p.Actor, p.Via))
	})
}

func (g *Gate) refuse(guard *book.Guard, p *Proposal, breach *recantpb.GuardBreach) {
	if p.Op == change.Resolve || guard.Mode == book.Warn { // whoever mends the damage is not its cause, and the mode says what came of a breach
		breach.Mode = book.Refuse
	}
	g.breaches = append(g.breaches, guard.Refusal(breach))
}

// No rule begins once all have spent mostSpent on a write or a transaction, as the group's writes wait for them.
const mostSpent rule.Cost = 250_000_000

var errOutOfTime = errors.New("the guards' rules together take too long on so much")

// check returns a change's breach of one guard's rule, or nil. shown says that the keeper has its values already.
func (g *Gate) check(i int, p *Proposal, shown *bool) (*recantpb.GuardBreach, error) {
	k := g.keeper
	guard := k.book[i]
	if guard.Rule == "" {
		return nil, nil
	}
	if !*shown {
		if err := g.show(p); err != nil {
			return nil, err
		}
		*shown = true
	}
	var spent rule.Cost
	for _, cost := range k.spent {
		spent += cost
	}
	if spent > mostSpent && guard.Mode == book.Warn {
		return breachOf(guard, p, errOutOfTime), nil
	} else if spent > mostSpent {
		return nil, errOutOfTime
	}
	had := max(rule.Budget-k.spent[i], 0)
	left := had
	why := guard.Check(&k.evaluator, &k.seen, &left)
	cost := had - left
	k.spent[i] += cost
	if g.w.Spend(cost); why == nil {
		return nil, nil
	}
	return breachOf(guard, p, why), nil
}

func breachOf(guard *book.Guard, p *Proposal, why error) *recantpb.GuardBreach {
	return guard.Breach(p.Key, guard.Answerable(p.Actor, p.Via), p.Run, why)
}

// show gives the keeper a change's values. They are copied, so that no rule runs while the cache lends one.
func (g *Gate) show(p *Proposal) error {
	k := g.keeper
	err := g.w.Look(p.Key, func(_ hlc.Timestamp, value []byte) { k.before = append(k.before[:0], value...) })
	k.seen = rule.Change{Before: k.before, After: p.Value, Key: p.Key, Actor: p.Actor, Run: p.Run, Conditional: p.Conditional, Resolve: p.Op == change.Resolve}
	if p.Edits && err == nil {
		k.after, err = delta.Apply(k.after[:0], k.before, p.Edit)
		k.seen.After = k.after
	}
	if p.Onset != 0 && err == nil {
		var good store.Record
		good, err = g.w.Record(p.Key, p.Onset-1)
		k.seen.Before = bytes.Clone(good.Value)
	}
	return err
}

// passGuards judges a change that is about to be appended, unless that has been done, and counts it.
func (g *Gate) passGuards(p *Proposal, decided bool) error {
	if !p.checks().guards {
		return nil
	}
	guards, err := g.guards()
	if len(guards) == 0 {
		return err
	}
	if at := slices.Index(g.admitted, p.Key); at >= 0 {
		g.admitted[at] = ""
	} else if !decided {
		if refusal, err := g.AdmitValues(*p); store.IsHeld(err) {
			return recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE) // a Hold would say that the fragment is still good
		} else if err != nil {
			return err
		} else if g.admitted = g.admitted[:0]; refusal != nil {
			return refusal
		}
	}
	shown := false
	for i, guard := range guards {
		if !guard.Binds(p.Key, p.Actor, p.Via) {
			continue
		}
		var breach *recantpb.GuardBreach
		if guard.Mode == book.Warn {
			// An old value may be in an archive that is away. No warning is worth a transaction's locks.
			if breach, err = g.check(i, p, &shown); err != nil && (!decided || p.Onset == 0) {
				return err
			}
		}
		over, err := g.count(guard, p)
		if err != nil {
			return err
		}
		if breach = cmp.Or(breach, over); breach != nil {
			if err := g.noteBreach(guard, breach); err != nil {
				return err
			}
		}
	}
	return nil
}
