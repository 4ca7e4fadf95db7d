package marks

import (
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

const planSuffix = "/plan"

// OfPlan returns what stands for a rollback's ID in the marks of its plan, which are kept apart. Reads are shown the ID alone.
func OfPlan(id string) string { return id + planSuffix }

// CutPlan reverses OfPlan, and leaves any other ID as it is.
func CutPlan(name string) (id string, isPlan bool) { return strings.CutSuffix(name, planSuffix) }

// Revert is Resolve for the keys of one chunk.
func (s *Source) Revert(keys []string, at hlc.Timestamp) {
	if at <= s.whole {
		return
	}
	hashes := make([]keyHash, len(keys))
	for i, key := range keys {
		hashes[i] = hashOf(key)
		s.resolved[hashes[i]] = max(s.resolved[hashes[i]], at)
	}
	s.marks.set(s.id, at, FiledClosed, hashes)
}

// Drop takes all of one ID's marks off. It calls pace every few microseconds, with no lock held.
func (m *Marks) Drop(id string, pace func()) {
	var some []keyHash
	seen := 0
	m.mu.Lock()
	// Others may change the map while the lock is not held, or replace it. Neither makes the loop miss a key that keeps its mark.
	for hash := range m.listOf {
		if m.closed {
			break
		}
		if _, has := m.lists.byNumber[m.listOf[hash]].find(id); has {
			some = append(some, hash)
		}
		if seen++; seen%keysAtOnce == 0 {
			m.mu.Unlock()
			m.set(id, hlc.Max, FiledClosed, some)
			some = some[:0]
			pace()
			m.mu.Lock()
		}
	}
	if filter := m.spilled[id]; filter != nil && !m.closed {
		m.filterRoom.take(-int64(8 * len(filter)))
		delete(m.spilled, id)
	}
	m.mu.Unlock()
	m.set(id, hlc.Max, FiledClosed, some)
}
