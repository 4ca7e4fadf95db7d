package extsort

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func sorted(fs vfs.FS, limit int, items []Item) (got []Item, _ error) {
	s := Sorter{Limit: limit, Step: func() error { return nil }, Create: func() (File, error) { return fs.Create("runs", vfs.WriteCategoryUnspecified) }}
	defer s.Close()
	for _, item := range items {
		if err := s.Add(item); err != nil {
			return nil, err
		}
	}
	err := s.Each(func(items []Item) error { got = append(got, items...); return nil })
	return got, err
}

func someItems(count int) (items []Item) {
	r := rand.New(rand.NewPCG(1, uint64(count)))
	for range count {
		items = append(items, Item{r.Uint64N(100), r.Uint64N(10) << 60, r.Uint64N(10)})
	}
	return items
}

func TestItemsComeInOrderWithAnyLimit(t *testing.T) {
	for _, count := range []int{0, 1, 7, pieceItems, 3*pieceItems + 1} {
		items := someItems(count)
		want := slices.SortedFunc(slices.Values(items), compare)
		for _, limit := range []int{1 + count/100, pieceItems, 2*pieceItems + 1, 100_000} {
			if got, err := sorted(vfs.NewMem(), limit, items); err != nil || !slices.Equal(got, want) {
				t.Errorf("%d items with a limit of %d gave %d, which are not the same in order, and the error %v", count, limit, len(got), err)
			}
		}
	}
}

func TestAFailureOfTheFileIsReported(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileReadAt} {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind {
				return errorfs.ErrInjected
			}
			return nil
		}))
		if _, err := sorted(fs, 10, someItems(100)); !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("a failure of operation %v gave %v", kind, err)
		}
		if _, err := sorted(fs, 101, someItems(100)); err != nil {
			t.Errorf("items that fit in memory gave %v", err)
		}
	}
}
