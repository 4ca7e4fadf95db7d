package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

// byKey holds items grouped by key. Key k's are items[starts[k]:starts[k+1]].
type byKey[T any] struct {
	items  []T
	starts []int
}

func (t *byKey[T]) of(k Key) []T { return t.items[t.starts[k]:t.starts[k+1]] }

// groupByKey empties the blocks into a table, with each key's items in order.
func groupByKey[T any](from *blocks[T], keys int, keyOf func(*T) Key, compare func(a, b T) int) byKey[T] {
	t := byKey[T]{starts: make([]int, keys+1)}
	for _, block := range *from {
		for i := range block {
			t.starts[keyOf(&block[i])+1]++
		}
	}
	for k := range keys {
		t.starts[k+1] += t.starts[k]
	}
	t.items = make([]T, t.starts[keys])
	next := slices.Clone(t.starts)
	for _, block := range *from {
		for i := range block {
			k := keyOf(&block[i])
			t.items[next[k]] = block[i]
			next[k]++
		}
	}
	*from = nil
	inRanges(keys, func(from, to int) {
		for k := from; k < to; k++ {
			slices.SortFunc(t.of(Key(k)), compare)
		}
	})
	return t
}

// history is every change that must exist. A change's place in changes.items identifies it.
type history struct {
	*objections
	data      policy.Data
	origins   []policy.Latest
	keys      int
	changes   byKey[Change] // by version
	uses      byKey[use]    // by source
	rollbacks []*Rollback
	// twoFields has, by place, the hash of a value's policy.TwoFields. It is nil if no read asked for those.
	twoFields []Hash
}

// none is the place of a version that does not exist.
const none = -1

func newHistory(l *Log) *history {
	h := &history{
		objections: &l.objections,
		data:       l.data,
		origins:    l.origins,
		keys:       l.keys,
		rollbacks:  l.rollbacks,
		changes: groupByKey(&l.changes, l.keys, func(c *Change) Key { return c.Key },
			func(a, b Change) int { return cmp.Compare(a.Version, b.Version) }),
		uses: groupByKey(&l.uses, l.keys, func(u *use) Key { return u.sourceKey },
			func(a, b use) int { return cmp.Compare(a.source, b.source) }),
	}
	if l.twoFields {
		h.twoFields = make([]Hash, len(h.changes.items))
	}
	return h
}

func (h *history) at(place int) *Change { return &h.changes.items[place] }

func (c *Change) ref() Ref { return Ref{c.Key, c.Version} }

// newest returns the place of k's last change at or below asOf.
func (h *history) newest(k Key, asOf Version) int {
	chain := h.changes.of(k)
	n := sort.Search(len(chain), func(i int) bool { return chain[i].Version > asOf })
	if n == 0 {
		return none
	}
	return h.changes.starts[k] + n - 1
}

func (h *history) find(k Key, v Version) int {
	if place := h.newest(k, v); place != none && h.at(place).Version == v {
		return place
	}
	return none
}

// next returns the place of the following change of the same key.
func (h *history) next(place int) int {
	if place+1 == h.changes.starts[h.at(place).Key+1] {
		return none
	}
	return place + 1
}

// usesOf returns what was built on source, leaving out its key's next change.
func (h *history) usesOf(source Ref) []use {
	uses := h.uses.of(source.Key)
	from := sort.Search(len(uses), func(i int) bool { return uses[i].source >= source.Version })
	to := from
	for to < len(uses) && uses[to].source == source.Version {
		to++
	}
	return uses[from:to]
}

// checkChains requires each change to replace the one before it, and works out every value.
func (h *history) checkChains() {
	inRanges(h.keys, func(from, to int) {
		var versions []policy.Record
		var arena, doc []byte
		for k := Key(from); k < Key(to); k++ {
			versions, arena = versions[:0], arena[:0]
			first, before := h.changes.starts[k], Version(0)
			for i := range h.changes.of(k) {
				c := h.at(first + i)
				if i == 0 && !h.origin(k).Empty() {
					before = c.Prev // checked when it was folded
				}
				h.checkLink(c, before)
				before = c.Version

				base := c.Prev
				if c.Op == Revert {
					base = c.Restores
				}
				var record policy.Record
				if place := h.find(k, base); place != none && place < first+i {
					record = versions[place-first]
				} else {
					record, arena = h.origin(k).Record(h.data, arena, uint32(k))
				}
				if c.Op == Patch {
					record, arena = h.data.Apply(arena, record, uint32(k), c.Edit)
				}
				if c.Op == Resolve {
					record = h.merged(c, versions, record)
				}
				versions = append(versions, record)
				doc = record.AppendJSON(doc[:0])
				c.value = HashOf(doc)
				if h.twoFields != nil {
					h.twoFields[first+i] = HashOf(record.AppendTwoFields(doc[:0])).AsTwoFields()
				}
			}
		}
	})
}

func (o *objections) checkLink(c *Change, before Version) {
	switch {
	case c.Version <= c.Prev:
		o.add(EffectBeforeCause, c.ref(), "it replaced the later version %016x", c.Prev)
	case c.Prev < before:
		o.add(LostWrite, Ref{c.Key, before}, "version %016x came after it, but replaced %016x", c.Version, c.Prev)
	case c.Prev > before:
		o.add(PhantomWrite, Ref{c.Key, c.Prev}, "version %016x replaced it, but nobody wrote it", c.Version)
	}
}

func (h *history) checkUses() {
	for _, u := range h.uses.items {
		h.checkUse(Ref{u.userKey, u.user}, u.source)
	}
}

func (o *objections) checkUse(user Ref, source Version) {
	if user.Version <= source {
		o.add(EffectBeforeCause, user, "it was built on the later version %016x", source)
	}
}
