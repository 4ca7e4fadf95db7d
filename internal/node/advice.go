package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// adviseOnRecovery says what only an operator can mend.
func adviseOnRecovery(layout *cluster.Layout, status *recantpb.StatusResponse) (advice []string) {
	var rebooted, lost, frozen, unstarted []string
	for _, g := range append(slices.Clone(status.Groups), status.Control) {
		if awaited := awaitedSinceRestore(layout, g); len(awaited) > 0 {
			unstarted = append(unstarted, awaited...)
			continue
		}
		for _, r := range g.GetReplicas() {
			switch {
			case !r.NeedsVouch || g.Leader != "":
			case r.State == "joining" && len(r.WaitingFor) > 0: // adviseOnReturns has this one
			case r.State == "doubtful" && len(r.WaitingFor) == 0 && mostlyUp(status.Control): // nothing else is left to wait for
				lost = append(lost, r.Node)
			default:
				rebooted = append(rebooted, r.Node)
			}
		}
	}
	if len(unstarted) > 0 {
		advice = append(advice, fmt.Sprintf("Some restored shards wait for the first start of %s. After a direct restore, a node answers only once it has loaded the backup, and its log shows how far it is. "+
			`If one is lost for good, read the plan that "recant cluster recover" prints.`, listOf(unstarted)))
	}
	if len(lost) > 0 {
		advice = append(advice, fmt.Sprintf("Most disks of some shards are empty or old, or have rebooted beside one that is, so their replicas on %s wait. Put the right disks back if you can. "+
			"If the rebooted disks are the same and intact, run \"recant cluster vouch --all --reason TEXT\", which refuses if writes may be lost. Otherwise, to see what a recovery would give up, run: recant cluster recover", listOf(lost)))
	}
	if len(rebooted) > 0 {
		advice = append(advice, fmt.Sprintf("After a reboot of %s, some shards wait for a node that is down, or for a write that only a lost disk held. Bring back any node that is down. "+
			`Or read the plan that "recant cluster recover" prints. If the rebooted disks are the same and intact, it is enough to run: recant cluster vouch --all --reason TEXT`, listOf(rebooted)))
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

// awaitedSinceRestore returns the nodes that are down, if a group of a restored cluster has yet to hold its first election.
func awaitedSinceRestore(layout *cluster.Layout, g *recantpb.GroupStatus) (down []string) {
	const seededTerm = 1
	if layout.Archive.Backup == "" && layout.Seam.Epoch == 0 || !slices.ContainsFunc(g.GetReplicas(), (*recantpb.ReplicaStatus).GetNeedsVouch) {
		return nil
	}
	for _, r := range g.Replicas {
		if r.Term > seededTerm {
			return nil
		} else if r.State == "down" {
			down = append(down, r.Node)
		}
	}
	return down
}

// adviseOnAbsence says what to do about the nodes that give no report. It names no command that recovers, as the
// node that answers may be the one that is cut off.
func adviseOnAbsence(status *recantpb.StatusResponse) []string {
	var down []string
	allDead := true
	for _, n := range status.Nodes {
		if !n.Up && !n.Frozen && n.Fenced == "" {
			down, allDead = append(down, n.Name), allDead && n.Dead
		}
	}
	if len(down) == 0 {
		return nil
	}
	var stopped uint32
	for _, g := range status.Groups {
		if g.Leader == "" && slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool { return slices.Contains(down, r.Node) }) {
			stopped += g.LastShard - g.FirstShard + 1
		}
	}
	advice := fmt.Sprintf("Down or out of reach: %s. Start each with its own disk, or mend the network. ", listOf(down))
	switch {
	case stopped > 0:
		advice += fmt.Sprintf(`%d of %d shards have a replica there and no leader. If that lasts, ask another node too, as this one may be cut off. `+
			`If the machines are lost for good, see "Recover" in the runbook.`, stopped, status.Shards)
	case allDead:
		advice += "If one is lost for good, add another node and run: recant cluster remove NODE"
	default:
		advice += fmt.Sprintf("Once a node has been down for %s, its replicas are rebuilt on any others that can take them.",
			time.Duration(status.Settings.GetReplaceAfterS())*time.Second)
	}
	return []string{advice}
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

func mostlyUp(g *recantpb.GroupStatus) bool {
	up := slices.DeleteFunc(slices.Clone(g.GetReplicas()), func(r *recantpb.ReplicaStatus) bool { return r.State == "down" || r.State == "fenced" })
	return len(up) > len(g.GetReplicas())/2
}

func adviseOnSalvage(layout *cluster.Layout, reports []*wire.NodeReport) (advice []string) {
	for i, report := range reports {
		if report.GetHasSalvage() {
			advice = append(advice, fmt.Sprintf("%s has salvaged changes that the cluster lacked when that node was fenced, and that may have been acknowledged. Import those that you want from %s/ in its folder, and then delete that.",
				layout.Nodes[i].Name, salvageDir))
		}
	}
	return advice
}
