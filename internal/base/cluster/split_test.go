package cluster_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestOneGroupSplitsIntoTheMostShardsWithNoNumberUsedTwice(t *testing.T) {
	first, err := cluster.NewLayout([]cluster.Node{{Name: "n1", HTTP: "h:1", GRPC: "h:2", Peer: "h:3"}}, cluster.MaxShards, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	last, _ := first.Amend(func(draft *cluster.Layout) error {
		for len(draft.Ranges) < cluster.MaxShards {
			for _, g := range draft.AllGroups() {
				draft.PlanSplit(g)
				draft.Split(g)
				draft.FinishSplit(g)
			}
		}
		return nil
	})
	numbers := slices.Concat(last.WithControl(), last.Former.Groups())
	if slices.Sort(numbers); len(slices.Compact(numbers)) != cluster.MaxGroups || numbers[len(numbers)-1] != cluster.MaxGroups-1 {
		t.Errorf("%d numbers were used, up to %d", len(numbers), numbers[len(numbers)-1])
	}
	text, _ := json.Marshal(last)
	var read cluster.Layout
	if err := json.Unmarshal(text, &read); err != nil || len(read.HeirsOf(0)) != cluster.MaxShards || read.Ranges[9].Stored() != first.Ranges[0].Span() {
		t.Errorf("the layout was read back with %d heirs of the first group: %v", len(read.HeirsOf(0)), err)
	}
}
