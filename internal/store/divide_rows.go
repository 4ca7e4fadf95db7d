package store

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// Dividers returns the divider of every table, given one for each state that is DividedByOwner. It panics if one is lacking.
func Dividers(owners map[*State]NewRowDivider) NewRowDivider {
	all := map[*State]NewRowDivider{}
	for _, s := range states {
		if (s.Split == DividedByOwner) != (owners[s] != nil) {
			panic(fmt.Sprintf("store: the state %q must be given a divider just if it is DividedByOwner", s.Name))
		}
		switch s.Split {
		case ToEveryChild:
			all[s] = DivideByKey(func(Row) (string, bool) { return "", false })
		case Divided:
			all[s] = s.divide
		case DividedByOwner:
			all[s] = owners[s]
		}
	}
	return func(heirs int, heirOf func(string) int, give func(int, Table, Row)) RowDivider {
		dividers := make(map[*State]RowDivider, len(all))
		for s, start := range all {
			dividers[s] = start(heirs, heirOf, give)
		}
		return func(t Table, row Row) error {
			if divide := dividers[StateOf(t, row.Key)]; divide != nil {
				return divide(t, row)
			}
			return fmt.Errorf("this build cannot divide the row %.100q of table %d", row.Key, t)
		}
	}
}

// DivideByKey gives each row to the heir that has the record which it is about, and to every heir if it is about none.
func DivideByKey(keyOf func(Row) (key string, ok bool)) NewRowDivider {
	return func(heirs int, heirOf func(string) int, give func(int, Table, Row)) RowDivider {
		return func(t Table, row Row) error {
			if key, ok := keyOf(row); ok {
				give(heirOf(key), t, row)
				return nil
			}
			for heir := range heirs {
				give(heir, t, row)
			}
			return nil
		}
	}
}

func keyOfIndexRow(row Row) (string, bool) { return fieldindex.KeyOf(row.Key), true }

func divideLocks(_ int, heirOf func(string) int, give func(int, Table, Row)) RowDivider {
	return func(t Table, row Row) error {
		return locks.Divide(row.Key, row.Value, heirOf, func(heir int, part []byte) { give(heir, t, Row{row.Key, part}) })
	}
}

// divideArchive gives every heir all the bundles. Only the first counts their size, as the groups' sizes are added up.
func divideArchive(heirs int, _ func(string) int, give func(int, Table, Row)) RowDivider {
	return func(t Table, row Row) error {
		for heir := range heirs {
			if heir == 1 && row.Key == marksRow {
				marks, err := readMarks(func(Table, string) ([]byte, error) { return row.Value, nil })
				if err != nil {
					return err
				}
				marks.Bytes = 0
				row.Value = marks.encode()
			}
			give(heir, t, row)
		}
		return nil
	}
}
