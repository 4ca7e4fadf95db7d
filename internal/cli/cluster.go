package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	nodePollEvery = 250 * time.Millisecond
	// stalledAfter is how long a drain may stand still before the operator is told where to look.
	stalledAfter = 30 * time.Second
)

func (a *app) clusterCommand() *cobra.Command {
	return parent("cluster", "Look after a running cluster",
		a.clusterStatusCommand(), a.joinTokenCommand(),
		a.changeNodeCommand(recantpb.NodeAction_NODE_ACTION_DRAIN, &cobra.Command{
			Use: "drain NODE", Short: "Move a node's replicas to other nodes, and return when it has none",
			Long: `Move a node's replicas to other nodes, and return when it has none. It stays a member and still answers
callers. A restart or an upgrade needs no drain. Interrupting the command does not stop the drain.`,
			Example: `  recant cluster drain n4 --reason "new disks"`,
		}),
		a.changeNodeCommand(recantpb.NodeAction_NODE_ACTION_UNDRAIN, &cobra.Command{
			Use: "undrain NODE", Short: "Let a node hold replicas again, after a drain or an unfinished removal",
			Example: "  recant cluster undrain n4",
		}),
		a.changeNodeCommand(recantpb.NodeAction_NODE_ACTION_REMOVE, &cobra.Command{
			Use: "remove NODE", Short: "Take a node out for good, dead or alive, and return when its shards are whole",
			Long: `Rebuild a node's replicas on other nodes, and return when all its shards are whole without it. The other
nodes then refuse it, and if it is running it exits. Its name cannot be used again. Interrupting the
command does not stop the removal.`,
			Example: `  recant cluster remove n3 --reason "machine destroyed"`,
		}),
		a.configureCommand(), a.vouchCommand())
}

func (a *app) joinTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "join-token", Short: "Print a token with which new nodes can join", Args: takes(0, 0),
		Long: `Print a token with which any number of nodes can join until it expires. A member can read and change
everything, so keep it as secret as a token with every role.`,
		Example: `  export RECANT_JOIN_TOKEN=$(recant cluster join-token --ttl 30m)
  recant node --dir /var/lib/recant/n4 --join db1.example.com --name n4 --host db4.example.com --zone east`,
	}
	var req recantpb.CreateJoinTokenRequest
	ttlFlag(cmd.Flags(), &req.TtlS, time.Hour)
	reasonFlag(cmd.Flags(), &req.Reason)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		token, err := c.Service().CreateJoinToken(ctx, &req)
		if err != nil {
			return err
		}
		return a.result(token, func() {
			a.printf("%s\n", token.Token)
			a.notef("It expires at %s. On each new machine, run:", expiryText(token.ExpiresUnixS))
			a.notef("  recant node --dir FOLDER --name NAME --host HOST --zone ZONE --join %s --token TOKEN", strings.Join(token.Addresses, ","))
		})
	})
}

func (a *app) changeNodeCommand(action recantpb.NodeAction, cmd *cobra.Command) *cobra.Command {
	cmd.Args = takes(1, 1)
	reason := reasonFlag(cmd.Flags(), new(string))
	noWait := action == recantpb.NodeAction_NODE_ACTION_UNDRAIN
	if !noWait {
		cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once it has begun")
	}
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		node, err := c.Service().ChangeNode(ctx, &recantpb.ChangeNodeRequest{Node: args[0], Action: action, Reason: *reason})
		if err == nil && !noWait {
			node, err = a.awaitEmpty(ctx, c, node)
		}
		if err != nil {
			return err
		}
		return a.result(node, func() { a.printf("%s is %s\n", node.Node, node.State) })
	})
}

func (a *app) awaitEmpty(ctx context.Context, c *client.Client, node *recantpb.NodeProgress) (*recantpb.NodeProgress, error) {
	stalled, asked := time.NewTimer(stalledAfter), node.State
	for node.State == "draining" || node.State == "removing" {
		a.progressf("%s is %s: %s to go", node.Node, node.State, counted(node.ShardsHeld, "shard"))
		select {
		case <-time.After(nodePollEvery):
		case <-stalled.C:
			a.notef("%s still holds %s. To see what they wait for: recant cluster status", node.Node, counted(node.ShardsHeld, "shard"))
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		now, err := c.Service().GetNode(ctx, &recantpb.GetNodeRequest{Node: node.Node})
		if err != nil {
			return nil, err
		}
		if now.ShardsHeld != node.ShardsHeld {
			stalled.Reset(stalledAfter)
		}
		node = now
	}
	if node.State == "active" || asked == "removing" && node.State != "removed" {
		return nil, recantpb.Errorf(client.CodeUnavailable, "someone has called it off: %s is now %s", node.Node, node.State)
	}
	return node, nil
}

func (a *app) configureCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set", Short: "Change the cluster's settings", Args: takes(0, 0),
		Example: `  recant cluster set --replace-after 1h --reason "the east zone is down for maintenance"`,
	}
	delay := cmd.Flags().Duration("replace-after", 0, "how long a node may be down before its replicas are rebuilt elsewhere (at first 5m)")
	reason := reasonFlag(cmd.Flags(), new(string))
	cobra.CheckErr(cmd.MarkFlagRequired("replace-after"))
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		settings, err := c.Service().Configure(ctx, &recantpb.ConfigureRequest{ReplaceAfterS: uint64(max(*delay, 0) / time.Second), Reason: *reason})
		if err != nil {
			return err
		}
		return a.result(settings, func() {
			a.printf("A node is replaced after %s\n", time.Duration(settings.ReplaceAfterS)*time.Second)
		})
	})
}

func (a *app) vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "vouch NODE", Short: "Declare that a rebooted node's disk is intact, so that it stops waiting for dead peers", Args: takes(1, 1),
		Long: `After a reboot a node cannot tell its own disk from an older copy, so its replicas wait to hear from
every other member. If one of those is gone for good, vouching lets them go on without it.

If the disk was in fact restored, swapped or emptied, acknowledged writes can be lost.`,
		Example: `  recant cluster status
  recant cluster vouch n2 --reason "power cut; n3 is destroyed; same disk"`,
	}
	reason := reasonFlag(cmd.Flags(), new(string))
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reply, err := c.Service().Vouch(ctx, &recantpb.VouchRequest{Node: args[0], Reason: *reason})
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			a.printf("%s on %s stopped waiting\n", counted(reply.Shards, "shard"), args[0])
			if reply.Risk != "" {
				a.notef("%s", reply.Risk)
			}
		})
	})
}
