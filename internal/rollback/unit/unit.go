// Package unit sorts the transactions among a rollback's targets into units, each of which is undone whole or not at all.
//
// A key gets one revert for all its targets, so transactions that share a key are in one unit.
package unit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Graph joins transactions by their keys. The zero Graph is empty.
type Graph struct {
	txnNumbers map[change.TxnID]int32
	keyNumbers map[string]int32
	txns       []transaction
	keys       []Key
}

type transaction struct {
	id change.TxnID
	// parent leads to the unit's oldest transaction.
	parent         int32
	added, changes uint16
}

// Key is one of a unit's, with the first of its members that was added.
type Key struct {
	Name          string
	Version, Prev hlc.Timestamp
	Op            change.Op
	// Members is how many it has.
	Members int32
	// txn is one of the key's transactions.
	txn int32
}

// Add takes one member of a transaction. None may be added twice.
func (g *Graph) Add(c *change.Change) {
	name, id := c.Key, c.Txn
	if g.txnNumbers == nil {
		g.txnNumbers, g.keyNumbers = map[change.TxnID]int32{}, map[string]int32{}
	}
	t, known := g.txnNumbers[id]
	if !known {
		t = int32(len(g.txns))
		g.txnNumbers[id], g.txns = t, append(g.txns, transaction{id, t, 0, uint16(c.Members)})
	}
	g.txns[t].added++
	k, known := g.keyNumbers[name]
	if !known {
		g.keyNumbers[name], g.keys = int32(len(g.keys)), append(g.keys, Key{name, c.Version, c.Prev, c.Op, 1, t})
		return
	}
	g.keys[k].Members++
	older, newer := g.root(t), g.root(g.keys[k].txn)
	if g.txns[newer].id.Commit < g.txns[older].id.Commit {
		older, newer = newer, older
	}
	g.txns[newer].parent = older
}

func (g *Graph) root(t int32) int32 {
	for g.txns[t].parent != t {
		g.txns[t].parent = g.txns[g.txns[t].parent].parent
		t = g.txns[t].parent
	}
	return t
}

// Size returns how many transactions and keys there are.
func (g *Graph) Size() (transactions, keys int) { return len(g.txns), len(g.keys) }

// Incomplete yields the transactions of which some members have not been added, with about so many members at a time.
func (g *Graph) Incomplete(members int) iter.Seq[[]change.TxnID] {
	return func(yield func([]change.TxnID) bool) {
		var ids []change.TxnID
		room := members
		for _, t := range g.txns {
			if t.added >= t.changes {
				continue
			}
			if ids, room = append(ids, t.id), room-int(t.changes); room <= 0 {
				if !yield(ids) {
					return
				}
				ids, room = nil, members
			}
		}
		if len(ids) > 0 {
			yield(ids)
		}
	}
}

// Unit is some keys that transactions join.
type Unit struct {
	Keys []Key
	// Busiest is the key that is in the most of its transactions.
	Busiest string
	// Several says that it has more than one.
	Several bool
}

// TooLarge reports whether the unit has more keys than one undo may.
func (u Unit) TooLarge() bool { return len(u.Keys) > recantpb.MaxUnitKeys }

// Units yields them oldest first, so that keys which were written together are read together.
func (g *Graph) Units() iter.Seq[Unit] {
	type place struct {
		commit    hlc.Timestamp
		root, key int32
	}
	order := make([]place, len(g.keys))
	for i, k := range g.keys {
		root := g.root(k.txn)
		order[i] = place{g.txns[root].id.Commit, root, int32(i)}
	}
	slices.SortFunc(order, func(a, b place) int {
		if a.commit != b.commit {
			return cmp.Compare(a.commit, b.commit)
		}
		return cmp.Compare(a.root, b.root)
	})
	return func(yield func(Unit) bool) {
		for rest := order; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].root == rest[0].root {
				n++
			}
			u, most := Unit{Keys: make([]Key, n)}, int32(0)
			for i, p := range rest[:n] {
				k := g.keys[p.key]
				if u.Keys[i] = k; k.Members > most || k.Members == most && k.Name < u.Busiest {
					u.Busiest, most = k.Name, k.Members
				}
			}
			if u.Several, rest = most > 1, rest[n:]; !yield(u) {
				return
			}
		}
	}
}
