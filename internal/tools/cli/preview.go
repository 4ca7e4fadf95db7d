package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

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

func countsText(counts []*recantpb.NameCount) string { return namesText(withCounts(counts)) }

// allCountsText leaves no name out, for a list of what will be lost.
func allCountsText(counts []*recantpb.NameCount) string {
	return cmp.Or(strings.Join(withCounts(counts), ", "), "(none)")
}

func withCounts(counts []*recantpb.NameCount) (names []string) {
	for _, n := range counts {
		names = append(names, fmt.Sprintf("%s (%d)", n.Name, n.Count))
	}
	return names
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
	facts := [][]string{
		{"Fields changed", fields}, {"Later actors", countsText(p.LaterActors)}, {"Later fields", countsText(p.LaterFields)},
		{"Can be merged", counted(p.Mergeable, "conflict")},
	}
	if len(p.DeletedKeys) > 0 {
		facts = append(facts, []string{"Deletes, for example", strings.Join(p.DeletedKeys, ", ")})
	}
	a.printTable(facts)
	a.printf("\nSamples:\n")
	rows := [][]string{heading("key", "outcome", "actor", "change")}
	for _, s := range p.Samples {
		var parts []string
		for _, d := range s.Differences {
			part := readable.Shorten(d.Field, tableValueChars)
			if len(d.Before)+len(d.After) > 0 { // only some roles get the values
				part += ": " + readable.Step(d.Before, d.After, tableFieldChars)
			}
			parts = append(parts, part)
		}
		outcome := apijson.Name(s.Outcome)
		if s.Deleted {
			outcome = "deleted"
		}
		rows = append(rows, []string{s.Key, outcome, s.Actor, namesText(parts)})
	}
	a.printTable(rows)
}
