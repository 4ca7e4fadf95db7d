// Package unit sorts the transactions among a rollback's targets into units, each of which is undone whole or not at all.
//
// A key gets one revert for all its targets, so transactions that share a key are in one unit. Only the transactions
// are held in memory. Their members are in a List, which is read once for each share of the keys that fits.
package unit

import (
	"cmp"
	"hash/maphash"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Member is one change of a transaction.
type Member struct {
	Key           []byte
	Version, Prev hlc.Timestamp
	Op            change.Op
	Txn           change.TxnID
	// Of is how many changes the transaction made, and Number is what Graph.Add gave it.
	Of, Number int32
}

// List has the members that were added to a graph, in that order.
type List interface {
	Pages() int
	// Read visits those of one page. Each lasts until visit returns.
	Read(page int, visit func(*Member)) error
}

// Graph joins transactions by their keys. The zero Graph is empty.
type Graph struct {
	txns []transaction
	// incomplete numbers those that are missing some members.
	incomplete          map[change.TxnID]int32
	members, longestKey int
}

type transaction struct {
	commit hlc.Timestamp
	shard  uint32
	// parent leads to the unit's oldest transaction, whose keys counts the whole unit's.
	parent, keys int32
	// missing of its changes have yet to be added.
	missing, changes uint16
}

// Add takes a member, and sets its Number. None may be added twice.
func (g *Graph) Add(m *Member) {
	if g.incomplete == nil {
		g.incomplete = map[change.TxnID]int32{}
	}
	t, known := g.incomplete[m.Txn]
	if !known {
		t = int32(len(g.txns))
		g.incomplete[m.Txn], g.txns = t, append(g.txns, transaction{commit: m.Txn.Commit, shard: m.Txn.Shard, parent: t, missing: uint16(m.Of), changes: uint16(m.Of)})
	}
	if g.txns[t].missing--; g.txns[t].missing == 0 {
		delete(g.incomplete, m.Txn)
	}
	m.Number, g.members, g.longestKey = t, g.members+1, max(g.longestKey, len(m.Key))
}

// Transactions returns how many there are.
func (g *Graph) Transactions() int { return len(g.txns) }

// Members returns how many have been added.
func (g *Graph) Members() int { return g.members }

const (
	// entryBytes is about what a transaction takes in all, or an entry in one of the maps.
	entryBytes = 40
	// However little room there is, joining reads the list no more than mostJoins times.
	mostJoins = 8
)

// Bytes returns about how much memory the graph will have needed, beyond the room that it is given.
func (g *Graph) Bytes() int {
	return entryBytes * (len(g.txns) + len(g.incomplete) + g.members/mostJoins)
}

// Incomplete returns transactions of which some members have not been added, with up to about so many members.
// It looks from one number on, and returns the next.
func (g *Graph) Incomplete(from, members int) (ids []change.TxnID, next int) {
	for next = from; next < len(g.txns) && members > 0; next++ {
		if t := g.txns[next]; t.missing > 0 {
			ids, members = append(ids, change.TxnID{Commit: t.commit, Shard: t.shard}), members-int(t.changes)
		}
	}
	return ids, next
}

// join unites the transactions that share a key. It knows a key by 128 bits, under seeds that nobody outside the process has.
func (g *Graph) join(list List, room int) error {
	seed, checkSeed := maphash.MakeSeed(), maphash.MakeSeed()
	passes, met := uint64(min(g.members*entryBytes/room+1, mostJoins)), map[[2]uint64]int32{}
	for pass := range passes {
		clear(met)
		for page := range list.Pages() {
			err := list.Read(page, func(m *Member) {
				hash := maphash.Bytes(seed, m.Key)
				if hash%passes != pass {
					return
				}
				key := [2]uint64{hash, maphash.Bytes(checkSeed, m.Key)}
				if other, known := met[key]; known {
					g.unite(m.Number, other)
				} else {
					met[key] = m.Number
					g.txns[g.root(m.Number)].keys++
				}
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *Graph) unite(a, b int32) {
	older, newer := g.root(a), g.root(b)
	if older == newer {
		return
	}
	if g.compare(newer, older) < 0 {
		older, newer = newer, older
	}
	g.txns[newer].parent = older
	g.txns[older].keys += g.txns[newer].keys
}

// compare puts older transactions first.
func (g *Graph) compare(a, b int32) int {
	return cmp.Or(cmp.Compare(g.txns[a].commit, g.txns[b].commit), cmp.Compare(a, b))
}

func (g *Graph) root(t int32) int32 {
	for g.txns[t].parent != t {
		g.txns[t].parent = g.txns[g.txns[t].parent].parent
		t = g.txns[t].parent
	}
	return t
}
