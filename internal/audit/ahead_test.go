package audit

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cursor"
)

func FuzzPageEnds(f *testing.F) {
	position := cursor.Cursor{AsOf: 1000, Version: 10, Key: "k"}
	plain := encodeCursor(position, nil, nil)
	for _, ends := range []pageEnds{{10, 500, 1000}, {1001}, {20, 15}} {
		f.Add(encodeCursor(position, ends, nil)[len(plain):])
	}
	f.Fuzz(func(t *testing.T, suffix string) {
		_, ends, err := decodeCursor(plain+suffix, nil)
		if err != nil {
			return
		}
		if !slices.IsSorted(slices.Concat(pageEnds{position.Version}, ends, pageEnds{position.AsOf})) {
			t.Errorf("the ends %v are out of order, or outside the audit", ends)
		}
		if _, again, err := decodeCursor(encodeCursor(position, ends, nil), nil); err != nil || !slices.Equal(again, ends) {
			t.Errorf("%v came back as %v, %v", ends, again, err)
		}
	})
}
