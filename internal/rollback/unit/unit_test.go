package unit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
)

func TestTransactionsThatShareAKeyAreOneUnit(t *testing.T) {
	var g Graph
	add := func(id change.TxnID, changes int, keys ...string) {
		for _, key := range keys {
			g.Add(&change.Change{Key: key, Txn: id, Members: changes})
		}
	}
	add(change.TxnID{Commit: 40}, 2, "d", "e")
	add(change.TxnID{Commit: 20}, 2, "x", "y")
	add(change.TxnID{Commit: 20, Shard: 1}, 3, "p")
	add(change.TxnID{Commit: 10}, 2, "a", "b")
	add(change.TxnID{Commit: 30}, 2, "b", "c")
	add(change.TxnID{Commit: 50}, 2, "b", "d")

	var got []string
	for u := range g.Units() {
		var keys []string
		for _, k := range u.Keys {
			keys = append(keys, k.Name)
		}
		got = append(got, fmt.Sprintf("%s %s %t", slices.Sorted(slices.Values(keys)), u.Busiest, u.Several))
	}
	if want := []string{"[a b c d e] b true", "[x y] x false", "[p] p false"}; !slices.Equal(got, want) {
		t.Errorf("the units are %q, want %q", got, want)
	}
	if got := slices.Concat(slices.Collect(g.Incomplete(2))...); !slices.Equal(got, []change.TxnID{{Commit: 20, Shard: 1}}) {
		t.Errorf("the incomplete transactions are %v", got)
	}
}
