package salvage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Kept returns the keys of those changes of a transaction that the cluster has.
type Kept func(txn string) ([]string, error)

// step is a change in its key's run.
type step struct {
	version, prev uint64
	txn           string
}

// run is one key's changes, oldest first.
type run struct {
	steps []step
	// whole counts those that can come back. The next is part of the transaction lacks, or is tied to one that is.
	whole int
	lacks string
}

type transaction struct {
	size    uint32
	members []ref
}

// survey is what some changes are, apart from their values.
type survey struct {
	runs    map[string]*run
	txns    map[string]transaction
	builtOn sources
}

func newSurvey(changes Changes) (*survey, error) {
	s := &survey{map[string]*run{}, map[string]transaction{}, sources{}}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		if _, seen := s.builtOn[ref{c.Key, c.Version}]; seen { // on another replica
			continue
		}
		s.builtOn.add(c.Change)
		r := cmp.Or(s.runs[c.Key], &run{})
		s.runs[c.Key], r.steps, r.whole = r, append(r.steps, step{c.Version, c.Prev, c.Txn}), r.whole+1
		if t := s.txns[c.Txn]; c.Txn != "" {
			s.txns[c.Txn] = transaction{max(t.size, c.Members), append(t.members, ref{c.Key, c.Version})}
		}
	}
	for key, r := range s.runs {
		slices.SortFunc(r.steps, func(a, b step) int { return cmp.Compare(a.version, b.version) })
		for i, next := range r.steps[1:] {
			// Two leaders may each have made a transaction's change from its lock.
			if last := r.steps[i]; next.prev < last.version && (next.txn == "" || next.txn != last.txn) {
				return nil, recantpb.Invalidf("the versions %s and %s of %.100q come of different histories; leave out the file that has one of them",
					hlc.Timestamp(last.version), hlc.Timestamp(next.version), key)
			}
		}
	}
	return s, nil
}

// holdBackParts ends each run before any transaction of which a change is neither here nor in the cluster.
func (s *survey) holdBackParts(kept Kept) error {
	for _, txn := range slices.Sorted(maps.Keys(s.txns)) {
		t, keys := s.txns[txn], map[string]bool{}
		for _, member := range t.members {
			keys[member.key] = true
		}
		if len(keys) < int(t.size) && kept != nil {
			others, err := kept(txn)
			if err != nil {
				return err
			}
			for _, key := range others {
				keys[key] = true
			}
		}
		if len(keys) < int(t.size) {
			s.holdBack(txn)
		}
	}
	return nil
}

// holdBack leaves out a transaction, the later changes to its keys, whose values include its own, and so their transactions too.
func (s *survey) holdBack(txn string) {
	for queue := slices.Clone(s.txns[txn].members); len(queue) > 0; queue = queue[1:] {
		for r := s.runs[queue[0].key]; r.whole > 0 && r.steps[r.whole-1].version >= queue[0].version; {
			r.whole, r.lacks = r.whole-1, txn
			queue = append(queue, s.txns[r.steps[r.whole].txn].members...)
			delete(s.txns, r.steps[r.whole].txn)
		}
	}
}

// comesBack reports whether a salvaged change is not held back.
func (s *survey) comesBack(c ref) bool {
	r := s.runs[c.key]
	return r.whole > 0 && c.version <= r.steps[r.whole-1].version
}

func (s *survey) sets() sets {
	joined := newSets()
	for _, txn := range slices.Sorted(maps.Keys(s.txns)) {
		for _, member := range s.txns[txn].members {
			joined.add(member.key, txn)
		}
	}
	return joined
}
