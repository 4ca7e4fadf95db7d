package compat_test

import (
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/client"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// This is the part of the story that needs format 3: a partition, transactions, their undo and an index.

const customers = 8

func account(i int) string { return fmt.Sprintf("account/{c%d}/cash", i) }

// charge sets a balance and adds a line for it, in the account's partition for every second customer.
func (s *site) charge(actor string, i, balance int) {
	line := fmt.Sprintf("%s/{c%d}/%s-%d", []string{"account", "ledger"}[i%2], i, actor, balance)
	writes := []client.Write{patch(actor, account(i), fmt.Sprintf(`{"balance":%d}`, balance)), put(actor, line, `{"line":true}`)}
	must(s.Commit(s.t.Context(), client.Transaction{Writes: writes}))
}

// keepBooks leaves units that were reverted, and linked conflicts both open and resolved.
func (s *site) keepBooks(n *notes) {
	check(s.Partition(s.t.Context(), "account/"))
	for i := range customers {
		s.write(put("import", account(i), `{"balance":100,"phone":0}`))
	}
	must(s.CreateIndex(s.t.Context(), "balances", "account/", "balance"))
	for i := range customers {
		s.charge("fees", i, 90)
	}
	for i := range 3 {
		s.write(patch("clerk", account(i), `{"phone":1}`))
	}
	n.Fees = s.undo("fees", false)
	s.wantCounts(n.Fees, feeCounts(0))
	s.resolve(n.Fees, account(0), pb.ResolveAction_RESOLVE_ACTION_MERGE, nil)
}

func feeCounts(resolved uint64) *pb.RollbackCounts {
	return &pb.RollbackCounts{Targets: 16, Keys: 16, Reverted: 10, Conflict: 6, Linked: 3, Open: 6 - resolved, Resolved: resolved, Deleted: new(uint64(5))}
}

func (s *site) payInterest() {
	for i := 4; i < customers; i++ {
		s.charge("interest", i, 105)
	}
}

// carryOnWithBooks settles old linked conflicts, and undoes old transactions together with a new one.
func (s *site) carryOnWithBooks(n *notes) {
	s.resolve(n.Fees, account(1), pb.ResolveAction_RESOLVE_ACTION_MERGE, nil)
	s.wantCounts(n.Fees, feeCounts(4))
	s.charge("interest", 7, 110)
	s.wantBalance(100, 0, 1, 3)
	s.wantCounts(s.undo("interest", false), &pb.RollbackCounts{Targets: 10, Keys: 9, Reverted: 9, Deleted: new(uint64(5))})
	s.wantBalance(100, 0, 1, 3, 4, 5, 6, 7)
}

func (s *site) wantBalance(balance int, holders ...int) {
	var got, want []string
	for r, err := range s.Query(s.t.Context(), client.Query{Index: "balances", Equals: balance}) {
		got = append(got, must(r, err).Key)
	}
	for _, i := range holders {
		want = append(want, account(i))
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("%v have a balance of %d, want %v", got, balance, want)
	}
}
