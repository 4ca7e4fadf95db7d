package evidence

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestATallyNamesOneDifferenceAndNeverGuessesAtTwo(t *testing.T) {
	const after, upTo = hlc.Timestamp(1_800_000_000e9), hlc.Timestamp(1_800_003_600e9)
	dice := rand.New(rand.NewPCG(1, 2))
	anyVersion := func() hlc.Timestamp { return after + 1 + hlc.Timestamp(dice.Uint64N(uint64(upTo-after))) }
	count := func(history map[hlc.Timestamp]string) (sum tally) {
		for version, text := range history {
			sum.count(version, []byte(version.String()+text))
		}
		return sum
	}
	for range 300 {
		one, other, fresh := anyVersion(), anyVersion(), anyVersion()
		honest := map[hlc.Timestamp]string{one: "a", other: "a"}
		for range dice.IntN(100) {
			honest[anyVersion()] = "a"
		}
		check := func(kind string, version hlc.Timestamp, forge func(map[hlc.Timestamp]string)) {
			forged := maps.Clone(honest)
			forge(forged)
			if gotKind, got := count(honest).locate(count(forged), after, upTo); gotKind != kind || got != version {
				t.Fatalf("got %s at %v, want %s at %v", gotKind, got, kind, version)
			}
		}
		check(altered, one, func(h map[hlc.Timestamp]string) { h[one] = "b" })
		check(removed, one, func(h map[hlc.Timestamp]string) { delete(h, one) })
		check(inserted, fresh, func(h map[hlc.Timestamp]string) { h[fresh] = "a" })
		check(unlocated, 0, func(h map[hlc.Timestamp]string) { h[one], h[other] = "b", "c" })
		check(unlocated, 0, func(map[hlc.Timestamp]string) {})
	}
}
