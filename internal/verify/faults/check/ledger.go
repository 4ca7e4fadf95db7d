package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// entry is a change in the ledger.
type entry struct {
	*pb.Change
	row history.Row
	// commit is when it took effect, and members has its transaction's changes, or only itself.
	commit  uint64
	members []*entry
	// write is the request that made it. A revert has none, nor has a resolve that is no repair.
	write *history.Write
	// read has its Reads, and the versions that its scans read.
	read []*pb.Ref
	// heirs are the changes that are tainted if this one is.
	heirs []*entry
}

func (e *entry) ref() *pb.Ref { return &pb.Ref{Key: e.Key, Version: e.Version} }

// ledger indexes the last audit. Each list is in history's order.
type ledger struct {
	entries                                     []*entry
	keys                                        []string
	byKey, byActor, byRun, byRollback, byReason map[string][]*entry
	// byRollback has only reverts. naming has a rollback's resolves too.
	naming map[string][]*entry
}

func newLedger(h *history.History) *ledger {
	l := &ledger{
		byKey: map[string][]*entry{}, byActor: map[string][]*entry{}, byRun: map[string][]*entry{},
		byRollback: map[string][]*entry{}, byReason: map[string][]*entry{}, naming: map[string][]*entry{},
	}
	for _, change := range h.Ledger {
		l.entries = append(l.entries, &entry{Change: change, row: history.ChangeRow(change), commit: history.CommitTime(change.Txn, change.Version)})
	}
	slices.SortFunc(l.entries, inHistoryOrder)
	byTxn := map[string][]*entry{}
	for _, e := range l.entries {
		byTxn[e.Txn] = append(byTxn[e.Txn], e)
		l.byKey[e.Key] = append(l.byKey[e.Key], e)
		l.byActor[e.Actor] = append(l.byActor[e.Actor], e)
		l.byRun[e.Run] = append(l.byRun[e.Run], e)
		if e.Rollback != "" {
			l.naming[e.Rollback] = append(l.naming[e.Rollback], e)
		}
		if e.Op == pb.Op_OP_REVERT {
			l.byRollback[e.Rollback] = append(l.byRollback[e.Rollback], e)
		} else {
			l.byReason[e.Reason] = append(l.byReason[e.Reason], e)
		}
	}
	l.keys = slices.Sorted(maps.Keys(l.byKey))
	for _, w := range h.Writes {
		for _, e := range l.byReason[w.Request.Reason] {
			e.write = w
		}
	}
	for _, e := range l.entries {
		if e.members = byTxn[e.Txn]; e.Txn == "" {
			e.members = []*entry{e}
		}
		e.read = slices.Concat(e.Reads, l.scanned(e.Scans))
		sources := e.read
		if e.Op == pb.Op_OP_REVERT {
			sources = []*pb.Ref{{Key: e.Key, Version: e.Restores}}
		}
		for _, ref := range sources {
			if source := l.find(ref.Key, ref.Version); source != nil {
				source.heirs = append(source.heirs, e)
			}
		}
	}
	return l
}

func (l *ledger) keysUnder(prefix string) []string {
	first, _ := slices.BinarySearch(l.keys, prefix)
	keys := l.keys[first:]
	return keys[:sort.Search(len(keys), func(i int) bool { return !strings.HasPrefix(keys[i], prefix) })]
}

// scanned returns, for each key in each scan, the version that was current at the scan's time.
func (l *ledger) scanned(scans []*pb.ScanRange) (read []*pb.Ref) {
	for _, scan := range scans {
		if scan.Field != "" { // what a lookup reads depends on the rollback
			continue
		}
		first, _ := slices.BinarySearch(l.keys, max(scan.Prefix, scan.After))
		for _, key := range l.keys[first:] {
			if !strings.HasPrefix(key, scan.Prefix) || scan.Through != "" && key > scan.Through {
				break
			}
			if current := l.at(key, scan.AsOf); current != nil && key != scan.After {
				read = append(read, &pb.Ref{Key: key, Version: current.Version})
			}
		}
	}
	return read
}

func inHistoryOrder(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.commit, b.commit), strings.Compare(a.Txn, b.Txn), cmp.Compare(a.Version, b.Version), strings.Compare(a.Key, b.Key))
}

