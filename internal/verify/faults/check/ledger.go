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
	// write is the request that made it. A revert or a resolve has none.
	write *history.Write
	// read has its Reads, and the versions that its scans read.
	read []*pb.Ref
	// heirs are the changes that are tainted if this one is.
	heirs []*entry
}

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
		l.entries = append(l.entries, &entry{Change: change, row: history.ChangeRow(change)})
	}
	slices.SortFunc(l.entries, inHistoryOrder)
	for _, e := range l.entries {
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
		e.read = slices.Concat(e.Reads, l.scannedBy(e))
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

// scannedBy returns, for each key in each of a change's scans, the version that was current at the scan's time.
func (l *ledger) scannedBy(e *entry) (read []*pb.Ref) {
	for _, scan := range e.Scans {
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

func inHistoryOrder(a, b *entry) int { return compareRows(a.row, b.row) }

func compareRows(a, b history.Row) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Key, b.Key))
}

// above returns the entries after a version.
func above(entries []*entry, v uint64) []*entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].Version > v }):]
}

// at returns a key's newest change at or below asOf, or nil.
func (l *ledger) at(key string, asOf uint64) *entry {
	entries := l.byKey[key]
	if n := len(entries) - len(above(entries, asOf)); n > 0 {
		return entries[n-1]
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
			if f.to != 0 && e.Version >= f.to {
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
	write *history.Write
	// highest is the index of the ack with the highest version, up to and including this one.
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
			acks = append(acks, ack{Attempt: a, write: w})
		}
	}
	slices.SortFunc(acks, func(a, b ack) int { return cmp.Compare(a.End.Seq, b.End.Seq) })
	markHighest(acks)
	return acks
}

func markHighest(acks []ack) {
	highest := 0
	for i := range acks {
		if acks[i].Version > acks[highest].Version {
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
