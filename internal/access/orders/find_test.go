package orders

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/recovery/epoch"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestADryRunIsNoOrder(t *testing.T) {
	records := map[string]string{
		"_resolution/dry": `{"dry_run":true}`, "_resolution/real": `{"state":"running"}`,
		"_rollback/plan": `{"state":"planned"}`, "_rollback/marking": `{"state":"planned","mark":true}`, "_rollback/real": `{"state":"paused"}`,
	}
	_, left, err := find(epoch.Lacking{Changes: func(yield func(salvage.Change, error) bool) {
		for key, value := range records {
			if !yield(salvage.Change{Change: &recantpb.Change{Key: key, Value: []byte(value)}}, nil) {
				return
			}
		}
	}})
	if slices.Sort(left); err != nil || !slices.Equal(left, []string{"_resolution/real", "_rollback/marking", "_rollback/real"}) {
		t.Errorf("the orders are %q, %v", left, err)
	}
}
