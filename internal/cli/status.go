package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) clusterStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Show the nodes, and the shards that need attention", Args: takes(0, 0),
		Example: "  recant cluster status --all",
	}
	all := cmd.Flags().Bool("all", false, "show the healthy shards too")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := c.Service().Status(ctx, &recantpb.StatusRequest{})
		if err != nil {
			return err
		}
		return a.result(status, func() {
			a.printf("Cluster %s: %d of %d shards have a leader\n\n", status.Cluster, status.ShardsAvailable, status.Shards)
			a.printTable(nodeTable(status.Nodes))
			if rows := groupTable(status, *all); len(rows) > 1 {
				a.printf("\n")
				a.printTable(rows)
			}
			a.printCautions(status)
		})
	})
}

func (a *app) printCautions(status *recantpb.StatusResponse) {
	var crowded uint32
	for _, g := range status.Groups {
		if g.SharesMachine {
			crowded += g.LastShard - g.FirstShard + 1
		}
	}
	if crowded > 0 {
		a.printf("\nTwo or more replicas share a machine for %s, for want of other machines.\n", counted(crowded, "shard"))
	}
	if groups := len(status.Groups); len(status.Nodes) >= groups {
		a.printf("\nThe cluster has %s, so no more nodes than that can lead. Further ones only take over replicas.\n"+
			"`recant restore --groups` makes a cluster with more, and keeps all history.\n", counted(groups, "group"))
	}
	if slices.ContainsFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return !n.Up && !n.Dead }) {
		a.printf("\nA node's replicas are rebuilt elsewhere once it has been down for %s.\n", time.Duration(status.Settings.GetReplaceAfterS())*time.Second)
	}
}

func nodeTable(nodes []*recantpb.NodeStatus) [][]string {
	rows := [][]string{heading("node", "zone", "state", "shards_led", "shards_held", "clock", "stored", "disk_free")}
	for _, n := range nodes {
		if n.Up {
			rows = append(rows, []string{
				n.Name, n.Zone, nodeState(n), fmt.Sprint(n.ShardsLed), fmt.Sprint(n.ShardsHeld),
				fmt.Sprintf("%+.1f ms", n.ClockOffsetMs), bytesText(n.StoredBytes), bytesText(n.DiskFreeBytes),
			})
		} else {
			rows = append(rows, []string{n.Name, n.Zone, nodeState(n), "-", fmt.Sprint(n.ShardsHeld), "-", "-", "-"})
		}
	}
	return rows
}

func nodeState(n *recantpb.NodeStatus) string {
	state := "up"
	switch {
	case n.Dead && !n.Up:
		state = "dead"
	case !n.Up:
		state = "down"
	case n.DiskFull:
		state = "disk full"
	}
	if n.State != "active" {
		state += ", " + n.State
	}
	return state
}

func groupTable(status *recantpb.StatusResponse, all bool) [][]string {
	rows := [][]string{heading("shards", "leader", "replicas")}
	add := func(name string, g *recantpb.GroupStatus) {
		healthy, replicas := g.GetLeader() != "" && !g.Moving, []string(nil)
		for _, r := range g.GetReplicas() {
			healthy = healthy && (r.State == "leader" || r.State == "follower")
			text := r.Node + " " + r.State
			if len(r.WaitingFor) > 0 {
				text += " (waiting for " + strings.Join(r.WaitingFor, ", ") + ")"
			}
			replicas = append(replicas, text)
		}
		if all || !healthy {
			rows = append(rows, []string{name, cmp.Or(g.GetLeader(), "none"), strings.Join(replicas, ", ")})
		}
	}
	for _, g := range status.Groups {
		add(fmt.Sprint(g.FirstShard, "-", g.LastShard), g)
	}
	add("control", status.Control)
	return rows
}
