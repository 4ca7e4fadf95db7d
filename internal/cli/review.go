package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// tableNames is how many actors or fields a table's cell shows.
const tableNames = 8

func namesText(names []string) string {
	text := strings.Join(names[:min(len(names), tableNames)], ", ")
	if more := len(names) - tableNames; more > 0 {
		text += fmt.Sprintf(", and %d more", more)
	}
	return cmp.Or(text, "(none)")
}

func (a *app) groupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "groups ID|last", Short: "Count a rollback's conflicts by what they have in common", Args: takes(1, 1),
		Long: `Count a rollback's conflicts by what they have in common, the largest group first.

An "edited" key was changed after the bad change; a "derived" one was built on another key's bad value.
The facets actors and fields are those of the later changes. To pick out such a group in another
command, give its actors and fields with --match exact.`,
		Example: `  recant conflicts groups last --state open
  recant conflicts groups ID --mergeable --by actors,fields
  recant conflicts groups ID --by prefix,kind`,
	}
	req, flags := &recantpb.GroupConflictsRequest{Filter: conflictFilterFlags(cmd)}, cmd.Flags()
	by := flags.String("by", "kind,state,mergeable", "the `facets`, of kind, state, prefix, actors, fields, target_fields and mergeable")
	flags.Uint32Var(&req.Limit, "limit", recantpb.DefaultPageRows, "show at most this many `groups`")
	boundFlag(flags, &req.AsOf, "as-of", "the conflicts as they were at this `time` or version")
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		if req.By, err = apijson.ParseFacets(*by); err != nil {
			return err
		}
		req.Id = args[0]
		a.progressf("reading the conflicts")
		reply, err := c.GroupConflicts(ctx, req)
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			a.printGroups(req.By, reply)
			a.noteOpenGroup(req.Id, reply.Groups)
		})
	})
}

func (a *app) printGroups(by []recantpb.Facet, reply *recantpb.GroupConflictsResponse) {
	columns := []string{"count"}
	for _, facet := range by {
		columns = append(columns, apijson.Name(facet))
	}
	rows := [][]string{heading(append(columns, "example")...)}
	for _, g := range reply.Groups {
		cells := map[recantpb.Facet]string{
			recantpb.Facet_FACET_KIND: apijson.Name(g.Kind), recantpb.Facet_FACET_STATE: apijson.Name(g.State),
			recantpb.Facet_FACET_PREFIX: cmp.Or(g.Prefix, "(none)"), recantpb.Facet_FACET_MERGEABLE: fmt.Sprint(g.GetMergeable()),
			recantpb.Facet_FACET_ACTORS: namesText(g.Actors), recantpb.Facet_FACET_FIELDS: namesText(g.Fields),
			recantpb.Facet_FACET_TARGET_FIELDS: namesText(g.TargetFields),
		}
		row := []string{fmt.Sprint(g.Count)}
		for _, facet := range by {
			row = append(row, cells[facet])
		}
		rows = append(rows, append(row, g.Example))
	}
	if len(reply.Groups) > 0 {
		a.printTable(rows)
	}
	a.notef("%s as of %s.", counted(reply.Total, "conflict"), versionText(reply.AsOf))
	if reply.Other > 0 {
		a.notef("%d of them are in groups past --limit.", reply.Other)
	}
}

// noteOpenGroup says how to go on, if the groups show that a conflict is open.
func (a *app) noteOpenGroup(id string, groups []*recantpb.ConflictGroup) {
	for _, g := range groups {
		if g.State == recantpb.ConflictState_CONFLICT_STATE_OPEN {
			a.notef("Look at one with: recant conflicts show %s %s", shellWord(id), shellWord(g.Example))
			a.notef("Split the groups with --by actors,fields. To settle one, see: recant conflicts resolve --help")
			return
		}
	}
}

func (a *app) pathCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "path ID|last KEY", Short: "Trace a conflict back to the bad change, one read at a time", Args: takes(2, 2),
		Example: "  recant conflicts path last invoice/3",
	}
	options := listFlags(cmd)
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printList(a, options, list[*recantpb.PathStep]{
			name: "steps",
			fetch: func(cursor string, limit uint32) (page[*recantpb.PathStep], error) {
				reply, err := c.Service().GetConflictPath(ctx, &recantpb.GetConflictPathRequest{Id: args[0], Key: args[1], Cursor: cursor, Limit: limit})
				return page[*recantpb.PathStep]{reply.GetAsOf(), reply.GetSteps(), reply.GetCursor()}, err
			},
			columns: []string{"time", "version", "key", "actor", "op", "note"},
			cells: func(s *recantpb.PathStep) []string {
				note := "built on the next"
				if s.Target {
					note = "the bad change"
				} else if s.Omitted > 0 {
					note += ", through " + counted(s.Omitted, "more edit")
				}
				return []string{timeText(s.Version), versionText(s.Version), s.Key, s.Actor, apijson.Name(s.Op), note}
			},
		})
	})
}

