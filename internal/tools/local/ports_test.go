package local_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/tools/local"
)

// Nothing listens on the ports yet, as when several clusters start at once. Blind draws would overlap in eight pairs.
func TestDrawnPortsAreNotDrawnAgain(t *testing.T) {
	const draws, count = 100, 9
	drawn := map[int]bool{}
	for range draws {
		base, err := local.FreePorts(count)
		must(t, err)
		for port := base; port < base+count; port++ {
			if drawn[port] {
				t.Fatalf("port %d was drawn twice", port)
			}
			drawn[port] = true
		}
	}
}
