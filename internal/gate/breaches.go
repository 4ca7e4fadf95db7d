package gate

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// NoteOutcome must be told of a refusal that a request has got for the first time. It acts only on a guard's.
func (g *Gate) NoteOutcome(refusal *recantpb.Error) error {
	breach := refusal.GetBreach()
	if breach == nil {
		return nil
	}
	// A later attempt at the request must look for this outcome, even if the guard is gone by then.
	g.allowed, g.neverSuspended = author{}, author{}
	if row, err := g.suspensionOf(breach.Actor); err != nil {
		return err
	} else if row == nil {
		g.w.SetRow(store.Suspensions, breach.Actor, []byte{0})
	}
	guards, err := g.guards()
	if i := slices.IndexFunc(guards, func(guard *book.Guard) bool { return guard.Name == refusal.Guard }); i >= 0 {
		err = g.noteBreach(guards[i], proto.CloneOf(breach))
	}
	if err != nil || breach.Mode != book.Suspend {
		return err
	}
	return g.owe(breach.Actor, fmt.Sprintf("the guard %q refused its change to %.100q, as %.300s", refusal.Guard, breach.Key, breach.Why))
}

// A guard that is made anew under an old name takes the row over.
func breachesRow(guard *recantpb.Guard) string { return store.BreachRows + guard.Name }

// Breaches returns a group's part of a guard's.
func Breaches(rows Rows, guard *recantpb.Guard) (*recantpb.GuardBreaches, error) {
	found := &recantpb.GuardBreaches{}
	row, err := rows.Row(store.GuardCounts, breachesRow(guard))
	r := codec.NewReader(row)
	if row == nil || r.Uvarint() != guard.Since {
		return found, err
	}
	return found, strict.Unmarshal(r.Bytes(), found)
}

func (g *Gate) noteBreach(guard *book.Guard, breach *recantpb.GuardBreach) error {
	all, err := Breaches(g.w, guard.Guard)
	if err != nil {
		return err
	}
	all.Count, all.Last, breach.At = all.Count+1, breach, uint64(g.w.Upcoming())
	encoded, err := all.MarshalVT()
	row := binary.AppendUvarint(nil, guard.Since)
	g.w.SetRow(store.GuardCounts, breachesRow(guard.Guard), codec.AppendBytes(row, encoded))
	g.keeper.node.Breached(guard.Name, breach.Mode)
	return err
}

// A breach that calls for a suspension leaves a debt in its own fragment. The group refuses the actor from then on, and
// whoever leads it has the suspension recorded and spread. Any later order about the actor voids the debt.

// maxDebts bounds a row that is read whole. An actor who finds no room is still refused, and is suspended by a later breach.
const maxDebts = 64

// Debts returns a group's.
func Debts(rows Rows) ([]*guardpb.Debt, error) {
	row, err := rows.Row(store.Suspensions, store.OwedSuspensionsRow)
	if len(row) <= 1 {
		return nil, err
	}
	var owed guardpb.Owed
	err = strict.Unmarshal(row[1:], &owed)
	return owed.Debts, err
}

func setDebts(w *store.Writer, debts []*guardpb.Debt) error {
	encoded, err := (&guardpb.Owed{Debts: debts}).MarshalVT()
	w.SetRow(store.Suspensions, store.OwedSuspensionsRow, append([]byte{0}, encoded...)) // a row may not be empty
	return err
}

// DropDebts drops some that have been paid.
func DropDebts(w *store.Writer, paid []*guardpb.Debt) error {
	debts, err := Debts(w)
	if err != nil {
		return err
	}
	return setDebts(w, slices.DeleteFunc(debts, func(d *guardpb.Debt) bool {
		return slices.ContainsFunc(paid, func(p *guardpb.Debt) bool { return p.Actor == d.Actor && p.Obeyed == d.Obeyed })
	}))
}

func (g *Gate) owe(actor, reason string) error {
	debts, err := Debts(g.w)
	obeyed, obeyedErr := table.ReadVersion(g.w, table.SuspensionRow(actor))
	debts = slices.DeleteFunc(debts, func(d *guardpb.Debt) bool { return d.Actor == actor })
	if err := cmp.Or(err, obeyedErr); err != nil || len(debts) >= maxDebts {
		return err
	}
	wait.Nudge(KeeperOf(g.w).Owing)
	return setDebts(g.w, append(debts, &guardpb.Debt{Actor: actor, Obeyed: uint64(obeyed), Reason: reason}))
}

func (g *Gate) owes(actor string) (bool, error) {
	debts, err := Debts(g.w)
	i := slices.IndexFunc(debts, func(d *guardpb.Debt) bool { return d.Actor == actor })
	if i < 0 {
		return false, err
	}
	obeyed, err := table.ReadVersion(g.w, table.SuspensionRow(actor))
	return uint64(obeyed) == debts[i].Obeyed, err
}
