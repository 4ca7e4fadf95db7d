package trace

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

func (w *world) keysOf(id change.TxnID) (keys []string) {
	for _, e := range w.byRef {
		if e.Txn == id {
			keys = append(keys, e.Key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (w *world) Written(_ context.Context, ids []change.TxnID) (map[change.TxnID][]string, error) {
	written := map[change.TxnID][]string{}
	for _, id := range ids {
		written[id] = w.keysOf(id)
	}
	return written, w.fault()
}

func (w *world) isBygone(read change.Ref, commit hlc.Timestamp) bool {
	return slices.ContainsFunc(w.versions[read.Key], func(v hlc.Timestamp) bool {
		return read.Version < v && v < commit && w.byRef[change.Ref{Key: read.Key, Version: v}].is(Revert, Undo, Resolve)
	})
}

func (w *world) Bygone(_ context.Context, reads []*pb.RepairRead) ([]*pb.RepairRead, error) {
	return slices.DeleteFunc(slices.Clone(reads), func(r *pb.RepairRead) bool {
		return !w.isBygone(change.Ref{Key: r.GetKey(), Version: hlc.Timestamp(r.GetVersion())}, hlc.Timestamp(r.GetCommit()))
	}), w.fault()
}

// settles reports whether a change is a resolve that read no bad value but those which its call put right.
func (m *model) settles(e *entry) bool {
	return e.is(Resolve) && !slices.ContainsFunc(m.readBy(e), func(read change.Ref) bool {
		switch {
		case !m.tainted(read):
			return false
		case e.Members < 2:
			return read.Key != e.Key
		}
		return !slices.Contains(m.keysOf(e.Txn), read.Key) || m.isBygone(read, e.Commit())
	})
}

// newRepairingModel has repairs of up to three keys, whose reads and scans are often of just those.
func newRepairingModel(seed uint64, events int) *model {
	rng := rand.New(rand.NewPCG(seed, 0))
	m := &model{world: newWorld(1+rng.IntN(5), 1+rng.IntN(40), seed), byKey: map[string][]*entry{}, taint: map[change.Ref]bool{}, end: 10}
	someKey := func() string { return modelKeys[rng.IntN(7)] }
	for m.end < hlc.Timestamp(10+min(events, 120)) {
		commit, keys := m.end+1, []string{someKey()}
		lately := func() hlc.Timestamp { return commit - 1 - hlc.Timestamp(rng.IntN(2)*rng.IntN(int(commit-1))) }
		like := entry{kind: []Kind{Target, Edit, Revert, Resolve | Drawing, Resolve | Drawing}[rng.IntN(5)]}
		if like.kind.isRepair() {
			keys = slices.Compact(slices.Sorted(slices.Values([]string{keys[0], someKey(), someKey()}[rng.IntN(3):])))
		}
		if other := someKey(); like.kind.reads() && rng.IntN(2) == 0 {
			like.Reads = []change.Ref{{Key: other, Version: m.shownAt(other, lately())}}
		}
		if like.kind.reads() && rng.IntN(2) == 0 {
			like.Scans = []change.Scan{{Prefix: keys[0][:rng.IntN(len(keys[0])+1)], AsOf: lately()}}
		}
		for _, key := range keys {
			if len(keys) > 1 {
				like.Txn.Commit, like.Members, like.Reads = commit, len(keys), append(like.Reads, change.Ref{Key: key, Version: m.versionAt(key, commit)})
			}
		}
		for _, key := range keys {
			e := new(like)
			m.end++
			e.Key, e.Version, e.Prev, e.Restores = key, m.end, m.versionAt(key, commit), m.shownAt(key, lately())
			if e.kind.isRepair() {
				e.Op = change.Resolve
			}
			m.add(e)
			m.byKey[key] = append(m.byKey[key], e)
		}
	}
	return m
}

func TestARepairIsTaintedByWhatItsCallDidNotPutRight(t *testing.T) {
	beside(t)
	t.Run("windows", func(t *testing.T) { traceEach(t, 60, 0, newRepairingModel) })
	t.Run("searches", func(t *testing.T) { traceEach(t, 60, plenty, newRepairingModel) })
}