func (a *app) previewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "preview ID|last", Short: "Show what a rollback is aimed at: samples, fields, and who has edited since", Args: takes(1, 1),
		Example: "  recant rollback preview last",
	}
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		a.progressf("reading the targets and conflicts")
		p, err := c.Preview(ctx, args[0])
		if err != nil {
			return err
		}
		return a.result(p, func() {
			a.printStatus(p.Rollback)
			a.printPreview(p)
			a.noteNextSteps(p.Rollback)
		})
	})
}

// followPlan waits for a plan, and prints its status and its preview.
func (a *app) followPlan(ctx context.Context, c *client.Client, status *recantpb.Rollback) error {
	return a.followWith(ctx, c, status, true, func(r *recantpb.Rollback) {
		a.printStatus(r)
		a.progressf("reading the targets and conflicts")
		if p, err := c.Preview(ctx, r.Id); err == nil {
			a.printPreview(p)
		} else {
			a.notef("There is no preview: %s", err.Error())
		}
		a.noteNextSteps(r)
	})
}

func countsText(counts []*recantpb.NameCount) string {
	var names []string
	for _, n := range counts {
		names = append(names, fmt.Sprintf("%s (%d)", n.Name, n.Count))
	}
	return namesText(names)
}

func (a *app) printPreview(p *recantpb.Preview) {
	if len(p.Samples) == 0 {
		return
	}
	fields := countsText(p.TargetFields)
	if p.Sampled < p.Rollback.GetCounts().GetKeys() {
		fields += ", in a sample of " + counted(p.Sampled, "key")
	}
	a.printf("\n")
	a.printTable([][]string{
		{"Fields changed", fields}, {"Later actors", countsText(p.LaterActors)}, {"Later fields", countsText(p.LaterFields)},
		{"Can be merged", counted(p.Mergeable, "conflict")},
	})
	a.printf("\nSamples:\n")
	rows := [][]string{heading("key", "outcome", "actor", "change")}
	for _, s := range p.Samples {
		var parts []string
		for _, d := range s.Differences {
			part := shorten(d.Field, tableValueChars)
			if len(d.Before)+len(d.After) > 0 { // only some roles get the values
				part += ": " + valueText(d.Before, tableFieldChars) + " → " + valueText(d.After, tableFieldChars)
			}
			parts = append(parts, part)
		}
		rows = append(rows, []string{s.Key, apijson.Name(s.Outcome), s.Actor, namesText(parts)})
	}
	a.printTable(rows)
}

func (a *app) secondOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "second-operator [on|off]", Short: "Show or set whether a rollback takes two operators", Args: takes(0, 1),
		Long: `Show or set whether a rollback takes two operators. While this is on, a rollback must begin as a plan,
and someone other than its planner must start it. Each change of the setting is kept in history.`,
		Example: `  recant rollback second-operator on --reason "change policy 12"
  recant history _setting/second_operator`,
	}
	reason := cmd.Flags().String("reason", "", "`text` that says why, kept in history")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var setting *recantpb.SecondOperator
		switch {
		case len(args) == 0:
			setting, err = c.Service().GetSecondOperator(ctx, &recantpb.GetSecondOperatorRequest{})
		case slices.Contains([]string{"on", "off"}, args[0]):
			setting, err = c.Service().SetSecondOperator(ctx, &recantpb.SetSecondOperatorRequest{Required: args[0] == "on", Reason: *reason})
		default:
			err = recantpb.Invalidf("%.40q is not on or off", args[0])
		}
		if err != nil {
			return err
		}
		return a.result(setting, func() {
			a.printf("%s\n", map[bool]string{true: "on", false: "off"}[setting.Required])
			if setting.Version != 0 {
				a.notef("set by %s at %s", setting.By, timeText(setting.Version))
			}
		})
	})
}

// noteConflicts warns that a record which was just read may be built on a bad value.
func (a *app) noteConflicts(r *recantpb.Record) {
	for _, id := range r.OpenConflicts {
		a.notef("This record has an open conflict: recant conflicts show %s %s", shellWord(id), shellWord(r.Key))
	}
}
