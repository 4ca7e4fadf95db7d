package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// adviseOnRecovery says what only an operator can mend.
func adviseOnRecovery(status *recantpb.StatusResponse) (advice []string) {
	var waiting, frozen []string
	for _, g := range append(slices.Clone(status.Groups), status.Control) {
		for _, r := range g.GetReplicas() {
			if r.NeedsVouch && g.Leader == "" {
				waiting = append(waiting, r.Node)
			}
		}
	}
	if len(waiting) > 0 {
		advice = append(advice, fmt.Sprintf("After a reboot or a lost disk on %s, some shards wait for a node that is down, or for writes that only lost disks held. "+
			"Bring back any node that is down, with its disk. Or see what a recovery would keep: recant cluster recover", listOf(waiting)))
	}
	for _, n := range status.Nodes {
		if n.Frozen {
			frozen = append(frozen, n.Name)
		} else if n.Fenced != "" {
			advice = append(advice, fmt.Sprintf(`%s is fenced: %s. See "A fenced node" in the runbook.`, n.Name, n.Fenced))
		}
	}
	if len(frozen) > 0 {
		advice = append(advice, fmt.Sprintf("A recovery has frozen %s. If it was interrupted, finish it: recant cluster recover", listOf(frozen)))
	}
	return advice
}

func adviseOnParting(layout *cluster.Layout, parted []cluster.NodeID) (advice []string) {
	var names []string
	for _, id := range parted {
		names = append(names, layout.Node(id).Name)
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf(`A separate recovery has gone on with %s, so each side may hold writes that the other lacks. Keep their folders, and see "A fenced node" in the runbook.`, listOf(names))}
}

func listOf(names []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
}
