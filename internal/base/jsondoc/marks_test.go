package jsondoc

import (
	"math/rand/v2"
	"testing"
)

func TestEveryProcessorClassifiesAlike(t *testing.T) {
	for first := range 256 {
		var block [blockBytes]byte
		for i := range block {
			block[i] = byte(first + 5*i)
		}
		var got, want marks
		classify(&got, &block)
		if classifyByWords(&want, &block); got != want {
			t.Fatalf("%q: %x, and by words %x", block, got, want)
		}
	}
}

func TestMarksAreThoseOutsideStrings(t *testing.T) {
	const telling = `""\\\{[]} ab`
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		text := make([]byte, rng.IntN(4*blockBytes))
		for i := range text {
			text[i] = telling[rng.IntN(len(telling))]
		}
		var s markScanner
		var inString, escaped bool
		for i, c := range text {
			if i%blockBytes == 0 {
				s.scan(text[i:])
			}
			inString, escaped = inString != (c == '"' && !escaped), c == '\\' && !escaped
			for class, set := range [...]uint64{opener: s.openers, closer: s.closers, space: s.spaces} {
				if marked := set>>(i%blockBytes)&1 != 0; class >= opener && marked != (int(classes[c]) == class && !inString) {
					t.Fatalf("%q: byte %d is marked as class %d: %v", text, i, class, marked)
				}
			}
		}
	}
}
