package records

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// part is what is left of one group's share of a call.
type part struct {
	group cluster.GroupID
	// items are positions in the call, ascending.
	items []int
	// most is how much the group is asked for in this round: bytes of a read, or a number of writes.
	most int
}

func (p part) done() bool { return len(p.items) == 0 }

// split sorts a call's items by group. It leaves out those for which keyAt has no key.
func (s *Records) split(count int, keyAt func(i int) (key string, ok bool)) []part {
	const positionBits = 32
	layout, items := s.router.Layout(), make([]int, 0, count)
	for i := range count {
		if key, ok := keyAt(i); ok {
			items = append(items, int(layout.GroupOf(key))<<positionBits|i)
		}
	}
	slices.Sort(items)
	parts := make([]part, 0, min(count, 4))
	for len(items) > 0 {
		group, n := items[0]>>positionBits, 0
		for ; n < len(items) && items[n]>>positionBits == group; n++ {
			items[n] &= 1<<positionBits - 1
		}
		parts, items = append(parts, part{group: cluster.GroupID(group), items: items[:n]}), items[n:]
	}
	return parts
}

// splitAgain sorts the items of a group that has been split among its heirs.
func (s *Records) splitAgain(p part, keyAt func(i int) string) []part {
	parts := s.split(len(p.items), func(n int) (string, bool) { return keyAt(p.items[n]), true })
	for _, heir := range parts {
		for i, n := range heir.items {
			heir.items[i] = p.items[n]
		}
	}
	return parts
}

func (s *Records) splitKeys(keys []string) []part {
	return s.split(len(keys), func(i int) (string, bool) { return keys[i], true })
}

// everyGroup returns a part with no items for each group.
func (s *Records) everyGroup() (parts []part) {
	for _, g := range s.router.Layout().AllGroups() {
		parts = append(parts, part{group: g})
	}
	return parts
}
