package unit

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Unit is some keys that transactions join.
type Unit struct {
	// Keys are all Size of them, unless it is too large. Then it may be divided among parts.
	Keys []Key
	Size int
	// Busiest is the one of Keys that is in the most transactions.
	Busiest Key
}

// Key is one of a unit's, with the first of its members that was added.
type Key struct {
	Name          string
	Version, Prev hlc.Timestamp
	Op            change.Op
	// Members is how many it has.
	Members int32
	root    int32
}

// Busier reports whether k is in more transactions than another key, or in as many and has the lower name.
func (k Key) Busier(than Key) bool {
	return k.Members > than.Members || k.Members == than.Members && k.Name < than.Name
}

// TooLarge reports whether the unit has more keys than one undo may.
func (u Unit) TooLarge() bool { return u.Size > recantpb.MaxUnitKeys }

// Parts has all the units, oldest first, so that keys which were written together are read together.
// The same list and room give the same parts in any process.
type Parts struct {
	// Len counts the parts, Units the units, and LargeKeys the keys of those that are too large.
	Len, Units, LargeKeys int

	graph *Graph
	list  List
	// starts has, for each root, how many keys the older units have.
	starts   []uint32
	partKeys int
	// spans has the first and last part that each page has keys of.
	spans [][2]int
}

const (
	// keyBytes is what a key of a part takes, beside its name.
	keyBytes = 112
	// With more than mostParts, reading the list for each could take longer than the undo.
	mostParts = 128
)

// Sort makes the units, in parts that take about room bytes each. Call it once, after the last Add.
func (g *Graph) Sort(list List, room int) (*Parts, error) {
	g.incomplete = nil
	if err := g.join(list, room); err != nil {
		return nil, err
	}
	var roots []int32
	for t := range int32(len(g.txns)) {
		if g.txns[t].parent == t {
			roots = append(roots, t)
		}
	}
	slices.SortFunc(roots, g.compare)
	p, keys := &Parts{Units: len(roots), graph: g, list: list, starts: make([]uint32, len(g.txns))}, 0
	for _, root := range roots {
		u := Unit{Size: int(g.txns[root].keys)}
		if p.starts[root], keys = uint32(keys), keys+u.Size; u.TooLarge() {
			p.LargeKeys += u.Size
		}
	}
	p.partKeys = max(room/(keyBytes+g.longestKey), keys/mostParts) + 1
	p.Len = (keys + p.partKeys - 1) / p.partKeys
	for page := range list.Pages() {
		first, last := p.Len, 0
		if err := list.Read(page, func(m *Member) { part := p.partOf(m); first, last = min(first, part), max(last, part) }); err != nil {
			return nil, err
		}
		p.spans = append(p.spans, [2]int{first, last})
	}
	return p, nil
}

func (p *Parts) partOf(m *Member) int {
	root := p.graph.root(m.Number)
	place := int(p.starts[root])
	if u := (Unit{Size: int(p.graph.txns[root].keys)}); u.TooLarge() {
		place += int(xxhash.Sum64(m.Key) >> 16 % uint64(u.Size))
	}
	return place / p.partKeys
}

// Read returns the units of one part.
func (p *Parts) Read(part int) (units []Unit, _ error) {
	keys, err := p.keysOf(part)
	slices.SortStableFunc(keys, func(a, b Key) int { return cmp.Compare(p.starts[a.root], p.starts[b.root]) })
	for len(keys) > 0 {
		u, n := Unit{Size: int(p.graph.txns[keys[0].root].keys)}, 0
		for ; n < len(keys) && keys[n].root == keys[0].root; n++ {
			if keys[n].Busier(u.Busiest) {
				u.Busiest = keys[n]
			}
		}
		u.Keys, keys = keys[:n], keys[n:]
		units = append(units, u)
	}
	return units, err
}

func (p *Parts) keysOf(part int) (keys []Key, _ error) {
	numbers := map[string]int{}
	for page, span := range p.spans {
		if part < span[0] || span[1] < part {
			continue
		}
		err := p.list.Read(page, func(m *Member) {
			if p.partOf(m) != part {
				return
			}
			if k, known := numbers[string(m.Key)]; known {
				keys[k].Members++
				return
			}
			name := string(m.Key)
			numbers[name], keys = len(keys), append(keys, Key{name, m.Version, m.Prev, m.Op, 1, p.graph.root(m.Number)})
		})
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}
