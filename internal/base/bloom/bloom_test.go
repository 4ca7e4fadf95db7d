package bloom

import (
	"math/rand/v2"
	"testing"
)

func TestAFullFilterHasAllItsHashesAndFewOthers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{0, 1, 5, 1000, 1 << 16} {
		f := New(n)
		if f.Room() < n {
			t.Fatalf("a filter for %d has room for %d", n, f.Room())
		}
		added := make([]uint64, f.Room())
		for i := range added {
			added[i] = rng.Uint64()
			f.Add(added[i])
		}
		for _, hash := range added {
			if !f.MayHave(hash) {
				t.Fatalf("a filter for %d lacks %x", n, hash)
			}
		}
		wrong := 0
		for range 10_000 {
			if f.MayHave(rng.Uint64()) {
				wrong++
			}
		}
		if wrong > 150 {
			t.Errorf("a filter for %d is wrong %d times in 10,000", n, wrong)
		}
	}
	if Filter(nil).MayHave(0) {
		t.Error("the nil filter has a hash")
	}
}
