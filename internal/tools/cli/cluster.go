package cli

import (
	"context"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	nodePollEvery = 250 * time.Millisecond
	// stalledAfter is how long a drain may stand still before the operator is told where to look.
	stalledAfter = 30 * time.Second
)

func (a *app) clusterCommand() *cobra.Command {
	return parent("cluster", "Look after a running cluster",
		a.clusterStatusCommand(), a.topCommand(), a.joinTokenCommand(),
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
		a.configureCommand(), a.recoverCommand(), a.salvageCommand(), a.vouchCommand(), a.finalizeCommand())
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
	return a.changing(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		token, err := c.Service().CreateJoinToken(ctx, &req)
		if err != nil {
			return err
		}
		return a.result(token, func() {
			a.printf("%s\n", token.Token)
			a.notef("It expires at %s. On each new machine, run:", expiryText(token.ExpiresUnixS))
			a.notef("  recant node --dir FOLDER --name NAME --host HOST --zone ZONE --join %s --token TOKEN", shell.Word(strings.Join(token.Addresses, ",")))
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
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		node, err := c.Service().ChangeNode(ctx, &recantpb.ChangeNodeRequest{Node: args[0], Action: action, Reason: *reason})
		if err != nil {
			return err
		}
		if action == recantpb.NodeAction_NODE_ACTION_REMOVE {
			defer a.adviseRotation(node.Node)
		}
		if !noWait {
			if node, err = a.awaitEmpty(ctx, c, node); err != nil {
				return a.waitFailed("node", args[0], err)
			}
		}
		return a.result(node, func() { a.printf("%s is %s\n", node.Node, node.State) })
	})
}

// adviseRotation asks nothing, so that a script goes on.
func (a *app) adviseRotation(removed string) {
	a.notef("%s's folder still holds keys that open the whole cluster. Erase it, and every copy of its node.json.", removed)
	a.notef("If you cannot, replace those keys, as docs/security.md describes:")
	a.notef("  1. recant authority create, and then trust, use and only on every node")
	a.notef("  2. %s, and once every caller has a new token, %s", a.nextCommand("token rotate", nil), a.nextCommand("token retire", nil))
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
		Example: `  recant cluster set --replace-after 1h --reason "the east zone is down for maintenance"
  recant cluster set --archive s3://harbor-history/main --keep-local 840h`,
	}
	flags := cmd.Flags()
	delay := flags.Duration("replace-after", 0, "how long a node may be down before its replicas are rebuilt elsewhere (at first 5m)")
	archive := flags.String("archive", "", "move old history to this `place`: a folder that all nodes share, s3://BUCKET/PREFIX, or off")
	keep := flags.Duration("keep-local", 0, "how long history and replaced values stay on the nodes (at first 840h, which is 35 days)")
	var groups int
	countFlag(flags, &groups, "least-groups", "split the groups until there are this `number` or more, which cannot be undone (growth splits them by itself)")
	reason := reasonFlag(flags, new(string))
	cmd.MarkFlagsOneRequired("replace-after", "archive", "keep-local", "least-groups")
	return a.changing(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		switch {
		case flags.Changed("replace-after") && *delay < time.Second, flags.Changed("keep-local") && *keep < time.Second:
			return recantpb.Invalidf("--replace-after must be at least 5s, and --keep-local at least 1s")
		case flags.Changed("archive") && *archive == "":
			return recantpb.Invalidf("--archive is empty; to stop moving history, pass --archive %s", cluster.ArchiveOff)
		case *archive != "" && *archive != cluster.ArchiveOff && !strings.Contains(*archive, "://"):
			err := shelf.CheckFolder(*archive)
			if err != nil {
				return err
			}
			if *archive, err = filepath.Abs(*archive); err != nil {
				return err
			}
		}
		settings, err := c.Service().Configure(ctx, &recantpb.ConfigureRequest{
			ReplaceAfterS: uint64(*delay / time.Second), Archive: *archive, KeepLocalS: uint64(*keep / time.Second), Reason: *reason,
			LeastGroups: uint32(min(groups, math.MaxInt32)),
		})
		if err != nil {
			return err
		}
		return a.result(settings, func() {
			a.printf("A node is replaced after %s\n", time.Duration(settings.ReplaceAfterS)*time.Second)
			if settings.LeastGroups != 0 {
				a.printf("Groups are split until there are at least %d\n", settings.LeastGroups)
			}
			if settings.Archive != "" {
				a.printf("History moves to %s after %s\n", settings.Archive, time.Duration(settings.KeepLocalS)*time.Second)
			} else if *archive != "" || *keep != 0 {
				a.printf("No history moves to an archive\n")
			}
			for _, former := range settings.FormerArchives {
				a.printf("History is still read from %s\n", former)
			}
		})
	})
}
