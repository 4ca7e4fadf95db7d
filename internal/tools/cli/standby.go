package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) standbyCommand() *cobra.Command {
	cmd := parent("standby", "Watch the standby in another region, and have it serve", a.standbyStatusCommand(), a.takeoverCommand(), a.switchCommand())
	cmd.Long = `Watch the standby in another region, and have it serve. Its nodes join as any others, with one more flag:

  recant node --dir /var/lib/recant/s1 --join db1.example.com --name s1 --host far1.example.com --standby`
	return cmd
}

var errNoStandby = recantpb.Errorf(client.CodeNotFound, `the cluster has no standby; its nodes join with "recant node --join ADDRESS --standby"`)

func (a *app) standbyStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Show how far the standby lags, and whether it could take over", Args: takes(0, 0), Example: "  recant standby status",
	}
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := c.Service().Status(ctx, &recantpb.StatusRequest{})
		if err != nil {
			return err
		} else if status.Standby == nil {
			return errNoStandby
		}
		return a.result(status.Standby, func() {
			a.printf("%s\n\n", describeStandby(status.Standby))
			a.printTable(nodeTable(slices.DeleteFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return !n.Standby })))
		})
	})
}

func describeStandby(s *recantpb.StandbyStatus) string {
	if !s.Ready {
		return fmt.Sprintf("The standby could not take over now, as %s.", s.Lacking)
	}
	has := fmt.Sprintf("It has every change up to %s, which was %.2f s ago.", exactTime(s.Cut), s.LagS)
	if s.Incomplete != "" {
		return fmt.Sprintf("The standby is not whole: %s. %s A takeover would keep those.", s.Incomplete, has)
	}
	return "The standby could take over. " + has
}

func exactTime(version uint64) string {
	return client.Version(version).Time().UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

func (a *app) takeoverCommand() *cobra.Command {
	req := recantpb.RecoverRequest{Shift: recantpb.ShiftTakeover}
	cmd := &cobra.Command{
		Use: "takeover [--apply PLAN]", Short: "Show what would be lost if the standby took over from a lost region, or have it do that",
		Long: `Without --apply, print what would be lost and change nothing.

The standby keeps all that was committed up to one moment, its cut, and nothing later. The other region is fenced
once it hears of that, and until then nothing can stop it from serving, so stop its nodes first if you can.
If the command is interrupted, repeat it. While the other region serves, use "recant standby switch".`,
		Example: `  recant standby takeover --addr far1.example.com:7401
  recant standby takeover --addr far1.example.com:7401 --apply 5f1c09e2a7b3d864 --tokens keep --reason "east is flooded"`,
		Args: func(cmd *cobra.Command, args []string) error {
			if req.Plan == "" && (req.Tokens != "" || cmd.Flags().Changed("apply")) {
				return errors.New(`give --apply the ID of a plan; "recant standby takeover" prints one`)
			} else if req.Plan != "" && req.Tokens != recantpb.TokensKeep && req.Tokens != recantpb.TokensVoid {
				return errors.New("a revocation after the cut may be lost, so choose: --tokens keep, or --tokens void")
			}
			return takes(0, 0)(cmd, args)
		},
	}
	cmd.Flags().StringVar(&req.Plan, "apply", "", "accept the loss, and apply the `plan` with this ID, or the one in a file that --json wrote")
	cmd.Flags().StringVar(&req.Tokens, "tokens", "", "with --apply: `keep` every earlier token good, or void them all")
	reasonFlag(cmd.Flags(), &req.Reason)
	return a.changing(cmd, func(ctx context.Context, c *client.Client, _ []string) (err error) {
		if req.Plan == "" {
			return a.showTakeover(ctx, c)
		}
		if req.Plan, err = planID(req.Plan); err != nil {
			return err
		}
		req.AcceptLoss = true
		reply, err := c.Recover(ctx, &req)
		if err != nil {
			return err
		}
		return errors.Join(a.result(reply, func() { a.printTakenOver(reply) }), a.target.keepToken(ctx, reply.Token))
	})
}

func (a *app) showTakeover(ctx context.Context, c *client.Client) error {
	plan, err := c.Service().PlanRecovery(ctx, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftTakeover})
	if err != nil {
		return err
	}
	return a.result(plan, func() {
		a.printf("Plan %s would begin epoch %d\n\n", plan.Id, plan.Epoch)
		a.printTable([][]string{
			{"Going on:", strings.Join(plan.Nodes, ", ")}, {"Fenced:", strings.Join(plan.Fenced, ", ")},
			{"Kept:", "all that was committed up to " + exactTime(plan.Cut)},
			{"Lost:", fmt.Sprintf("whatever the other region has taken in the %s since", time.Duration(plan.LagS*float64(time.Second)).Round(10*time.Millisecond))},
		})
		if plan.VoidsTokens {
			a.printf("\nThe standby is fenced, so this gives up the epochs that went on without it. No earlier token will work, whichever you choose.\n")
		}
		a.printf("\nA revocation or a suspension from that span is lost too, unless its reply said that the standby had it.\n" +
			"With --tokens keep, such a token works again until you revoke it anew. With --tokens void, no earlier token works.\n" +
			"\nMake sure that the other region is stopped. Out of reach, it would go on serving, and all that it took would be lost.\n")
		a.notef("\nNothing has changed. To apply the plan:\n  %s", a.nextCommand("standby takeover", nil, "--apply", plan.Id, "--tokens", "keep", "--reason", "TEXT"))
	})
}

