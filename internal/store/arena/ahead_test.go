package arena_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/store/arena"
)

func TestTouchingAheadKeepsTheContentAndStopsAtTheEnd(t *testing.T) {
	log := arena.NewLog(5 << 20)
	log.Bytes[3<<20] = 7
	for _, c := range []struct{ end, pages int }{{0, 0}, {3 << 20, 2}, {4 << 20, 0}, {1 << 30, 1}, {1 << 30, 0}} {
		pages := 0
		for log.TouchNext(c.end) {
			pages++
		}
		if pages != c.pages || log.Bytes[3<<20] != 7 {
			t.Errorf("up to %d it touched %d pages, not %d, and left %d", c.end, pages, c.pages, log.Bytes[3<<20])
		}
	}
}
