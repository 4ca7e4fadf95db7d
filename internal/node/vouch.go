package node

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const vouchRisk = "If this node's disk is not the one that it last ran on, or has lost writes, then any write that only " +
	"the missing nodes still hold may now be lost, although it was acknowledged."

// nodesServer is what other nodes can ask of this one.
type nodesServer struct {
	reporter
	vouches *vouchLog
	// vouchForPolicy does for the node's copy of the sign-in policy what a vouch does for its replicas.
	vouchForPolicy func()
}

// Vouch implements wire.NodesServer.
func (s nodesServer) Vouch(ctx context.Context, order *wire.VouchOrder) (*recantpb.VouchResponse, error) {
	all := order.GetVouch().GetAll()
	shards, err := s.vouches.once(order.Request, all, func() (uint32, error) {
		if order.NoteOnly {
			return 0, nil
		}
		return s.vouch(ctx, all)
	})
	return &recantpb.VouchResponse{Risk: vouchRisk, Shards: shards}, err
}

func (s nodesServer) vouch(ctx context.Context, all bool) (shards uint32, err error) {
	groups, err := s.host.Vouch(ctx)
	if err != nil {
		return 0, err
	}
	s.vouchForPolicy()
	if !all {
		reinstated, err := s.host.Reinstate(ctx)
		if err != nil {
			return 0, err
		}
		groups = append(groups, reinstated...)
	}
	for _, g := range groups {
		s.host.Log.Warn("an operator vouched for this disk", "shards", s.host.Layout().Describe(g))
		shards += s.host.Layout().ShardCount(g)
	}
	return shards, nil
}

// Vouch has a node's replicas stop waiting.
func (o overseer) Vouch(ctx context.Context, order *wire.VouchOrder) (resp *recantpb.VouchResponse, err error) {
	n, err := o.host.Layout().Named(order.Vouch.Node)
	if err != nil {
		return nil, err
	}
	err = o.ask(ctx, n.ID, func(ctx context.Context, nodes wire.NodesClient) error {
		resp, err = nodes.Vouch(ctx, order)
		return err
	})
	return resp, err
}

// advise says what only an operator can mend. The reports also have the replicas that the layout no longer lists.
func advise(status *recantpb.StatusResponse, reports []*wire.NodeReport) (advice []string) {
	var waiting, lost, empty, contradicted []string
	for _, g := range append(slices.Clone(status.Groups), status.Control) {
		for _, r := range g.GetReplicas() {
			switch {
			case !r.NeedsVouch || g.Leader != "":
			case r.State == "doubtful" && len(r.WaitingFor) == 0 && mostlyUp(status.Control): // nothing else is left to wait for
				lost = append(lost, r.Node)
			default:
				waiting = append(waiting, r.Node)
				if r.AppliedIndex == 0 {
					empty = append(empty, r.Node)
				}
			}
		}
	}
	for _, report := range reports {
		for _, r := range report.GetReplicas() {
			if r.State == "contradicted" {
				contradicted = append(contradicted, r.Node)
			}
		}
	}
	distinct := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	if len(lost) > 0 {
		advice = append(advice, fmt.Sprintf("Most disks of some shards are empty or old, so their replicas on %s wait. Put the right disks back if you can. "+
			`Otherwise read "Lose a majority" in the runbook. To go on without any acknowledged write or revocation that only the lost disks held, run: recant cluster vouch --all --reason TEXT`,
			strings.Join(distinct(lost), ", ")))
	}
	if len(waiting) > 0 {
		advice = append(advice, fmt.Sprintf("After a reboot of %s, some shards wait for a node that is down, or for a write that only a lost disk held. "+
			"Bring back any node that is down. Or, if the rebooted disks are the same and intact, run: recant cluster vouch --all --reason TEXT",
			strings.Join(distinct(waiting), ", ")))
	}
	if len(empty) > 0 {
		advice = append(advice, fmt.Sprintf("Some of the replicas that wait, on %s, are empty. If their disks are lost for good, that vouch goes on from the replicas that are left, "+
			`and gives up any write that only the lost disks held. First read "Lose a majority" in the runbook.`, strings.Join(distinct(empty), ", ")))
	}
	for _, name := range distinct(contradicted) {
		advice = append(advice, fmt.Sprintf("%s holds committed writes that the other replicas have gone on without, and may have the only copy. "+
			`Keep its folder, and follow "Contradicted history" in the runbook.`, name))
	}
	return advice
}

func mostlyUp(g *recantpb.GroupStatus) bool {
	up := slices.DeleteFunc(slices.Clone(g.GetReplicas()), func(r *recantpb.ReplicaStatus) bool { return r.State == "down" })
	return len(up) > len(g.GetReplicas())/2
}
