package audit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestMergedTalliesBoundEveryTrueCount(t *testing.T) {
	const capacity, parts, changesEach = 20, 7, 3000
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		distinct := []uint64{2 * capacity, 100, 100_000}[seed%3]
		names, truth, total := rand.NewZipf(random, 1.2, 1, distinct-1), map[string]uint64{}, newTally(capacity)
		for p := range parts {
			part := newTally(capacity)
			for i := range changesEach {
				name := fmt.Sprint(names.Uint64())
				if p == parts-1 && i > changesEach/4 && distinct > 2*capacity {
					name = "a late flood"
				}
				truth[name]++
				version := hlc.Timestamp(p*changesEach + i + 1)
				part.add(name, version, version)
				if len(part.counts) > 2*capacity {
					t.Fatalf("seed %d: a tally holds %d names", seed, len(part.counts))
				}
			}
			total.merge(part.largest("", math.MaxInt))
		}
		got := total.largest("", capacity)
		for _, c := range got.Counts {
			if want := truth[c.Name]; want < c.Changes || want > atMost(c) || distinct <= 2*capacity && c.MaybeMore > 0 {
				t.Errorf("seed %d: got %v, want %d", seed, c, want)
			}
			delete(truth, c.Name)
		}
		for name, n := range truth {
			if n > got.OthersAtMost || n > parts*changesEach/10 {
				t.Errorf("seed %d: %q has %d changes, and is left out among those with at most %d", seed, name, n, got.OthersAtMost)
			}
		}
	}
}

func TestARowsFieldsAreBounded(t *testing.T) {
	members := func(value int) string {
		var all []string
		for i := range 5000 {
			all = append(all, fmt.Sprintf(`"f%d":%d`, i, value))
		}
		return "{" + strings.Join(all, ",") + "}"
	}
	for _, test := range []struct {
		parent string
		shown  int
	}{{"short", maxRowFields}, {strings.Repeat("é", 10_000), 3}, {strings.Repeat("x", 500_000), 0}} {
		doc := func(value int) []byte { return fmt.Appendf(nil, `{"%s":%s}`, test.parent, members(value)) }
		if fields, omitted := changedFields(doc(1), doc(2), math.MaxInt); len(fields) != test.shown || int(omitted) != 5000-test.shown {
			t.Errorf("under a name of %d bytes: %d fields, and %d omitted", len(test.parent), len(fields), omitted)
		}
	}
}
