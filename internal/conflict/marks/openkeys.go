package marks

import (
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/bloom"
)

// openKeys gives the rollbacks in which a key is open with at most one look-up, however many
// rollbacks there are. The zero value is empty.
type openKeys struct {
	// filter has each key in listOf, and some that have left. It is small enough to stay in the processor's
	// cache, and spares the look-up for nearly all other keys.
	filter bloom.Filter
	added  int // to filter
	listOf map[uint64]int
	// lists are sorted, distinct, and never change. Readers share them.
	lists [][]string
	// toggled remembers what becomes of a list when it gains or loses a rollback.
	toggled map[listAndID]int
	numbers map[string]int // of lists, by their joined IDs
}

type listAndID struct {
	list int
	id   string
}

func (o *openKeys) rollbacksOf(hash uint64) []string {
	if !o.filter.MayHave(hash) {
		return nil
	}
	return o.lists[o.listOf[hash]]
}

// toggle adds a rollback to a key's list, or removes it if it is there.
func (o *openKeys) toggle(hash uint64, id string) {
	if o.listOf == nil {
		*o = openKeys{listOf: map[uint64]int{}, lists: [][]string{nil}, toggled: map[listAndID]int{}, numbers: map[string]int{"": 0}}
	}
	was := o.listOf[hash]
	if o.listOf[hash] = o.toggledList(was, id); was == 0 {
		o.addToFilter(hash)
	} else if o.listOf[hash] == 0 {
		if delete(o.listOf, hash); len(o.listOf) == 0 {
			*o = openKeys{}
		}
	}
}

func (o *openKeys) toggledList(list int, id string) int {
	number, known := o.toggled[listAndID{list, id}]
	if known {
		return number
	}
	ids := slices.Clone(o.lists[list])
	if i, found := slices.BinarySearch(ids, id); found {
		ids = slices.Delete(ids, i, i+1)
	} else {
		ids = slices.Insert(ids, i, id)
	}
	name := strings.Join(ids, " ")
	if number, known = o.numbers[name]; !known {
		number, o.lists = len(o.lists), append(o.lists, slices.Clip(ids))
	}
	o.numbers[name], o.toggled[listAndID{list, id}] = number, number
	return number
}

// addToFilter builds the filter afresh, at most half full, when it has no room.
func (o *openKeys) addToFilter(hash uint64) {
	hashes := slices.Values([]uint64{hash})
	if o.added++; o.added > o.filter.Room() {
		o.filter, o.added, hashes = bloom.New(2*len(o.listOf)), len(o.listOf), maps.Keys(o.listOf)
	}
	for hash := range hashes {
		o.filter.Add(hash)
	}
}
