package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestLateFindsEveryChangeThatCommitsBeforeItIsStored(t *testing.T) {
	s, err := Open(vfs.NewMem(), "/store", []cluster.GroupID{0}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	g, rng := s.Group(0), rand.New(rand.NewPCG(1, 2))
	anyScale := func(bits int) hlc.Timestamp { return hlc.Timestamp(rng.Uint64N(2 << rng.IntN(bits))) }
	var all []change.Change
	for w, now, entry := g.NewWriter(), hlc.Timestamp(1<<60), uint64(1); entry <= 100; entry++ {
		now += anyScale(38)
		w.Begin(now)
		for range 3 {
			c := change.Change{Key: fmt.Sprint(len(all)), Op: change.Put, Txn: change.TxnID{Commit: w.Upcoming() - anyScale(42)}, Members: 2}
			if err := w.Append(&c, Content{Value: []byte("1")}); err != nil {
				t.Fatal(err)
			}
			all = append(all, c)
		}
		fragment, _ := w.Commit()
		if err := g.Apply(entry, 1, fragment); err != nil {
			t.Fatal(err)
		}
	}
	for _, around := range all {
		for _, moment := range []hlc.Timestamp{around.Commit() - 1, around.Commit(), around.Version - 1, around.Version} {
			var got, want []hlc.Timestamp
			for _, c := range all {
				if c.Commit() <= moment && moment < c.Version {
					want = append(want, c.Version)
				}
			}
			for c, err := range g.Late(moment) {
				if err != nil {
					t.Fatal(err)
				}
				got = append(got, c.Version)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("past %v are %v, and not %v", moment, want, got)
			}
		}
	}
}
