package node

import (
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// adviseOnReturns says why a group has no leader although most of its nodes are up: one of them has been away.
func adviseOnReturns(status *recantpb.StatusResponse) (advice []string) {
	for _, g := range append(slices.Clone(status.Groups), status.Control) {
		for _, r := range g.GetReplicas() {
			if g.Leader == "" && r.State == "joining" && (len(r.WaitingFor) == 1 || len(r.WaitingFor) > 1 && r.NeedsVouch) {
				advice = append(advice, fmt.Sprintf("%s was down for long, and some shards cannot give it its vote back while %s is down. Start %[2]s. "+
					"If its disk is lost, start it with an empty one, or start a stand-in for it. To go on without it, stop it for good and run: recant cluster recover", r.Node, r.WaitingFor[0]))
			}
		}
	}
	slices.Sort(advice)
	return slices.Compact(advice)
}
