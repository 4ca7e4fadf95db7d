package rollback_test

import (
	"maps"
	"testing"

	"github.com/harbor-mutual/recant/internal/rollback"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
)

// Replicas prepare a split at different moments, and must all give the heirs the same rows.
func TestRowsSplitInTwoGoesComeOutAsInOne(t *testing.T) {
	type place struct {
		heir int
		key  string
	}
	split := func(rows ...store.Row) map[place]string {
		given := map[place]string{}
		s := rollback.NewSplitter(2, func(key string) int { return len(key) % 2 }, func(heir int, row store.Row) { given[place{heir, row.Key}] = string(row.Value) })
		for _, row := range rows {
			if err := s.Split(row); err != nil {
				t.Fatal(err)
			}
		}
		return given
	}
	rowOf := func(key string, m interface{ MarshalVT() ([]byte, error) }) store.Row {
		value, _ := m.MarshalVT()
		return store.Row{Key: key, Value: value}
	}
	running, old := &pb.Pass{Id: "rb-a"}, &pb.Pass{Id: "rb-b"}
	first := rowOf(table.DecisionRows(running)+"1", &pb.Decisions{Reverted: []string{"a", "bb", "c"}, Deleted: []string{"bb"}})
	second := rowOf(table.DecisionRows(running)+"2", &pb.Decisions{Edited: []string{"dd"}})
	early := rowOf(table.TallyRow(running), &pb.Tally{Cursor: 1, Targets: 9, Reverted: 3})
	late := rowOf(table.TallyRow(running), &pb.Tally{Cursor: 2, Targets: 10, Reverted: 3, Conflict: 1})
	other := rowOf(table.DecisionRows(old)+"1", &pb.Decisions{Reverted: []string{"e"}})
	otherTally := rowOf(table.TallyRow(old), &pb.Tally{Cursor: 1, Targets: 1, Reverted: 1, Done: true})

	want := split(first, second, late, other, otherTally)
	for heir, deleted := range []uint64{1, 0} {
		var tally pb.Tally
		if err := tally.UnmarshalVT([]byte(want[place{heir, late.Key}])); err != nil || tally.Deleted != deleted {
			t.Errorf("heir %d counts %d deleted records, want %d (%v)", heir, tally.Deleted, deleted, err)
		}
	}
	for _, again := range [][]store.Row{{second, late}, {first, second, late}} {
		if got := split(append([]store.Row{first, early, other, otherTally}, again...)...); len(want) != 8 || !maps.Equal(got, want) {
			t.Errorf("the heirs got\n%#v, want\n%#v", got, want)
		}
	}
}

func TestASwayGoesWithItsKeyAndItsNoticeWithTheRollback(t *testing.T) {
	given := map[string]int{}
	heirs := map[string]int{"bill/1": 1, "_rollback/rb-a": 2}
	s := rollback.NewSplitter(3, func(key string) int { return heirs[key] }, func(heir int, row store.Row) { given[string(row.Value)] += heir })
	for key, row := range map[string]string{"bill/1": table.SwayRows("rb-a") + "bill/1", "_rollback/rb-a": table.SwayedRow("rb-a")} {
		if err := s.Split(store.Row{Key: row, Value: []byte(key)}); err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(given, heirs) {
		t.Errorf("the rows went to %v, want %v", given, heirs)
	}
}

func TestAResolvesRowGoesWithItsKey(t *testing.T) {
	given := map[string]int{}
	heirs := map[string]int{"bill/1": 1, "bill/2": 2}
	s := rollback.NewSplitter(3, func(key string) int { return heirs[key] }, func(heir int, row store.Row) { given[string(row.Value)] += heir })
	for key := range heirs {
		if err := s.Split(store.Row{Key: table.ResolveRows("rb-a") + key, Value: []byte(key)}); err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(given, heirs) {
		t.Errorf("the rows went to %v, want %v", given, heirs)
	}
}
