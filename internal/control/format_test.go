package control

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
)

func TestAnUpgradeIsANewLayoutThatReservesInheritedEpochs(t *testing.T) {
	old := &cluster.Layout{Version: 7, Format: 3, Gaps: []cluster.Gap{{Epoch: 2}}, InheritedGaps: 1}
	next := upgraded(old, old)
	if next.Version != 8 || next.Format != format.Previous || next.EpochAfter(0) != 3 || old.Format != 3 {
		t.Errorf("%+v became %+v", old, next)
	}
}
