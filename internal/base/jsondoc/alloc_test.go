//go:build !race

// Under the race detector a sync.Pool drops items at random, so the count would not be zero.

package jsondoc_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func TestNoAllocation(t *testing.T) {
	from, to, buf := claim(1, 1, 1, 1), claim(1, 2, 2, 2), make([]byte, 0, 4096)
	patch := []byte(`{"holder":{"\u006diddle":2,"new":{"a":null,"b":[1]}},"first":null}`)
	allocs := testing.AllocsPerRun(100, func() {
		jsondoc.Patch(buf, from, patch)
		jsondoc.Diff(buf, from, to)
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}
