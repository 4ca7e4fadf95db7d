package delta_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/store/delta"
)

func letters(rng *rand.Rand, n int) []byte {
	text := make([]byte, n)
	for i := range text {
		text[i] = 'a' + byte(rng.IntN(26))
	}
	return text
}

// randomEdit returns a delta from base, and its result as worked out with plain appends.
func randomEdit(rng *rand.Rand, base []byte) (delta.Delta, []byte) {
	var b delta.Builder
	var want []byte
	for range rng.IntN(10) {
		n := rng.IntN(1 << rng.IntN(9))
		switch span := min(n, len(base)); rng.IntN(3) {
		case 0:
			b.Keep(span)
			want, base = append(want, base[:span]...), base[span:]
		case 1:
			b.Drop(span)
			base = base[span:]
		default:
			text := letters(rng, n)
			b.Insert(text)
			want = append(want, text...)
		}
	}
	return b.Delta(), append(want, base...)
}

func overwrite(at int, text string) delta.Delta {
	var b delta.Builder
	b.Keep(at)
	b.Drop(len(text))
	b.Insert([]byte(text))
	return b.Delta()
}

func wantApplies(t *testing.T, base []byte, d delta.Delta, want []byte) {
	t.Helper()
	got, err := delta.Apply([]byte("head"), base, d)
	if err != nil || string(got) != "head"+string(want) {
		t.Fatalf("Apply(head, %q, %x) = %q, %v; want head%s", base, d, got, err, want)
	}
}

func outlineOf(t testing.TB, d delta.Delta) delta.Outline {
	t.Helper()
	outline, err := d.Outline(nil)
	if err != nil {
		t.Fatal(err)
	}
	return outline
}

func compose(t *testing.T, first, second delta.Delta, result []byte) delta.Delta {
	t.Helper()
	outline := delta.Compose(nil, outlineOf(t, first), outlineOf(t, second))
	both := outline.Fill([]byte("head"), result)
	if !bytes.HasPrefix(both, []byte("head")) || len(both) != len("head")+outline.Size() {
		t.Fatalf("Fill = %x, with a Size of %d", both, outline.Size())
	}
	return both[len("head"):]
}

// wantSplices edits in place to an offset, and to the one that moves least.
func wantSplices(t *testing.T, base []byte, d delta.Delta, want []byte, offset int) {
	t.Helper()
	outline, from := outlineOf(t, d), 300+len(want)
	if d.Growth() != len(want)-len(base) {
		t.Fatalf("Growth = %d from %d bytes to %d", d.Growth(), len(base), len(want))
	}
	for _, to := range []int{len(want) + offset, from + outline.Shift(len(base))} {
		buf := make([]byte, 2*(from+offset+len(base)))
		copy(buf[from:], base)
		if outline.Splice(d, buf, from, len(base), to); !bytes.Equal(buf[to:][:len(want)], want) {
			t.Fatalf("Splice(%q, %x) from %d to %d = %q; want %q", base, d, from, to, buf[to:][:len(want)], want)
		}
	}
}

func TestShiftLeavesTheLongestRunInPlace(t *testing.T) {
	outline := delta.Outline{{Keep: 10, Insert: 3}, {Keep: 100, Drop: 7}}
	for size, want := range map[int]int{150: -3, 1000: 4} {
		if got := outline.Shift(size); got != want {
			t.Errorf("Shift(%d) = %d, want %d", size, got, want)
		}
	}
}

func TestChainsApplyAndFold(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		base := letters(rng, rng.IntN(300))
		value, folded := base, delta.Delta(nil)
		for range 6 {
			step, next := randomEdit(rng, value)
			wantApplies(t, value, step, next)
			wantSplices(t, value, step, next, rng.IntN(600))
			value, folded = next, compose(t, folded, step, next)
			wantApplies(t, base, folded, value)
		}
	}
}

// Deltas are stored, so their bytes must not change.
func TestEncoding(t *testing.T) {
	for _, c := range []struct {
		want  string
		build func(*delta.Builder)
	}{
		{"", func(b *delta.Builder) { b.Keep(9); b.Drop(0); b.Insert(nil); b.Keep(1) }},
		{"\x05\x04xy", func(b *delta.Builder) { b.Keep(5); b.Drop(2); b.Insert([]byte("xy")) }},
		{"\x05\x04xy", func(b *delta.Builder) { b.Keep(5); b.Insert([]byte("x")); b.Drop(2); b.Keep(0); b.Insert([]byte("y")) }},
		{"\x80\x01\x01\x03", func(b *delta.Builder) { b.Keep(100); b.Keep(28); b.Drop(3) }},
		{"\x00\x03\x00x\x01\x01\x01", func(b *delta.Builder) { b.Insert([]byte("x")); b.Keep(1); b.Drop(1) }},
	} {
		var b delta.Builder
		b.Reset([]byte("stale"))
		c.build(&b)
		if got := b.Delta(); string(got) != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestEditsToOnePlaceFoldIntoTheLast(t *testing.T) {
	last := overwrite(40, "2222")
	if got := compose(t, overwrite(40, "1111"), last, append(make([]byte, 40), "2222"...)); !bytes.Equal(got, last) {
		t.Errorf("folded to %q, want %q", got, last)
	}
}

func TestBadDeltas(t *testing.T) {
	for _, text := range []string{"\x80", "\x00", "\x00\x01", "\x00\x04x", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00"} {
		bad := delta.Delta(text)
		_, applied := delta.Apply(nil, []byte("base"), bad)
		_, outlined := bad.Outline(nil)
		for i, err := range []error{applied, outlined} {
			if !errors.Is(err, delta.ErrMalformed) {
				t.Errorf("%q, use %d: got %v", text, i, err)
			}
		}
	}
	if _, err := delta.Apply(nil, []byte("base"), overwrite(3, "xy")); !errors.Is(err, delta.ErrShortBase) {
		t.Errorf("an edit past the end: got %v", err)
	}
}

func TestNoAllocation(t *testing.T) {
	base, buf := make([]byte, 1000), make([]byte, 0, 2000)
	first, second := overwrite(10, "abc"), overwrite(500, "def")
	a, b, both := outlineOf(t, first), outlineOf(t, second), make(delta.Outline, 2)
	allocs := testing.AllocsPerRun(100, func() {
		_, _ = delta.Apply(buf, base, first)
		delta.Compose(both, a, b).Fill(buf, base)
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func FuzzCompose(f *testing.F) {
	f.Add([]byte("the base text"), []byte(overwrite(2, "xyz")), []byte("\x03\x03\x04q"))
	f.Fuzz(func(t *testing.T, base, first, second []byte) {
		middle, err := delta.Apply(nil, base, first)
		if err != nil {
			return
		}
		want, err := delta.Apply(nil, middle, second)
		if err != nil {
			return
		}
		wantSplices(t, middle, second, want, 0)
		wantApplies(t, base, compose(t, first, second, want), want)
	})
}

func BenchmarkApply(b *testing.B) {
	base, buf, d := make([]byte, 1000), make([]byte, 0, 2000), overwrite(500, "1234")
	for b.Loop() {
		_, _ = delta.Apply(buf, base, d)
	}
}

func BenchmarkCompose(b *testing.B) {
	buf, first, second := make(delta.Outline, 2), outlineOf(b, overwrite(100, "1234")), outlineOf(b, overwrite(500, "5678"))
	for b.Loop() {
		delta.Compose(buf, first, second)
	}
}
