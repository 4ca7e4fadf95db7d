//go:build unix

package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

// defaultPort is a node's HTTP port. It serves gRPC on the next one, and its peers on the one after.
const defaultPort = 7400

func (a *app) localCommand() *cobra.Command {
	start := &cobra.Command{
		Use: "start NAME", Short: "Start a stopped node, and return once it listens", Args: takes(1, 1),
		Long:    "Start a stopped node, and return once it listens. If its data folder is empty, it copies its shards from its peers.",
		Example: "  recant local start n2 --dir /tmp/recant --clock-offset 500ms",
	}
	offset := clockOffsetFlag(start)
	stop := &cobra.Command{
		Use: "stop NAME", Short: "Stop one node", Args: takes(1, 1), Example: "  recant local stop n2 --dir /tmp/recant",
	}
	down := &cobra.Command{
		Use: "down", Short: "Stop every node; the data stays", Args: takes(0, 0), Example: "  recant local down --dir /tmp/recant",
	}
	add := &cobra.Command{
		Use: "add", Short: "Start new nodes and have them join; shards then move to them", Args: takes(0, 0),
		Example: "  recant local add --dir /tmp/recant --nodes 3",
	}
	var count int
	countFlag(add.Flags(), &count, "nodes", "the `number` of nodes to add (default 1)")
	standby := add.Flags().Bool("standby", false, "have them join the standby")
	cmd := parent("local", "Run a cluster of separate processes on this machine",
		a.upCommand(),
		a.managing(add, func(ctx context.Context, c *local.Cluster, _ []string) error {
			if *standby {
				return c.AddStandby(ctx, max(count, 1))
			}
			return c.Add(ctx, max(count, 1))
		}),
		a.managing(start, func(ctx context.Context, c *local.Cluster, args []string) error {
			return c.Start(ctx, args[0], *offset)
		}),
		a.managing(stop, func(ctx context.Context, c *local.Cluster, args []string) error { return c.Stop(ctx, args[0]) }),
		a.managing(down, func(ctx context.Context, c *local.Cluster, _ []string) error { return c.Down(ctx) }),
	)
	cmd.PersistentFlags().StringVar(&a.target.dir, "dir", "", "the cluster's `folder` (or RECANT_DIR)")
	return cmd
}

func (a *app) localDir() (string, error) {
	dir := cmp.Or(a.target.dir, os.Getenv("RECANT_DIR"))
	if dir == "" {
		return "", recantpb.Invalidf("name the cluster's folder with --dir or RECANT_DIR")
	}
	return dir, nil
}

func (a *app) upCommand() *cobra.Command {
	var o local.Options
	cmd := &cobra.Command{
		Use: "up", Short: "Create or restart a cluster, and return when every shard takes writes", Args: takes(0, 0),
		Long: `Create a cluster in the folder, or start the stopped nodes of the one that is there, and return when
every shard takes writes. The nodes run until "recant local down". If they need a recovery, or one is
fenced, it says so and fails, and they go on running.

cluster.json in the folder lists the nodes, and has a token with every role.`,
		Example: `  recant local up --dir /tmp/recant
  recant local up --dir /tmp/five --nodes 5 --replicas 5 --base-port 7500
  recant local up --dir /tmp/regions --standby 3 --node-arg --region-delay=80ms`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Dir, err = a.localDir(); err != nil {
				return err
			}
			a.progressf("Starting the nodes")
			c, err := local.Up(cmd.Context(), o)
			if err != nil {
				return err
			}
			return a.printLocal(c)
		},
	}
	flags := cmd.Flags()
	countFlag(flags, &o.Nodes, "nodes", fmt.Sprintf("the `number` of nodes, up to %d (default %d)", local.MaxNodes, local.DefaultNodes))
	shapeFlags(flags, &o.Shards, &o.Replicas, &o.Groups)
	countFlag(flags, &o.Zones, "zones", "deal the nodes into this `number` of zones (default: each is its own)")
	flags.IntVar(&o.BasePort, "base-port", defaultPort, "the first `port` of a new cluster, which uses three a node; 0 picks free ones")
	flags.StringVar(&o.Cores, "cores", "", "confine all the nodes to these `cores`, such as 0-5 (Linux)")
	countFlag(flags, &o.Standby, "standby", "add a standby with this `number` of nodes, unless there is one")
	flags.StringVar(&o.StandbyCores, "standby-cores", "", "confine the standby's nodes to these other `cores`")
	flags.BoolVar(&o.Upgrade, "upgrade", false, upgradeUsage)
	flags.StringArrayVar(&o.NodeArgs, "node-arg", nil, "an `argument` for each \"recant node\", such as --cache=1GiB (repeatable)")
	return cmd
}

// managing makes cmd open the local cluster, run fn, and show the nodes.
func (a *app) managing(cmd *cobra.Command, fn func(context.Context, *local.Cluster, []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, err := a.localDir()
		if err != nil {
			return err
		}
		c, err := local.Open(dir)
		if err != nil {
			return err
		}
		a.progressf("Waiting for the nodes")
		if err := fn(cmd.Context(), c, args); err != nil {
			return err
		}
		return a.printLocal(c)
	}
	return cmd
}

// printLocal shows the nodes. It leaves the token out, since output ends up in logs.
func (a *app) printLocal(c *local.Cluster) error {
	type node struct {
		Node    local.Node `json:",embed"`
		Running bool       `json:"running"`
	}
	var nodes []node
	rows := [][]string{heading("node", "state", "http", "grpc", "pid")}
	for _, n := range c.Nodes {
		running, err := c.Running(n.Name)
		if err != nil {
			return err
		}
		state, pid := "stopped", "-"
		if running {
			state, pid = "running", fmt.Sprint(n.PID)
		}
		nodes, rows = append(nodes, node{n, running}), append(rows, []string{n.Name, state, n.HTTP, n.GRPC, pid})
	}
	return a.result(struct {
		Dir   string `json:"dir"`
		Nodes []node `json:"nodes"`
	}{c.Dir, nodes}, func() { a.printTable(rows) })
}
