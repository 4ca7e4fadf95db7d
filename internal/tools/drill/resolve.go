package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

// MergeReport is the bulk merge of the last undo's edited conflicts.
type MergeReport struct {
	ID            string  `json:"id"`
	AtS           float64 `json:"at_s"`
	Seconds       float64 `json:"seconds"`
	Resolved      int     `json:"resolved"`
	Changed       int     `json:"changed"`
	NotMergeable  int     `json:"not_mergeable"`
	ConflictsPerS float64 `json:"conflicts_per_s"`
}

// mergeAll merges every edited conflict of an undo that can be merged, amid the mix.
func (d *drill) mergeAll(ctx context.Context, u *undo) error {
	ctx, cancel := d.cluster.allow(ctx, d.undoPatience())
	defer cancel()
	d.story.say("%s merges the edited records in bulk", operatorName)
	m, leave := &check.Merge{Call: check.Call{Sent: d.log.Now()}}, d.meters.enter(merging)
	done, err := told(ctx, d.team, func() (check.Merge, error) { return d.runMerge(ctx, u) })
	leave()
	if err != nil {
		return err
	}
	u.Merge, m.Done, m.AsOf, m.Counts = m, d.log.Now(), done.AsOf, done.Counts
	m.Skipped, err = dealt(ctx, d.team, func(byPart []map[check.Key]bool) error { return d.readSkips(ctx, u, byPart) })
	return err
}

// runMerge returns the merge's as_of and counts, and puts it in the report.
func (d *drill) runMerge(ctx context.Context, u *undo) (m check.Merge, _ error) {
	operator, began := d.cluster.operator, time.Now()
	job, err := operator.CreateResolution(ctx, &recantpb.CreateResolutionRequest{
		Id: u.id, Action: client.Merge, Filter: &recantpb.ConflictFilter{Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED}, Reason: "drill",
	})
	if err == nil {
		job, err = operator.WaitResolution(ctx, u.id, job.Id, nil)
	}
	if err != nil {
		return m, fmt.Errorf("merging the conflicts of rollback %s: %w", u.id, err)
	}
	if job.State != complete {
		return m, fmt.Errorf("resolution %s stopped in the state %v", job.Id, job.State)
	}
	seconds, c := time.Since(began).Seconds(), job.Counts
	m.AsOf = check.Version(job.AsOf)
	m.Counts = check.MergeCounts{Resolved: int(c.GetResolved()), Changed: int(c.GetChanged()), NotMergeable: int(c.GetNotMergeable())}
	d.report.Merge = &MergeReport{
		job.Id, began.Sub(d.start).Seconds(), seconds, m.Counts.Resolved, m.Counts.Changed, m.Counts.NotMergeable, float64(c.GetMatched()) / seconds,
	}
	d.story.say("Complete in %.2f s: %s", seconds, d.report.Merge.summary())
	return m, nil
}

func (d *drill) readSkips(ctx context.Context, u *undo, byPart []map[check.Key]bool) error {
	for part := range byPart {
		byPart[part] = map[check.Key]bool{}
	}
	for skip, err := range d.cluster.operator.Skips(ctx, u.id, d.report.Merge.ID) {
		if err != nil {
			return fmt.Errorf("listing what resolution %s skipped: %w", d.report.Merge.ID, err)
		}
		part, k, err := d.names.locate(skip.Key)
		if err != nil {
			return err
		}
		byPart[part][k] = skip.Reason == recantpb.SkipReason_SKIP_REASON_CHANGED
	}
	return nil
}

func (m *MergeReport) summary() string {
	return fmt.Sprintf("%s merged, %s changed since, %s not mergeable", thousands(m.Resolved), thousands(m.Changed), thousands(m.NotMergeable))
}
