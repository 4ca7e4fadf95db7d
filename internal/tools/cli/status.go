package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) clusterStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Show the nodes, and the shards that need attention", Args: takes(0, 0),
		Example: "  recant cluster status --all\n  recant cluster status --wait-whole 10m && ssh db2 systemctl restart recant@n2",
	}
	all := cmd.Flags().Bool("all", false, "show the healthy shards too")
	patience := cmd.Flags().Duration("wait-whole", 0, "wait this long for every node to be up and every shard to have all its replicas, or else exit with 1")
	once := a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := c.Service().Status(ctx, &recantpb.StatusRequest{})
		// Only a fenced node sees one as up, and it cannot see the shards. The client asks the nodes in turn.
		fenced := func(n *recantpb.NodeStatus) bool { return n.Up && n.Fenced != "" }
		for try := 1; try < len(status.GetNodes()) && slices.ContainsFunc(status.Nodes, fenced); try++ {
			status, err = c.Service().Status(ctx, &recantpb.StatusRequest{})
		}
		if err != nil {
			return err
		}
		return a.printCluster(status, *all)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("wait-whole") {
			return once(cmd, args)
		}
		status, err := a.awaitWhole(cmd.Context(), *patience)
		if status != nil {
			err = cmp.Or(a.printCluster(status, *all), err)
		}
		return err
	}
	return cmd
}

func (a *app) printCluster(status *recantpb.StatusResponse, all bool) error {
	return a.result(status, func() {
		name := status.Cluster
		if status.Epoch > 0 {
			name += fmt.Sprint(", epoch ", status.Epoch)
		}
		a.printf("Cluster %s: %d of %d shards have a leader\n\n", name, status.ShardsAvailable, status.Shards)
		a.printTable(nodeTable(status.Nodes))
		if rows := groupTable(status, all); len(rows) > 1 {
			a.printf("\n")
			a.printTable(rows)
		}
		if s := status.Standby; s.GetReady() && s.Incomplete == "" { // the advice has the other cases
			a.printf("\n%s\n", describeStandby(s))
		}
		a.printCautions(status)
	})
}

func (a *app) printTimeCautions(nodes []*recantpb.NodeStatus) {
	var waiting, doubting []string
	var why string
	for _, n := range nodes {
		if n.WaitingForTime != "" {
			waiting, why = append(waiting, n.Name), n.WaitingForTime
		} else if n.ClockDoubtMs > float64(hlc.MaxDoubt.Milliseconds()) {
			doubting = append(doubting, n.Name)
		}
	}
	if len(waiting) > 0 {
		a.printf("\nWaiting for the time: %s. The last says: %s.\n", strings.Join(waiting, ", "), why)
	}
	if len(doubting) > 0 {
		a.printf("\nThe time is in doubt by over %s on %s, so replies wait to keep changes in order.\n",
			hlc.MaxDoubt, strings.Join(doubting, ", "))
	}
}

func (a *app) printCautions(status *recantpb.StatusResponse) {
	a.printTimeCautions(status.Nodes)
	for _, advice := range status.Advice {
		a.printf("\n%s\n", advice)
	}
	var crowded uint32
	for _, g := range status.Groups {
		if g.SharesMachine {
			crowded += g.LastShard - g.FirstShard + 1
		}
	}
	if crowded > 0 {
		a.printf("\nTwo or more replicas share a machine for %s, for want of other machines.\n", counted(crowded, "shard"))
	}
	if format, err := cluster.CommonFormat(status); err == nil && uint32(format) > status.Format {
		a.printf("\nEvery node supports format %d, and the cluster still writes format %d, so the last release can be put back.\n"+
			"To end the upgrade: recant cluster finalize\n", format, status.Format)
	}
}

func nodeTable(nodes []*recantpb.NodeStatus) [][]string {
	rows := [][]string{heading("node", "zone", "state", "shards_led", "shards_held", "clock", "stored", "disk_free", "release")}
	for _, n := range nodes {
		if n.Up {
			rows = append(rows, []string{
				n.Name, n.Zone, nodeState(n), fmt.Sprint(n.ShardsLed), fmt.Sprint(n.ShardsHeld),
				fmt.Sprintf("%+.1f ms", n.ClockOffsetMs), bytesText(n.StoredBytes), bytesText(n.DiskFreeBytes), n.Release,
			})
		} else {
			rows = append(rows, []string{n.Name, n.Zone, nodeState(n), "-", fmt.Sprint(n.ShardsHeld), "-", "-", "-", "-"})
		}
	}
	return rows
}

func nodeState(n *recantpb.NodeStatus) string {
	state := "up"
	switch {
	case n.Fenced != "":
		state = "fenced"
	case n.Frozen:
		state = "frozen"
	case n.Dead && !n.Up:
		state = "dead"
	case !n.Up:
		state = "down"
	case n.DiskFull:
		state = "disk full"
	}
	if n.Standby {
		state += ", standby"
	}
	if n.State != "active" {
		state += ", " + n.State
	}
	return state
}

// healthy reports whether a group has a leader, and all its replicas are in their places with all its history.
func healthy(g *recantpb.GroupStatus) bool {
	return g.GetLeader() != "" && !g.Moving &&
		!slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool { return r.State != "leader" && r.State != "follower" })
}

func groupTable(status *recantpb.StatusResponse, all bool) [][]string {
	rows := [][]string{heading("shards", "leader", "replicas")}
	add := func(name string, g *recantpb.GroupStatus) {
		var replicas []string
		for _, r := range g.GetReplicas() {
			text := r.Node + " " + r.State
			if len(r.WaitingFor) > 0 {
				text += " (waiting for " + strings.Join(r.WaitingFor, ", ") + ")"
			}
			replicas = append(replicas, text)
		}
		if all || !healthy(g) {
			rows = append(rows, []string{name, cmp.Or(g.GetLeader(), "none"), strings.Join(replicas, ", ")})
		}
	}
	for _, g := range status.Groups {
		add(fmt.Sprint(g.FirstShard, "-", g.LastShard), g)
	}
	add("control", status.Control)
	return rows
}
