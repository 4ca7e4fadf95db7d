package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) tokenCommand() *cobra.Command {
	var req recantpb.IssueTokenRequest
	issue := &cobra.Command{
		Use: "issue SUBJECT", Short: "Print a new token, whose changes are recorded under SUBJECT", Args: takes(1, 1),
		Example: `  recant token issue rate-fix-7 --role writer --prefix policy/ --ttl 8h
  recant token issue staff-app --role writer,delegate --ttl 720h`,
	}
	issue.Flags().StringSliceVar(&req.Roles, "role", nil, "`roles` to grant: "+auth.JoinRoles(auth.AllRoles, ", "))
	issue.Flags().StringArrayVar(&req.Prefixes, "prefix", nil, "limit it to keys that begin with this `text` (repeatable)")
	ttl := issue.Flags().Duration("ttl", 24*time.Hour, "how long it lasts")
	return parent("token", "Issue and revoke tokens", a.revokeCommand(), a.rotateCommand(), a.retireCommand(), a.providerCommand(), a.calling(issue, func(ctx context.Context, c *client.Client, args []string) error {
		if *ttl < time.Second {
			return recantpb.Invalidf("--ttl must be at least 1s")
		}
		req.Subject, req.TtlS = args[0], uint64(*ttl/time.Second)
		reply, err := c.Service().IssueToken(ctx, &req)
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			a.printf("%s\n", reply.Token)
			a.notef("Token %s expires at %s.", reply.Id, time.Unix(reply.ExpiresUnixS, 0).UTC().Format(time.RFC3339))
		})
	}))
}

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
	reason := cmd.Flags().String("reason", "", "`text` that says why, kept in history")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		reply, err := c.Service().SetSuspension(ctx, &recantpb.SetSuspensionRequest{Actor: args[0], Suspended: suspend, Reason: *reason})
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			if reply.Suspended {
				a.printf("%s is suspended\n", reply.Actor)
			} else {
				a.printf("%s may write\n", reply.Actor)
			}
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
			if s.Suspended {
				rows = append(rows, []string{s.Actor, timeText(s.Version), s.By, s.Reason})
			}
		}
		if len(rows) == 1 {
			a.notef("No actor is suspended.")
		} else {
			a.printTable(rows)
		}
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
	reason := cmd.Flags().String("reason", "", "`text` that says why, kept in history")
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
