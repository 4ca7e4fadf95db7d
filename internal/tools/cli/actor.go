package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) actorCommand() *cobra.Command {
	return parent("actor", "Stop and allow an actor's writes",
		a.suspensionCommand(true, &cobra.Command{
			Use: "suspend ACTOR", Short: "Make every shard refuse an actor's writes",
			Example: `  recant actor suspend rate-fix-7 --reason "wrong rate table"`,
		}),
		a.suspensionCommand(false, &cobra.Command{
			Use: "resume ACTOR", Short: "Let a suspended actor write again",
			Example: `  recant actor resume rate-fix-7 --reason "fixed"`,
		}),
		a.calling(&cobra.Command{Use: "list", Short: "List the suspended actors", Args: takes(0, 0), Example: "  recant actor list"}, a.listSuspensions),
	)
}

func (a *app) suspensionCommand(suspend bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = takes(1, 1)
	reason := reasonFlag(cmd.Flags(), new(string))
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reply, err := c.Service().SetSuspension(ctx, &recantpb.SetSuspensionRequest{Actor: args[0], Suspended: suspend, Reason: *reason})
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			if reply.Suspended {
				a.printf("%s is suspended\n", reply.Actor)
				a.notef("If %s is an operator, it can still issue tokens, start rollbacks and lift this. To stop those too: %s",
					reply.Actor, a.nextCommand("token revoke", nil, flagWords("--subject", reply.Actor)...))
			} else {
				a.printf("%s may write\n", reply.Actor)
			}
			a.noteStandby(reply.Standby)
		})
	})
}

func (a *app) listSuspensions(ctx context.Context, c *client.Client, _ []string) error {
	reply, err := c.Service().ListSuspensions(ctx, &recantpb.ListSuspensionsRequest{})
	if err != nil {
		return err
	}
	return a.result(reply, func() {
		rows := [][]string{heading("actor", "suspended_at", "by", "reason")}
		for _, s := range reply.Suspensions {
			rows = append(rows, []string{s.Actor, timeText(s.Version), s.By, s.Reason})
		}
		if len(rows) == 1 {
			a.notef("No actor is suspended.")
		} else {
			a.printTable(rows)
		}
	})
}
