package delta_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/harbor-mutual/recant/internal/delta"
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

func TestChainsApplyAndFold(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		base := letters(rng, rng.IntN(300))
		value, folded := base, delta.Delta(nil)
		for range 6 {
			step, next := randomEdit(rng, value)
			wantApplies(t, value, step, next)
			both, err := delta.Compose([]byte("head"), folded, step)
			if err != nil || !bytes.HasPrefix(both, []byte("head")) {
				t.Fatalf("seed %d: Compose = %x, %v", seed, both, err)
			}
			value, folded = next, both[len("head"):]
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
	if got, err := delta.Compose(nil, overwrite(40, "1111"), last); err != nil || !bytes.Equal(got, last) {
		t.Errorf("Compose = %q, %v; want %q", got, err, last)
	}
}

func TestBadDeltas(t *testing.T) {
	for _, text := range []string{"\x80", "\x00", "\x00\x01", "\x00\x04x", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00"} {
		bad := delta.Delta(text)
		_, applied := delta.Apply(nil, []byte("base"), bad)
		_, asFirst := delta.Compose(nil, bad, nil)
		_, underEdit := delta.Compose(nil, bad, overwrite(1, "x"))
		_, asSecond := delta.Compose(nil, nil, bad)
		for i, err := range []error{applied, asFirst, underEdit, asSecond} {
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
	allocs := testing.AllocsPerRun(100, func() {
		_, _ = delta.Apply(buf, base, first)
		_, _ = delta.Compose(buf, first, second)
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func FuzzCompose(f *testing.F) {
	f.Add([]byte("the base text"), []byte(overwrite(2, "xyz")), []byte("\x03\x03\x04q"))
	f.Fuzz(func(t *testing.T, base, first, second []byte) {
		both, composeErr := delta.Compose(nil, first, second)
		middle, err := delta.Apply(nil, base, first)
		if err != nil {
			return
		}
		want, err := delta.Apply(nil, middle, second)
		if err != nil {
			return
		}
		if composeErr != nil {
			t.Fatalf("both apply, but Compose fails: %v", composeErr)
		}
		wantApplies(t, base, both, want)
	})
}

func BenchmarkApply(b *testing.B) {
	base, buf, d := make([]byte, 1000), make([]byte, 0, 2000), overwrite(500, "1234")
	for b.Loop() {
		_, _ = delta.Apply(buf, base, d)
	}
}

func BenchmarkCompose(b *testing.B) {
	buf, first, second := make([]byte, 0, 100), overwrite(100, "1234"), overwrite(500, "5678")
	for b.Loop() {
		_, _ = delta.Compose(buf, first, second)
	}
}
