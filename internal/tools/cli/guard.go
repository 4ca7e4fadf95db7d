package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) guardCommand() *cobra.Command {
	remove := &cobra.Command{Use: "remove NAME", Short: "Remove a guard", Args: takes(1, 1), Example: "  recant guard remove premium-ratio"}
	reason := reasonFlag(remove.Flags(), new(string))
	return parent("guard", "Stop bad writes by a rule or a limit",
		a.addGuardCommand(),
		a.calling(&cobra.Command{Use: "list", Short: "List the guards, with their breaches", Args: takes(0, 0), Example: "  recant guard list"}, a.listGuards),
		a.changing(remove, func(ctx context.Context, c *client.Client, args []string) error {
			reply, err := c.Service().DeleteGuard(ctx, &recantpb.DeleteGuardRequest{Name: args[0], Reason: *reason})
			if err != nil {
				return err
			}
			return a.result(reply, func() { a.printf("%s is removed\n", args[0]) })
		}),
		a.tryGuardCommand(),
	)
}

func guardFlags(flags *pflag.FlagSet) *recantpb.Guard {
	g := &recantpb.Guard{}
	flags.Func("prefix", "judge the keys that begin with this `text`", func(text string) error { g.Prefix = &text; return nil })
	flags.BoolFunc("all-keys", "judge every record", func(text string) error {
		all, err := strconv.ParseBool(text)
		if all && g.Prefix == nil {
			g.Prefix = new("")
		}
		return err
	})
	flags.StringVar(&g.Rule, "rule", "", "an `expression` in CEL over before, after, key, actor, run and conditional, which must be true")
	flags.Func("actor", "judge only this `actor` or delegate (repeatable)", func(name string) error {
		g.Actors = &recantpb.ActorList{Names: append(g.Actors.GetNames(), name)}
		return nil
	})
	limitFlag := func(into **uint64, name, usage string) {
		flags.Func(name, usage, func(text string) error {
			most, err := strconv.ParseUint(text, 10, 64)
			if *into = &most; err != nil || most == 0 {
				return errors.New("it must be a whole number, at least 1")
			}
			return nil
		})
	}
	limitFlag(&g.MaxChangesPerRun, "max-changes-per-run", "allow each run of an actor this `number` of changes")
	limitFlag(&g.MaxChangesPerHour, "max-changes-per-hour", "allow each actor this `number` of changes in an hour")
	enumFlag(flags, &g.Mode, "mode", "what comes of a breach: warn, refuse or suspend (default refuse)")
	return g
}

func needsOnePrefix(cmd *cobra.Command) {
	cmd.MarkFlagsOneRequired("prefix", "all-keys")
	cmd.MarkFlagsMutuallyExclusive("prefix", "all-keys")
}

const exampleRule = `'before == null || after == null || after.premium <= before.premium * 1.5'`

func (a *app) addGuardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "add NAME", Short: "Add a guard, or replace the one of that name", Args: takes(1, 1),
		Example: "  recant guard add premium-ratio --prefix policy/ --rule " + exampleRule + `
  recant guard add job-size --prefix policy/ --actor rate-fix-7 --max-changes-per-run 20000 --mode suspend`,
	}
	req := &recantpb.SetGuardRequest{Guard: guardFlags(cmd.Flags())}
	reasonFlag(cmd.Flags(), &req.Reason)
	needsOnePrefix(cmd)
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		req.Guard.Name = args[0]
		g, err := c.Service().SetGuard(ctx, req)
		if err != nil {
			return err
		}
		return a.result(g, func() { a.printf("%s holds in every shard, and will %s\n", g.Name, apijson.Name(g.Mode)) })
	})
}

// demands says what a guard asks of a change.
func demands(g *recantpb.Guard) string {
	var parts []string
	if g.Rule != "" {
		parts = append(parts, g.Rule)
	}
	if g.MaxChangesPerRun != nil {
		parts = append(parts, fmt.Sprintf("at most %d changes a run", *g.MaxChangesPerRun))
	}
	if g.MaxChangesPerHour != nil {
		parts = append(parts, fmt.Sprintf("at most %d changes an hour", *g.MaxChangesPerHour))
	}
	if g.Actors != nil {
		parts = append(parts, "only for "+strings.Join(g.Actors.Names, ", "))
	}
	return strings.Join(parts, "; ")
}

func (a *app) listGuards(ctx context.Context, c *client.Client, _ []string) error {
	reply, err := c.Service().ListGuards(ctx, &recantpb.ListGuardsRequest{})
	if err != nil {
		return err
	}
	return a.result(reply, func() {
		if len(reply.Guards) == 0 {
			a.notef("There is no guard.")
			return
		}
		rows, breaches := [][]string{heading("name", "prefix", "mode", "breaches", "demands")}, [][]string{heading("guard", "last_breach", "actor", "run", "key", "why")}
		for _, g := range reply.Guards {
			count := ""
			if g.Breaches != nil {
				count = strconv.FormatUint(g.Breaches.Count, 10)
			}
			if g.Breaches.GetPartial() {
				count += " or more"
			}
			rows = append(rows, []string{g.Name, g.GetPrefix(), apijson.Name(g.Mode), count, demands(g)})
			if b := g.Breaches.GetLast(); b != nil {
				breaches = append(breaches, []string{g.Name, timeText(b.At), b.Actor, b.Run, b.Key, b.Why})
			}
		}
		if a.printTable(rows); len(breaches) > 1 {
			a.printf("\n")
			a.printTable(breaches)
		}
	})
}

func (a *app) tryGuardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "try", Short: "Show which runs a guard would have stopped, and write nothing", Args: takes(0, 0),
		Example: "  recant guard try --from 2027-01-01 --prefix policy/ --rule " + exampleRule,
	}
	req, times := &recantpb.TryGuardRequest{Guard: guardFlags(cmd.Flags())}, &recantpb.Selector{}
	rangeFlags(cmd.Flags(), times)
	needsOnePrefix(cmd)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		req.From, req.To = times.From, times.To
		trial, err := c.Service().TryGuard(ctx, req)
		if err != nil {
			return err
		}
		return a.result(trial, func() {
			a.printf("%d of %d changes would have breached it\n", trial.Breaches, trial.Total)
			rows := [][]string{heading("actor", "run", "changes", "broke_rule", "over_limit", "first_key", "why")}
			for _, r := range trial.Runs {
				rows = append(rows, []string{r.Actor, r.Run, fmt.Sprint(r.Changes), fmt.Sprint(r.BrokeRule), fmt.Sprint(r.OverLimit), r.First.GetKey(), r.First.GetWhy()})
			}
			if len(rows) > 1 {
				a.printTable(rows)
			}
			if trial.RunsOmitted > 0 {
				a.notef("%d more runs have fewer breaches.", trial.RunsOmitted)
			}
		})
	})
}
