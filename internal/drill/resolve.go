package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

// MergeReport is the bulk merge of the last undo's edited conflicts.
type MergeReport struct {
	ID            string  `json:"id"`
	Seconds       float64 `json:"seconds"`
	Resolved      int     `json:"resolved"`
	Changed       int     `json:"changed"`
	NotMergeable  int     `json:"not_mergeable"`
	ConflictsPerS float64 `json:"conflicts_per_s"`
}

// mergeAll merges every edited conflict of an undo that can be merged, amid the mix.
func (d *drill) mergeAll(ctx context.Context, u *undo) error {
	ctx, cancel := context.WithTimeout(ctx, d.undoPatience())
	defer cancel()
	d.story.say("%s merges the edited records in bulk", operatorName)
	operator, began := d.cluster.operator, time.Now()
	m := &check.Merge{Call: check.Call{Sent: d.log.Now()}, Skipped: map[check.Key]bool{}}
	job, err := operator.CreateResolution(ctx, &recantpb.CreateResolutionRequest{
		Id: u.id, Action: client.Merge, Filter: &recantpb.ConflictFilter{Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED}, Reason: "drill",
	})
	if err == nil {
		job, err = operator.WaitResolution(ctx, u.id, job.Id, nil)
	}
	if err != nil {
		return fmt.Errorf("merging the conflicts of rollback %s: %w", u.id, err)
	}
	if job.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
		return fmt.Errorf("resolution %s stopped in the state %v", job.Id, job.State)
	}
	seconds, c := time.Since(began).Seconds(), job.Counts
	m.Done, m.AsOf = d.log.Now(), check.Version(job.AsOf)
	m.Counts = check.MergeCounts{Resolved: int(c.GetResolved()), Changed: int(c.GetChanged()), NotMergeable: int(c.GetNotMergeable())}
	u.Merge, d.report.Merge = m, &MergeReport{job.Id, seconds, m.Counts.Resolved, m.Counts.Changed, m.Counts.NotMergeable, float64(c.GetMatched()) / seconds}
	d.story.say("Complete in %.2f s: %s", seconds, d.report.Merge.summary())

	for skip, err := range operator.Skips(ctx, u.id, job.Id) {
		if err != nil {
			return fmt.Errorf("listing what resolution %s skipped: %w", job.Id, err)
		}
		k, err := d.names.keyNumber(skip.Key)
		if err != nil {
			return err
		}
		m.Skipped[k] = skip.Reason == recantpb.SkipReason_SKIP_REASON_CHANGED
	}
	return nil
}

func (m *MergeReport) summary() string {
	return fmt.Sprintf("%s merged, %s changed since, %s not mergeable", thousands(m.Resolved), thousands(m.Changed), thousands(m.NotMergeable))
}
