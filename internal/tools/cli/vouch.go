package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) vouchCommand() *cobra.Command {
	var req recantpb.VouchRequest
	cmd := &cobra.Command{
		Use: "vouch NODE|--all", Short: "Declare that rebooted disks are intact, and recover at once if nothing is then lost",
		Long: `After a reboot a node cannot tell its own disk from an older copy, so its replicas wait to hear from
the other members. If one of those is gone, this plans a recovery and applies it in one step. It does nothing
if no shard waits. If the plan has a gap, it prints the plan and fails; see "recant cluster recover".

Naming a node does the same as --all: it vouches for every disk that waits. If one of them is in fact an
older copy, acknowledged writes can be lost.`,
		Example: `  recant cluster status
  recant cluster vouch --all --reason "power cut; n3 is destroyed; same disks"
  recant cluster vouch n2 --reason "rebooted; same disk"`,
		Args: func(_ *cobra.Command, args []string) error {
			if req.All && len(args) > 0 || !req.All && len(args) != 1 {
				return errors.New("name one node, or pass --all")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&req.All, "all", false, "vouch for every node that is up and waiting")
	reasonFlag(cmd.Flags(), &req.Reason)
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if !req.All {
			req.Node = args[0]
		}
		reply, err := c.Service().Vouch(ctx, &req)
		if err != nil && strings.Contains(err.Error(), recantpb.VouchWouldLose) {
			return cmp.Or(a.showPlan(ctx, c, nil), errors.New(recantpb.VouchWouldLose+", so a vouch is not enough"))
		} else if err != nil {
			return err
		}
		return a.result(reply, func() { a.printVouch(reply) })
	})
}

func (a *app) printVouch(reply *recantpb.VouchResponse) {
	if len(reply.Nodes) == 0 {
		a.printf("No node is waiting\n")
		return
	}
	a.printf("%s on %s stopped waiting\n", counted(reply.Shards, "shard"), strings.Join(reply.Nodes, ", "))
	if reply.Risk != "" {
		a.notef("%s", reply.Risk)
	}
}
