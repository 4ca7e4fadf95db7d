package salvage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Kept returns those changes of a transaction that the cluster has.
type Kept func(txn string) ([]*recantpb.Ref, error)

// step is a change in its key's line.
type step struct {
	version, prev uint64
	txn, run      string
}

// line is one key's changes, oldest first.
type line struct {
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
	lines   map[string]*line
	txns    map[string]transaction
	builtOn sources
}

func newSurvey(changes Changes) (*survey, error) {
	s := &survey{map[string]*line{}, map[string]transaction{}, sources{}}
	for c, err := range changes {
		if err != nil {
			return nil, err
		}
		t := s.txns[c.Txn]
		if c.Txn != "" { // any copy of a change may be the only one with a size
			t.size = min(cmp.Or(t.size, c.Members), c.Members)
			s.txns[c.Txn] = t
		}
		if _, seen := s.builtOn[ref{c.Key, c.Version}]; seen { // on another replica
			continue
		}
		s.builtOn.add(c.Change)
		r := cmp.Or(s.lines[c.Key], &line{})
		s.lines[c.Key], r.steps, r.whole = r, append(r.steps, step{c.Version, c.Prev, c.Txn, c.Run}), r.whole+1
		if c.Txn != "" {
			s.txns[c.Txn] = transaction{t.size, append(t.members, ref{c.Key, c.Version})}
		}
	}
	for key, r := range s.lines {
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

// holdBackParts ends each line before any transaction of which a change is neither here nor in the cluster.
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
			for _, other := range others {
				if keys[other.Key] && s.lines[other.Key].steps[0].txn == txn { // the cluster has made it again from its lock
					s.lines[other.Key].steps[0].prev = other.Version
				}
				keys[other.Key] = true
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
		for r := s.lines[queue[0].key]; r.whole > 0 && r.steps[r.whole-1].version >= queue[0].version; {
			r.whole, r.lacks = r.whole-1, txn
			queue = append(queue, s.txns[r.steps[r.whole].txn].members...)
			delete(s.txns, r.steps[r.whole].txn)
		}
	}
}

// comesBack reports whether a salvaged change is not held back.
func (s *survey) comesBack(c ref) bool {
	r := s.lines[c.key]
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

// mixedRuns returns the units whose changes are not all of one run.
func (s *survey) mixedRuns(sets sets) map[unit]bool {
	mixed, runs := map[unit]bool{}, map[unit]string{}
	for key, r := range s.lines {
		u := sets.unitOf(key)
		for _, c := range r.steps[:r.whole] {
			if run, seen := runs[u]; seen && run != c.run {
				mixed[u] = true
			}
			runs[u] = c.run
		}
	}
	return mixed
}
