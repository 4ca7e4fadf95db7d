package restart

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Each doubt begins a new incarnation, which voids all that the replica said before and all that
// another copy of its disk may yet say. Those who answer sync it first, and every message carries all
// the incarnations that its sender knows. So any majority that would count an older incarnation has a
// member that reveals the newer one.

// Incarnation numbers a replica's life from one doubt to the next. The high half counts, and the low
// half is random, so two copies of one disk do not take the same number. It is zero before the first doubt.
type Incarnation uint64

func (i Incarnation) next(random uint64) Incarnation { return (i>>32+1)<<32 | Incarnation(random>>32) }

// Incarnations is a crash vector: the newest incarnation known of each node that has held a group.
// It goes with every message, so it is kept as it is sent: a node's ID and its number, in order of ID.
type Incarnations string

const incarnationBytes = 4 + 8

func (v Incarnations) at(offset int) (cluster.NodeID, Incarnation) {
	entry := []byte(v[offset : offset+incarnationBytes])
	return cluster.NodeID(binary.BigEndian.Uint32(entry)), Incarnation(binary.BigEndian.Uint64(entry[4:]))
}

// All yields each node's incarnation.
func (v Incarnations) All() iter.Seq2[cluster.NodeID, Incarnation] {
	return func(yield func(cluster.NodeID, Incarnation) bool) {
		for offset := 0; offset+incarnationBytes <= len(v); offset += incarnationBytes {
			if !yield(v.at(offset)) {
				return
			}
		}
	}
}

// Of returns a node's incarnation.
func (v Incarnations) Of(node cluster.NodeID) Incarnation {
	for id, number := range v.All() {
		if id == node {
			return number
		}
	}
	return 0
}

// With returns v with a node's incarnation replaced.
func (v Incarnations) With(node cluster.NodeID, number Incarnation) Incarnations {
	before, after := 0, 0
	for id := range v.All() {
		if id < node {
			before += incarnationBytes
		}
		if id <= node {
			after += incarnationBytes
		}
	}
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(node)), uint64(number))
	return v[:before] + Incarnations(entry) + v[after:]
}

// Merge returns the newest of both for each node, and the nodes for which that is news to v.
func (v Incarnations) Merge(other Incarnations) (merged Incarnations, renewed []cluster.NodeID) {
	if other == v {
		return v, nil
	}
	for id, number := range other.All() {
		if number > v.Of(id) {
			v, renewed = v.With(id, number), append(renewed, id)
		}
	}
	return v, renewed
}

// Hear takes the incarnations that came with any message, and reports whether its sender's own is the newest.
// If not, the message must not count.
func (m *Machine) Hear(from cluster.NodeID, theirs Incarnations) (_ Effects, current bool) {
	current = m.hear(from, theirs)
	return m.effects(), current
}

func (m *Machine) hear(from cluster.NodeID, theirs Incarnations) (current bool) {
	if theirs == m.Incarnations {
		return true
	}
	merged, renewed := m.Incarnations.Merge(theirs)
	m.Incarnations = merged
	if slices.Contains(renewed, m.config.Self) {
		m.out.Superseded = !m.Doubtful // a doubtful one may only have crashed before it saved its last number
		m.Lost = m.Lost || m.out.Superseded
		m.distrust()
	} else if len(renewed) > 0 {
		m.void(renewed)
	}
	return theirs.Of(from) == merged.Of(from)
}

// void drops what some nodes' older incarnations have said, and that has yet to be acted on.
func (m *Machine) void(nodes []cluster.NodeID) {
	m.census, m.out.Save, m.out.Void = nil, true, nodes
	if m.poll != nil {
		for _, id := range nodes {
			delete(m.poll.tally.answers, id)
		}
	}
}
