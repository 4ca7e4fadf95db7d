package term

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// RosterRows begins the rows of all rosters, in store.Rollbacks. They can be dropped at the cost of some reading.
const RosterRows = "roster/"

// Roster is one row that names those of a group's things that a new leader has to look at, so that it need
// not look at all that there have ever been. Until it has been pruned once, it is not whole: it has only
// the things that were added since there were rosters, or since the group was made from another.
type Roster string

// Reader is a store.Group or a store.Writer.
type Reader interface {
	Row(t store.Table, key string) ([]byte, error)
}

// Read returns the names, in order.
func (r Roster) Read(rows Reader) (names []string, whole bool, err error) {
	value, err := rows.Row(store.Rollbacks, RosterRows+string(r))
	if value == nil {
		return nil, false, err
	}
	return decodeRoster(value)
}

func decodeRoster(value []byte) (names []string, whole bool, err error) {
	row := codec.NewReader(value)
	for whole = row.Byte() == 1; row.More(); {
		names = append(names, string(row.Bytes()))
	}
	if row.Failed() || !slices.IsSorted(names) {
		return nil, false, codec.Damaged("a roster is malformed")
	}
	return names, whole, nil
}

func encodeRoster(names []string, whole bool) []byte {
	value := []byte{0}
	if whole {
		value[0] = 1
	}
	for _, name := range names {
		value = codec.AppendBytes(value, name)
	}
	return value
}

// Add adds a name, unless it is there.
func (r Roster) Add(w *store.Writer, name string) error {
	names, whole, err := r.Read(w)
	if i, found := slices.BinarySearch(names, name); err == nil && !found {
		w.SetRow(store.Rollbacks, RosterRows+string(r), encodeRoster(slices.Insert(names, i, name), whole))
	}
	return err
}

// Prune drops the names that are done with. If the roster is not whole, it first adds all, which must have those that it lacks.
func (r Roster) Prune(w *store.Writer, all []string, done func(name string) (bool, error)) error {
	names, whole, err := r.Read(w)
	if err != nil {
		return err
	}
	if !whole {
		names = slices.Compact(slices.Sorted(slices.Values(append(names, all...))))
	}
	var kept []string
	for _, name := range names {
		if isDone, err := done(name); err != nil {
			return err
		} else if !isDone {
			kept = append(kept, name)
		}
	}
	w.SetRow(store.Rollbacks, RosterRows+string(r), encodeRoster(kept, true))
	return nil
}
