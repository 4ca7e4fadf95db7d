package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// adviseOnHealing warns against the next replacement of a disk, above all where it would erase history.
func adviseOnHealing(groups []*recantpb.GroupStatus) (advice []string) {
	var healing, stranded []string
	for _, g := range groups {
		before := len(healing)
		for _, r := range g.Replicas {
			if r.State == "healing" {
				healing = append(healing, r.Node)
			}
		}
		mayBeWhole := func(r *recantpb.ReplicaStatus) bool {
			return r.State != "healing" && r.State != "down" && r.AppliedIndex > 0 && r.MissingBytes == 0
		}
		if len(healing) > before && !slices.ContainsFunc(g.Replicas, mayBeWhole) {
			stranded = append(stranded, fmt.Sprintf("%d-%d", g.FirstShard, g.LastShard))
		}
	}
	if len(healing) > 0 {
		advice = append(advice, fmt.Sprintf("History is still on its way to %s. Replace no other disk until no replica is healing.",
			strings.Join(slices.Compact(slices.Sorted(slices.Values(healing))), ", ")))
	}
	if len(stranded) > 0 {
		advice = append(advice, fmt.Sprintf("No replica that is up has all the history of shards %s. Bring back any node that is down, with its disk, and keep that disk.",
			strings.Join(stranded, ", ")))
	}
	return advice
}
