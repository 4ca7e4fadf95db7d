package jsondoc_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func checkDiff(t *testing.T, from, to []byte, maxBytes int) {
	t.Helper()
	d := jsondoc.Diff([]byte("stale"), from, to)
	wantApplies(t, from, d, to)
	if len(d) > maxBytes {
		t.Fatalf("the delta has %d bytes, want at most %d: %.300q", len(d), maxBytes, d)
	}
}

// oneHeader is the most that an edit to a value within the size limit adds to its text.
const oneHeader = 10

func TestDiffOfFieldEditsIsSmall(t *testing.T) {
	checkDiff(t, claim(1, 1, 1, 1), claim(1, 1, 1, 1), 0)
	checkDiff(t, claim(1, 1, 1, 1), claim(1, 2, 2, 2), 11)
	checkDiff(t, claim(1, 1, 123456, 1), claim(1, 98765, 7, 55), 20)
}

func TestDiffRecoversAfterEditsOfAnySize(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		noise := func(n int) []byte {
			text := make([]byte, n)
			for i := range text {
				text[i] = byte(rng.Uint32())
			}
			return text
		}
		var from, to []byte
		budget := 0
		for range 1 + rng.IntN(5) {
			same, added := noise(100+rng.IntN(2000)), noise(rng.IntN(1<<rng.IntN(14)))
			from = slices.Concat(from, noise(rng.IntN(1<<rng.IntN(14))), same)
			to = slices.Concat(to, added, same)
			budget += len(added) + oneHeader
		}
		checkDiff(t, from, to, budget)
	}
}

func TestDiffOfAnyPairIsExact(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		from, to := []byte(randomJSON(rng, 3, "")), []byte(randomJSON(rng, 3, ""))
		checkDiff(t, from, to, len(to)+oneHeader)
	}
}

// The two sides share their middle, but farther in than a diff may search.
func TestDiffGivesUpOnLargeRewrites(t *testing.T) {
	from, to := slices.Concat(noiseOf(1, 400<<10), noiseOf(2, 100<<10), []byte("a")), slices.Concat(noiseOf(3, 400<<10), noiseOf(2, 100<<10), []byte("b"))
	d := jsondoc.Diff(nil, from, to)
	if wantApplies(t, from, d, to); len(d) < len(to) {
		t.Fatalf("the delta has %d bytes of %d, so the search went on", len(d), len(to))
	}
}

func TestDiffOfScatteredEditsToALargeValueIsSmall(t *testing.T) {
	const edits = 2000
	from := noiseOf(1, 950<<10)
	to := slices.Clone(from)
	for i := range edits {
		to[i*(len(to)/edits)]++
	}
	checkDiff(t, from, to, edits*oneHeader)
}

func noiseOf(seed byte, n int) []byte {
	text := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(text) // it never fails
	return text
}

func BenchmarkDiffOfLargeUnrelatedValues(b *testing.B) {
	from, to, buf := noiseOf(1, 950<<10), noiseOf(2, 950<<10), []byte(nil)
	for b.Loop() {
		buf = jsondoc.Diff(buf, from, to)
	}
}

func FuzzDiff(f *testing.F) {
	f.Add([]byte("a 0123456789abcdefgh b 0123456789abcdefgh c"), []byte("xx 0123456789abcdefgh y"))
	f.Fuzz(func(t *testing.T, from, to []byte) { checkDiff(t, from, to, len(to)+oneHeader) })
}

func BenchmarkDiff(b *testing.B) {
	from, buf := claim(1, 1, 1, 1), make([]byte, 0, 4096)
	for _, c := range []struct {
		name string
		to   []byte
	}{{"one", claim(1, 1, 22, 1)}, {"three", claim(1, 22, 22, 22)}, {"unrelated", claim(2, 1, 1, 1)}} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				buf = jsondoc.Diff(buf, from, c.to)
			}
			b.ReportMetric(float64(len(buf)), "delta-bytes")
		})
	}
}
