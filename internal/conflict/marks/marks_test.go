package marks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestMarksIgnoreOlderNews(t *testing.T) {
	m := New(NewRoom(1 << 30))
	for i, step := range []struct {
		asOf hlc.Timestamp
		kind Kind
		want bool
	}{
		{10, FiledOpen, true},
		{9, FiledClosed, true},
		{20, SettledHere, false},
		{15, FiledOpen, false}, // a delivery that began before the resolve
		{25, FiledOpen, true},
		{30, FiledClosed, false},
	} {
		m.Set("rb", step.asOf, step.kind, "k")
		records := []*recantpb.Record{{Key: "k"}, {Key: "other"}}
		if m.Annotate(records); (len(records[0].OpenConflicts) == 1) != step.want || records[1].OpenConflicts != nil || m.Any() != step.want {
			t.Errorf("after step %d the records are %v", i, records)
		}
	}
	if len(m.listOf) != 0 || m.room.held != 0 {
		t.Errorf("with nothing open, reads still look in %v", m.listOf)
	}
}

func TestAKeyIsMarkedWithEachRollbackInWhichItIsOpen(t *testing.T) {
	m, rng, ids := New(NewRoom(1<<30)), rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c"}
	const keys = 500
	var isOpen [keys][3]bool
	for step := range 20_000 {
		k, id, kind := rng.IntN(keys), rng.IntN(len(ids)), Kind(rng.IntN(3))
		m.Set(ids[id], hlc.Timestamp(step), kind, fmt.Sprint(k))
		isOpen[k][id] = kind == FiledOpen

		k = rng.IntN(keys)
		var want []string
		for i, id := range ids {
			if isOpen[k][i] {
				want = append(want, id)
			}
		}
		records := []*recantpb.Record{{Key: fmt.Sprint(k)}}
		if m.Annotate(records); !slices.Equal(records[0].OpenConflicts, want) {
			t.Fatalf("after step %d, got %v, want %v", step, records[0], want)
		}
	}
}

// BenchmarkUnmarkedRead is what marks add to the read of one key that has no conflict.
func BenchmarkUnmarkedRead(b *testing.B) {
	for _, marked := range []int{0, 1_000_000} {
		b.Run(fmt.Sprint(marked), func(b *testing.B) {
			m, records := New(NewRoom(1<<30)), make([]*recantpb.Record, 1<<16)
			for i := range marked {
				m.Set("rb", 1, FiledOpen, fmt.Sprint("policy/", i))
			}
			for i := range records {
				records[i] = &recantpb.Record{Key: fmt.Sprint("claim/", i)}
			}
			for i := 0; b.Loop(); i = (i + 1) % len(records) {
				m.Annotate(records[i : i+1])
			}
		})
	}
}
