package unit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// listed is a graph with its list.
type listed struct {
	Graph
	members []Member
}

const pageMembers = 100

func (l *listed) add(id change.TxnID, changes int, keys ...string) {
	for _, key := range keys {
		m := Member{Key: []byte(key), Txn: id, Of: int32(changes)}
		l.Add(&m)
		l.members = append(l.members, m)
	}
}

func (l *listed) Pages() int { return (len(l.members) + pageMembers - 1) / pageMembers }

func (l *listed) Read(page int, visit func(*Member)) error {
	for _, m := range l.members[page*pageMembers : min((page+1)*pageMembers, len(l.members))] {
		visit(&m)
	}
	return nil
}

func (l *listed) parts(t *testing.T, room int) (all [][]Unit) {
	parts, err := l.Sort(l, room)
	for i := 0; err == nil && i < parts.Len; i++ {
		all = append(all, nil)
		all[i], err = parts.Read(i)
	}
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func namesIn(u Unit) (names []string) {
	for _, k := range u.Keys {
		names = append(names, k.Name)
	}
	slices.Sort(names)
	return names
}

func TestTransactionsThatShareAKeyAreOneUnit(t *testing.T) {
	var l listed
	l.add(change.TxnID{Commit: 40}, 2, "d", "e")
	l.add(change.TxnID{Commit: 20}, 2, "x", "y")
	l.add(change.TxnID{Commit: 20, Shard: 1}, 3, "p")
	l.add(change.TxnID{Commit: 10}, 2, "a", "b")
	l.add(change.TxnID{Commit: 30}, 2, "b", "c")
	l.add(change.TxnID{Commit: 50}, 2, "b", "d")
	if got, _ := l.Incomplete(0, 100); !slices.Equal(got, []change.TxnID{{Commit: 20, Shard: 1}}) {
		t.Errorf("the incomplete transactions are %v", got)
	}

	var got []string
	for _, u := range slices.Concat(l.parts(t, 1<<20)...) {
		got = append(got, fmt.Sprint(namesIn(u), u.Busiest.Name, u.Busiest.Members))
	}
	if want := []string{"[a b c d e]b3", "[x y]x1", "[p]p1"}; !slices.Equal(got, want) {
		t.Errorf("the units are %q, want %q", got, want)
	}
}

func TestUnitsAreTheSameInLittleRoom(t *testing.T) {
	const transactions, accounts, partKeys = 20_000, 35_000, 500
	placesIn := func(room, mostKeys int) map[string]string {
		var l listed
		rng := rand.New(rand.NewPCG(1, 2))
		for i := range transactions {
			from := rng.IntN(accounts)
			l.add(change.TxnID{Commit: hlc.Timestamp(i + 1)}, 2, fmt.Sprint(from), fmt.Sprint((from+1+rng.IntN(accounts-1))%accounts))
		}
		places, large := map[string]string{}, false
		for _, part := range l.parts(t, room) {
			before := len(places)
			for _, u := range part {
				name := namesIn(u)[0]
				if u.TooLarge() {
					name, large = "large", true
				}
				for _, k := range u.Keys {
					places[k.Name] += fmt.Sprintln(name, u.Size, k.Members)
				}
			}
			if len(places)-before > mostKeys {
				t.Errorf("a part has %d keys", len(places)-before)
			}
		}
		if !large {
			t.Error("no unit is too large")
		}
		return places
	}
	if !maps.Equal(placesIn(1<<30, accounts), placesIn(partKeys*keyBytes, partKeys+recantpb.MaxUnitKeys)) {
		t.Error("the units differ")
	}
}
