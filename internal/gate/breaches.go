package gate

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// NoteOutcome must be told of a refusal that a request has got for the first time. It acts only on a guard's, and then
// on the request's other breaches too. The error may be a store.Hold.
func (g *Gate) NoteOutcome(refusal *recantpb.Error, others ...*recantpb.Error) error {
	if refusal.GetBreach() == nil {
		return nil
	}
	guards, err := g.guards()
	if err == nil && refusal.Breach.Mode == book.Suspend {
		err = g.checkRoom()
	}
	if err == nil && !g.w.Has(format.AllBreaches) {
		err = g.giveRow(refusal.Breach.Actor)
	}
	g.allowed, g.neverSuspended, g.commit = author{}, author{}, 0
	counted, owed := map[string]bool{}, map[string]bool{}
	for _, r := range append([]*recantpb.Error{refusal}, others...) {
		b := r.Breach
		if i := slices.IndexFunc(guards, func(guard *book.Guard) bool { return guard.Name == r.Guard }); i >= 0 && !counted[r.Guard] && err == nil {
			counted[r.Guard], err = true, g.noteBreach(guards[i], proto.CloneOf(b))
		}
		if b.Mode == book.Suspend && !owed[b.Actor] && err == nil {
			owed[b.Actor], err = true, g.owe(b.Actor, fmt.Sprintf("the guard %q refused its change to %.100q, as %.300s", r.Guard, b.Key, b.Why))
		}
	}
	return err
}

// giveRow leaves an actor the row of a lifted suspension, unless it has one. That stays in memory for good.
func (g *Gate) giveRow(actor string) error {
	row, err := g.suspensionOf(actor)
	if row == nil && err == nil {
		g.w.SetRow(store.Suspensions, actor, []byte{0})
	}
	return err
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
	all.Count, all.Last, breach.At = all.Count+1, breach, uint64(cmp.Or(g.commit, g.w.Upcoming()))
	encoded, err := all.MarshalVT()
	row := binary.AppendUvarint(nil, guard.Since)
	g.w.SetRow(store.GuardCounts, breachesRow(guard.Guard), codec.AppendBytes(row, encoded))
	g.keeper.node.Breached(guard.Name, breach.Mode)
	return err
}

// A breach that calls for a suspension leaves a debt in its own fragment. The group refuses the actor from then on, and
// whoever leads it has the suspension recorded and spread. Any later order about the actor voids the debt.

const (
	// maxDebts bounds a row that is read whole, but for one transaction's actors. A breach that finds no room has no outcome yet.
	maxDebts = 64
	// If none is paid within roomPatience, such breaches fail at once until one is.
	roomPatience = 4 * time.Second
)

var errTooManyDebts = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the change breaches a guard that suspends, and too many suspensions have yet to reach every shard")

// checkRoom returns a store.Hold unless the group can take on a debt.
func (g *Gate) checkRoom() error {
	if debts, err := Debts(g.w); len(debts) < maxDebts {
		return err
	}
	k := KeeperOf(g.w)
	if k.room == nil {
		k.room, k.madeRoom = context.WithTimeout(context.Background(), roomPatience)
	} else if k.room.Err() != nil {
		return &store.Hold{Why: errTooManyDebts}
	}
	return &store.Hold{Why: errTooManyDebts, Until: k.room.Done()}
}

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
	if k := KeeperOf(w); k.room != nil {
		k.madeRoom()
		k.room = nil
	}
	return setDebts(w, slices.DeleteFunc(debts, func(d *guardpb.Debt) bool {
		return slices.ContainsFunc(paid, func(p *guardpb.Debt) bool { return p.Actor == d.Actor && p.Obeyed == d.Obeyed })
	}))
}

func (g *Gate) owe(actor, reason string) error {
	debts, err := Debts(g.w)
	obeyed, obeyedErr := table.ReadVersion(g.w, table.SuspensionRow(actor))
	debts = slices.DeleteFunc(debts, func(d *guardpb.Debt) bool { return d.Actor == actor })
	if err := cmp.Or(err, obeyedErr, g.giveRow(actor)); err != nil {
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