// shown returns the change that a row stands for, or one in its place if the ledger has none.
func (l *ledger) shown(row history.Row) *entry {
	if e := l.find(row.Key, row.Version); e != nil {
		return e
	}
	return &entry{Change: &pb.Change{Key: row.Key, Version: row.Version}, commit: row.Version}
}

func (l *ledger) compareRows(a, b history.Row) int { return inHistoryOrder(l.shown(a), l.shown(b)) }

// above returns the entries that took effect after a moment.
func above(entries []*entry, v uint64) []*entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].commit > v }):]
}

// upTo returns a key's changes at or below asOf.
func (l *ledger) upTo(key string, asOf uint64) []*entry {
	entries := l.byKey[key]
	return entries[:len(entries)-len(above(entries, asOf))]
}

// at returns a key's newest change at or below asOf, or nil.
func (l *ledger) at(key string, asOf uint64) *entry {
	if entries := l.upTo(key, asOf); len(entries) > 0 {
		return entries[len(entries)-1]
	}
	return nil
}

// find returns one version of a key, or nil.
func (l *ledger) find(key string, v uint64) *entry {
	if e := l.at(key, v); e != nil && e.Version == v {
		return e
	}
	return nil
}

// value returns what a version of a key holds. It is empty if the key is absent.
func (l *ledger) value(key string, v uint64) []byte {
	if e := l.find(key, v); e != nil {
		return e.Value
	}
	return nil
}

// record returns what a read of key should show at asOf.
func (l *ledger) record(key string, asOf uint64) history.Row {
	if e := l.at(key, asOf); e != nil {
		return history.RecordRow(key, e.Version, e.Actor, e.Value)
	}
	return history.Row{Key: key}
}

// filter is an audit's query, or a rollback's selector.
type filter struct {
	actors, keys          []string
	prefix, run, rollback string
	from, to              uint64
}

// matching yields the changes that f matches, in order, from the first above a version.
func (l *ledger) matching(f filter, after uint64) func(yield func(*entry) bool) {
	after = max(after, max(f.from, 1)-1)
	union := func(index map[string][]*entry, names []string) (entries []*entry) {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			entries = append(entries, above(index[name], after)...)
		}
		slices.SortFunc(entries, inHistoryOrder)
		return entries
	}
	candidates := l.entries
	switch {
	case len(f.keys) > 0:
		candidates = union(l.byKey, f.keys)
	case f.rollback != "":
		candidates = l.naming[f.rollback]
	case f.run != "":
		candidates = l.byRun[f.run]
	case len(f.actors) > 0:
		candidates = union(l.byActor, f.actors)
	}
	return func(yield func(*entry) bool) {
		for _, e := range above(candidates, after) {
			if f.to != 0 && e.commit >= f.to {
				return
			}
			matches := (len(f.actors) == 0 || slices.Contains(f.actors, e.Actor)) && strings.HasPrefix(e.Key, f.prefix) &&
				(f.run == "" || e.Run == f.run) && (f.rollback == "" || e.Rollback == f.rollback)
			if matches && !yield(e) {
				return
			}
		}
	}
}

// ack is the first acknowledgement of a write.
type ack struct {
	history.Attempt
	write  *history.Write
	commit uint64
	// highest is the index of the ack with the highest commit time, up to and including this one.
	highest int
}

func firstAck(w *history.Write) (history.Attempt, bool) {
	for _, a := range w.Attempts {
		if a.Err == nil {
			return a, true
		}
	}
	return history.Attempt{}, false
}

func acksOf(h *history.History) (acks []ack) {
	for _, w := range h.Writes {
		if a, ok := firstAck(w); ok {
			acks = append(acks, ack{Attempt: a, write: w, commit: history.CommitTime(a.Txn, a.Version)})
		}
	}
	slices.SortFunc(acks, func(a, b ack) int { return cmp.Compare(a.End.Seq, b.End.Seq) })
	markHighest(acks)
	return acks
}

func markHighest(acks []ack) {
	highest := 0
	for i := range acks {
		if acks[i].commit > acks[highest].commit {
			highest = i
		}
		acks[i].highest = highest
	}
}

// highestBefore returns the highest write acknowledged before a moment. Its version is zero if there is none.
func highestBefore(acks []ack, m history.Moment) ack {
	if n := sort.Search(len(acks), func(i int) bool { return acks[i].End.Seq >= m.Seq }); n > 0 {
		return acks[acks[n-1].highest]
	}
	return ack{}
}
