package store

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestADivisionCopiesOnlyTheRowsThatCameAfterItsPreparation(t *testing.T) {
	t.Parallel()
	for name, noted := range map[string]bool{"as a rule": true, "unless too many came": false} {
		t.Run(name, func(t *testing.T) {
			parent := openStore(t, newDisk(t), tiny).Group(testGroups[0])
			commit := func(write func(w *Writer)) {
				w := parent.NewWriter()
				w.Begin(1)
				write(w)
				fragment, _ := w.Commit()
				check(t, parent.Apply(parent.Applied().Index+1, 1, fragment))
			}
			commit(func(w *Writer) {
				for i := range 100 {
					w.SetRow(Retries, fmt.Sprintf("%03d", i), []byte("early"))
					w.SetRow(Rollbacks, fmt.Sprintf("%03d", i), []byte("early"))
				}
			})
			all := cluster.Span{Last: testShards - 1}
			division, copied := halves(parent, 10, all), 0
			rows := division.Rows
			counting := func(heirs int, heirOf func(string) int, give func(int, Table, Row)) RowDivider {
				divide := rows(heirs, heirOf, give)
				return func(table Table, row Row) error { copied++; return divide(table, row) }
			}
			division.Rows = counting
			check(t, parent.PrepareHeirs(t.Context(), division))
			commit(func(w *Writer) {
				w.SetRow(Retries, "000", []byte("dropped"))
				w.DropRows(Retries, "050")
				w.SetRow(Retries, "099", []byte("late"))
				w.SetRow(Retries, "100", []byte("late"))
				w.SetRow(Rollbacks, "000", []byte("late"))
				w.SetRow(Rollbacks, "100", []byte("late"))
			})
			if !noted {
				parent.swapLateRows(nil)
			}
			division, copied = halves(parent, 10, all), 0
			division.Rows = counting
			check(t, parent.Divide(t.Context(), division))
			same(t, "only the late rows were copied", copied == 4, noted)
			listed := func(g *Group) (rows []string) {
				for _, table := range []Table{Retries, Rollbacks} {
					for row, err := range g.Rows(table, "", "") {
						check(t, err)
						rows = append(rows, row.Key+string(row.Value))
					}
				}
				return rows
			}
			same(t, "the parent's rows", len(listed(parent)), 51+101)
			for _, r := range division.Heirs {
				same(t, "an heir's rows", listed(parent.store.Group(r.Group)), listed(parent))
			}
		})
	}
}

func TestAPreparationThatFailsVoidsTheOneBefore(t *testing.T) {
	d := newDice(1)
	parent, log := d.lead(t, newDisk(t), 40)
	division := halves(parent, 10, cluster.Span{Last: testShards - 1})
	check(t, parent.PrepareHeirs(t.Context(), division))
	failing := division
	failing.Heirs = halves(parent, 10, cluster.Span{Last: 1}).Heirs // most keys then have no heir
	same(t, "the second fails", parent.PrepareHeirs(t.Context(), failing) != nil, true)
	same(t, "HeirsPrepared", parent.HeirsPrepared(), false)
	check(t, parent.Divide(t.Context(), division))
	for _, r := range division.Heirs {
		d.checkAll(t, parent.store.Group(r.Group), log.last().after.within(r))
	}
}
