package direct

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPeoplePassTheBatchesThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := vfs.NewMemFile(bytes.Repeat([]byte{1}, 10))
		if err := inFlight.Acquire(t.Context(), depth); err != nil {
			t.Fatal(err)
		}
		var batch, people, crowd int
		some := func(n int) []Range { return slices.Repeat([]Range{{file, file, 0, 10}}, n) }
		go ReadAll(some(5), func(int, []byte) { batch++ })
		go ReadFirst(some(5), func(int, []byte) { people++ })
		go ReadFirst(some(2*leastDepth), func(int, []byte) { crowd++ })
		if synctest.Wait(); batch != 0 || people != 5 || crowd != 0 {
			t.Errorf("with the disk busy, a batch got %d ranges, people %d and a crowd %d", batch, people, crowd)
		}
		inFlight.Release(depth)
		if synctest.Wait(); batch != 5 || crowd != 2*leastDepth {
			t.Errorf("in the end, a batch got %d ranges and a crowd %d", batch, crowd)
		}
	})
}
