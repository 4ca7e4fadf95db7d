package cli

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestTheListGivesNoOpenCountOfARollbackThatIsBehind(t *testing.T) {
	cells := rollbackCells(&recantpb.Rollback{Behind: true, Select: &recantpb.Selector{Run: "bad"}, Counts: &recantpb.RollbackCounts{Reverted: 5}})
	if slices.Contains(cells, "0") || !slices.Contains(cells, "unknown") {
		t.Errorf("its row is %q", cells)
	}
}
