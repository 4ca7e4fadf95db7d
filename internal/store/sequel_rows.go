package store

// A replica that heals gets its old rows last, and only from a peer that has come as far as its copy. A peer that has not
// needs some of those very rows to catch up. So that the two never wait for each other, they are derived from the segments.

import (
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Continues reports whether the segments of a healing replica show that its history passes through a place.
func (g *Group) Continues(from Place) bool {
	l, end := g.lack.Load(), g.appliedPlace()
	return l != nil && g.deriveOldRows(l, from, end, func(_, _ string) {}) == nil
}

// deriveOldRows gives the old rows for the changes after a place, some of them several times. It returns ErrMissing
// unless the hash chain leads from there to this replica's own.
func (g *Group) deriveOldRows(l *lack, from, end Place, give func(key, value string)) error {
	chain, own := hashChain{sum: from.Chain}, end.Chain
	err := g.walk(Range{from.Stamp, end.Stamp}, func(s *step, block hlc.Timestamp) (more bool, err error) {
		if s.version == block && block > l.copied.Stamp {
			own, err = g.chainBefore(block)
			return false, err
		} else if s.version == block {
			give(chainPrefix+versionText(block), string(chain.sum[:]))
		}
		chain.extend(s.version, &s.records)
		for field, name := range indexedNames(s.records[metaColumn]) {
			if name != "" {
				give(string(Term{Field(field), name}.appendPrefix(nil))+versionText(block), plainPosting)
			}
		}
		return true, nil
	})
	if err == nil && chain.sum != own {
		return ErrMissing
	}
	return err
}

// lackedRows returns, in order, the rows that a sequel needs and a checkpoint lacks.
func (g *Group) lackedRows(s *sequel, state *groupState) (rows []Row, _ error) {
	if state.lack == nil || state.lack.copied.Stamp < s.block {
		return nil, g.checkShares(s.end)
	}
	derived := map[string]string{}
	err := g.deriveOldRows(state.lack, s.end, Place{state.position.Stamp, state.chain}, func(key, value string) { derived[key] = value })
	for _, key := range slices.Sorted(maps.Keys(derived)) {
		rows = append(rows, Row{key, []byte(derived[key])})
	}
	return rows, err
}
