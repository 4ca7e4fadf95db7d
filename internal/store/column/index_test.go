package column

import (
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestAPackedIndexFindsEveryVersionsBlock(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for count := 1; count < 4*markEvery; count++ {
		var index []blockRef
		var last blockRef
		for range count {
			last = blockRef{last.first + 1 + hlc.Timestamp(r.Uint64N(1<<r.IntN(40))), last.offset + 1 + r.Int64N(5000)}
			index = append(index, last)
		}
		packed, err := parseIndex(appendIndex(nil, index), last.offset+1)
		check(t, err)
		for i, want := range index {
			var wantNext blockRef
			from, upTo := want.first, hlc.Max
			if i == 0 {
				from = 0
			}
			if i+1 < count {
				wantNext, upTo = index[i+1], index[i+1].first-1
			}
			for _, version := range []hlc.Timestamp{from, upTo} {
				if block, next, more := packed.find(version); block != want || next != wantNext || more != (i+1 < count) {
					t.Fatalf("of %d blocks, %d is in %v before %v, not in %v before %v", count, version, block, next, want, wantNext)
				}
			}
		}
	}
}
