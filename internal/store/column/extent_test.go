package column

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestBytesBetweenCountsTheSegmentsInTheCatalog(t *testing.T) {
	const last = 20_000
	fs := vfs.NewMem()
	c := open(t, fs, State{})
	fill(t, c, 0, last/2)
	if fill(t, c, last/2, last); c.catalog().Listed == 0 {
		t.Fatal("no segment is in the catalog")
	}
	whole := float64(c.StoredBytes())
	for _, span := range [][2]hlc.Timestamp{{0, last}, {0, hlc.Max}, {last / 10, last / 5}, {last / 4, last}, {last * 9 / 10, last}} {
		got, err := c.BytesBetween(span[0], span[1])
		check(t, err)
		if want := whole * float64(min(span[1], last)-span[0]) / last; math.Abs(float64(got)-want) > want/5 {
			t.Errorf("%d has about %.0f bytes, not %d", span, want, got)
		}
	}
}
