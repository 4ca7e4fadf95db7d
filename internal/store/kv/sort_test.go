package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestDeferredRowsComeOutInOrderWithTheirLastValues(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	l, want := NewLayer(), map[string]string{}
	for i := range 20_000 {
		key := strings.Repeat("\x00", r.IntN(20))
		for range r.IntN(6) {
			key += string([]byte{"\x00a\xff"[r.IntN(3)]})
		}
		want[key] = strconv.Itoa(i)
		l.Defer(key, want[key])
	}
	var keys []string
	for key, value := range l.all(func() {}) {
		if keys = append(keys, key); value != want[key] {
			t.Fatalf("%q has %s, not %s", key, value, want[key])
		}
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Errorf("%d keys came out, of %d, or not in order", len(keys), len(want))
	}
}

func BenchmarkSortDeferred(b *testing.B) {
	l := NewLayer()
	for range 250 {
		for i, first := 0, rand.IntN(1_000_000); i < 500; i++ {
			l.Defer(fmt.Sprintf("hpolicy/%08d", first+i), "12345678")
		}
	}
	for b.Loop() {
		l.sortDeferred(func() {})
	}
}
