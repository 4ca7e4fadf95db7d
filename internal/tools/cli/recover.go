package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) recoverCommand() *cobra.Command {
	var req recantpb.RecoverRequest
	cmd := &cobra.Command{
		Use: "recover [--apply PLAN]", Short: "Plan how to go on without nodes that the shards wait for, or apply that plan",
		Long: `Without --apply, print a plan and change nothing. It lists the nodes that go on, and gives each shard a verdict:

  proved   every acknowledged write is kept
  vouched  so it is, if the named disks are not older copies
  gap      writes after the time shown may be lost

Applying it pauses all shards for a moment, and begins a new epoch. Every other node is fenced: if it
returns, it saves what only it holds to a salvage file, and serves again only once it has been refilled.
If the command is interrupted, repeat it.`,
		Example: `  recant cluster recover
  recant cluster recover --apply 5f1c09e2a7b3d864 --reason "power cut; n3 is destroyed"
  recant cluster recover --apply 0b7e44c1d9a25f30 --accept-loss --reason "n2 and n3 burned"`,
		Args: func(cmd *cobra.Command, args []string) error {
			if req.Plan == "" && (req.AcceptLoss || cmd.Flags().Changed("apply")) {
				return errors.New(`give --apply the ID of a plan; "recant cluster recover" prints one`)
			}
			return takes(0, 0)(cmd, args)
		},
	}
	cmd.Flags().StringVar(&req.Plan, "apply", "", "apply the `plan` with this ID, or the one in a file that --json wrote")
	cmd.Flags().BoolVar(&req.AcceptLoss, "accept-loss", false, "apply it even though it has a gap")
	cmd.Flags().StringSliceVar(&req.LeaveOut, "leave-out", nil, "fence these `nodes` although they answer")
	reasonFlag(cmd.Flags(), &req.Reason)
	return a.changing(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		if req.Plan == "" {
			return a.showPlan(ctx, c, req.LeaveOut)
		}
		var err error
		if req.Plan, err = planID(req.Plan); err != nil {
			return err
		}
		reply, err := c.Recover(ctx, &req)
		if err != nil {
			return err
		}
		return errors.Join(a.result(reply, func() { a.printRecovered(reply) }), a.target.keepToken(ctx, reply.Token))
	})
}

// keepToken lets a local cluster's folder go on working, if its own token has been replaced.
func (t target) keepToken(ctx context.Context, token string) error {
	if token == "" || t.dir == "" && t.addrList() != "" {
		return nil
	}
	config, err := t.config(ctx)
	if err != nil {
		return err
	}
	return replaceLocalToken(cmp.Or(t.dir, os.Getenv("RECANT_DIR")), config.Token, token)
}

// planID takes anything that is not a file's name for an ID.
func planID(given string) (string, error) {
	text, err := os.ReadFile(given)
	if errors.Is(err, os.ErrNotExist) {
		return given, nil
	}
	var saved struct {
		ID string `json:"id"`
	}
	if err == nil && (json.Unmarshal(text, &saved) != nil || saved.ID == "") {
		if _, err := fmt.Sscanf(string(text), "Plan %s", &saved.ID); err != nil {
			return "", fmt.Errorf(`%s is not a plan that "recant cluster recover" printed`, given)
		}
	}
	return saved.ID, err
}

func (a *app) showPlan(ctx context.Context, c *client.Client, leaveOut []string) error {
	plan, err := c.PlanRecovery(ctx, leaveOut...)
	if err != nil {
		return err
	}
	return a.result(plan, func() {
		a.printf("Plan %s would begin epoch %d\n\n", plan.Id, plan.Epoch)
		a.printPlan(plan)
		apply := []string{"--apply", plan.Id}
		if len(leaveOut) > 0 {
			apply = append(apply, "--leave-out", strings.Join(leaveOut, ","))
		}
		if plan.Loses {
			apply = append(apply, "--accept-loss")
		}
		for _, caution := range cautionsOf(plan) {
			a.printf("\n%s\n", caution)
		}
		a.notef("\nNothing has changed. To apply the plan:\n  %s", a.nextCommand("cluster recover", nil, append(apply, "--reason", "TEXT")...))
	})
}

func cautionsOf(plan *recantpb.RecoveryPlan) (cautions []string) {
	add := func(holds bool, text string) {
		if holds {
			cautions = append(cautions, text)
		}
	}
	add(!slices.ContainsFunc(plan.Groups, func(g *recantpb.GroupPlan) bool { return g.Verdict != "proved" }),
		`Nothing is lost. But if "recant cluster status" shows a leader for every shard and the control group, no recovery is needed.`)
	add(plan.Loses, "Acknowledged writes may be lost, and so may suspensions and rollbacks. If a missing node can come back with its disk, start it and plan again.")
	add(plan.Loses && len(plan.Fenced) > 0, "Make sure that the nodes to be fenced are stopped. Most of a shard's replicas, running out of reach, would go on serving.")
	add(plan.VoidsTokens, "A revocation may be lost, so every token will be void. The command will print a new one for you.")
	add(plan.Finalizes, "It also finalizes the upgrade, so the last release cannot be put back.")
	return cautions
}

func (a *app) printPlan(plan *recantpb.RecoveryPlan) {
	a.printTable([][]string{{"Going on:", strings.Join(plan.Nodes, ", ")}, {"Fenced:", cmp.Or(strings.Join(plan.Fenced, ", "), "none")}})
	rows := [][]string{heading("shards", "verdict", "from", "replicas", "note")}
	for _, g := range plan.Groups {
		rows = append(rows, []string{fmt.Sprint(g.FirstShard, "-", g.LastShard), g.Verdict, g.Source, strings.Join(g.Replicas, ", "), noteOn(g)})
	}
	a.printf("\n")
	a.printTable(rows)
}

func noteOn(g *recantpb.GroupPlan) string {
	when := func(version uint64) string { return client.Version(version).Time().UTC().Format(time.RFC3339) }
	var notes []string
	switch {
	case len(g.Trusted) > 0:
		notes = append(notes, "if these disks are intact: "+strings.Join(g.Trusted, ", "))
	case g.Why != "" && g.KeptTo == 0:
		notes = append(notes, "from the start, as "+g.Why)
	case g.Why != "":
		notes = append(notes, "after "+when(g.KeptTo)+", as "+g.Why)
	}
	if g.LacksHistoryTo != 0 {
		notes = append(notes, "no node in reach has all the history before "+when(g.LacksHistoryTo)+", so records from before then may be unreadable until a disk that has it returns")
	}
	return strings.Join(notes, "; ")
}

func (a *app) printRecovered(reply *recantpb.RecoverResponse) {
	a.printf("Epoch %d has begun, and every shard serves\n\n", reply.Plan.Epoch)
	a.printPlan(reply.Plan)
	a.printAfterRecovery(reply)
}

func (a *app) printAfterRecovery(reply *recantpb.RecoverResponse) {
	if reply.Token != "" {
		a.printf("\nEvery earlier token is void. Issue new ones with this, which takes the place of yours:\n%s\n", reply.Token)
	}
	if reply.Plan.Loses {
		a.notef("\nA suspension, a rollback or another order from after the times shown may be lost too. Check for those, and give them again.")
		a.notef("\nA rollback now lists, as its conflicts, the records that were built on lost writes:\n  %s", a.nextCommand("rollback list", nil))
	}
}