func (a *app) printTakenOver(reply *recantpb.RecoverResponse) {
	a.printf("Epoch %d has begun. %s serve every shard, with all that was committed up to %s\n", reply.Plan.Epoch, strings.Join(reply.Plan.Nodes, ", "), exactTime(reply.Plan.Cut))
	a.printAfterRecovery(reply)
}

func (a *app) switchCommand() *cobra.Command {
	req := recantpb.RecoverRequest{Shift: recantpb.ShiftSwitch}
	cmd := &cobra.Command{
		Use: "switch NODE", Short: "Have the region of a node serve, and the other stand by; nothing is lost", Args: takes(1, 1),
		Long: `Have the region of a node serve, and the other become its standby. Calls wait for a few seconds, and nothing is lost.
Tokens and cursors stay good. If that region serves already, nothing is done, so the command is safe to repeat.`,
		Example: `  recant standby switch s1 --reason "maintenance in east"
  recant standby switch n1 --reason "and back"`,
	}
	reasonFlag(cmd.Flags(), &req.Reason)
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := c.Service().Status(ctx, &recantpb.StatusRequest{})
		if err != nil {
			return err
		}
		i := slices.IndexFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return n.Name == args[0] })
		switch {
		case status.Standby == nil:
			return errNoStandby
		case i < 0:
			return recantpb.Errorf(client.CodeNotFound, "there is no node named %.100q", args[0])
		case !status.Nodes[i].Standby:
			return a.result(&recantpb.RecoverResponse{}, func() { a.printf("The region of %s serves already\n", args[0]) })
		}
		plan, err := c.Service().PlanRecovery(ctx, &recantpb.PlanRecoveryRequest{Shift: req.Shift})
		if err != nil {
			return err
		} else if plan.Epoch <= status.Epoch || !slices.ContainsFunc(plan.Groups[0].Replicas, func(name string) bool { return standsBy(status, name) }) {
			return recantpb.Errorf(client.CodeUnavailable, "the regions have just changed places, so nothing was done; repeat the command")
		}
		req.Plan = plan.Id
		reply, err := c.Recover(ctx, &req)
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			a.printf("Epoch %d has begun, and nothing is lost. The region of %s serves every shard\n", reply.Plan.Epoch, args[0])
			if len(reply.Plan.Fenced) > 0 {
				a.printf("\nThese were out of reach, and will empty and refill themselves: %s\n", strings.Join(reply.Plan.Fenced, ", "))
			}
		})
	})
}

func standsBy(status *recantpb.StatusResponse, node string) bool {
	return slices.ContainsFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return n.Name == node && n.Standby })
}

// noteStandby follows the reply to a revocation or a suspension.
func (a *app) noteStandby(says string) {
	switch says {
	case recantpb.StandbyHasIt:
		a.printf("The standby has this too\n")
	case recantpb.StandbyMayLackIt:
		a.printf("This holds now, but the standby has not confirmed it. After a takeover, check it and give it again\n")
	}
}
