package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) groupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "groups ID|last", Short: "Count a rollback's conflicts by what they have in common", Args: takes(1, 1),
		Long: `Count a rollback's conflicts by what they have in common, the largest group first.

An "edited" key was changed after the bad change; a "derived" one was built on another key's bad value.
A "linked" one was left because its transaction could not be undone whole.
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
	a.notef("%s as of %s.", counted(reply.Total, "conflict"), readable.Version(reply.AsOf))
	if reply.Other > 0 {
		a.notef("%d of them are in groups past --limit.", reply.Other)
	}
}

// noteOpenGroup says how to go on, if the groups show that a conflict is open.
func (a *app) noteOpenGroup(id string, groups []*recantpb.ConflictGroup) {
	for _, g := range groups {
		if g.State == recantpb.ConflictState_CONFLICT_STATE_OPEN {
			a.notef("Look at one with: %s", a.nextCommand("conflicts show", []string{id, g.Example}))
			a.notef("Split the groups with --by actors,fields. To settle one, see: recant conflicts resolve --help")
			return
		}
	}
}
