package store

import (
	"strings"
	"testing"
)

// A version that is all decimal digits would be refused as a bound, since it could be a Unix time.
func TestEveryStampHasALetter(t *testing.T) {
	w := newWriter(t)
	w.Begin(0x1908000000000000)
	for last, i := w.Tick(), 0; i < 1000; i++ {
		next := w.Tick()
		if next <= last || !strings.ContainsAny(next.String(), "abcdef") {
			t.Fatalf("%s follows %s", next, last)
		}
		last = next
	}
}
