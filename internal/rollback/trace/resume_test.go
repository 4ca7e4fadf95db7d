package trace

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// A recovery has set one group's rows back, and the others' stay.
func TestAGroupThatHasGoneBackCatchesUpOnceTheDriverIsUnsettled(t *testing.T) {
	for seed := range seeds(120) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := newScanningModel(seed, 200, []int{0, 20}[seed%2])
			m.length = []int64{0, plenty}[seed/2%2]
			m.saveThrough(t, 1+m.end*hlc.Timestamp(seed%5)/5)
			back := m.groups[0]
			old := back.rows.Copy()
			m.saveThrough(t, m.end)

			back.rows.Map = *old
			for _, g := range m.groups {
				g.lose()
			}
			m.rows.Set(Unsettled().Key, Unsettled().Value)
			if got, want := m.saveThrough(t, m.end+1).Saved().Counts, m.counts(m.end); got != want {
				t.Fatalf("the counts are %+v, want %+v", got, want)
			}
			checkList(t, m, "", "", m.end)
		})
	}
}
