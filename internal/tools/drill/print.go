package drill

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the figures and the gates for a person.
func (r *Report) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }

	line("\nFigures (profile %s, seed %d)", r.Profile, r.Seed)
	line("  changes\t%s a second for %.1f s", thousands(r.ChangesPerS), r.Seconds)
	if r.ServerCoreCount > 0 {
		line("  for each server core\t%s a second, on %d cores", thousands(r.ChangesPerCoreS), r.ServerCoreCount)
	}
	line("  CPU a change\t%.0f µs on the servers, %.0f µs in the drill", r.ServerCPUMicros, r.ClientCPUMicros)
	if r.Dropped+r.RefusedRequests+r.RefusedItems > 0 {
		line("  overload\t%s changes offered a second, %s dropped; refused and sent again: %s requests, and %s reads and writes in others",
			thousands(r.OfferedPerS), thousands(r.Dropped), thousands(r.RefusedRequests), thousands(r.RefusedItems))
	}
	line("  staff saves\tmedian %.1f ms; p99 %.1f ms in rollbacks, %.1f ms outside", r.StaffP50MS, r.InRollbacks.P99MS, r.Outside.P99MS)
	line("  a save's own wait\tmedian %.1f ms; p99 %.1f ms in the worst 10 s", r.OwnSaveP50MS, r.OwnSaveP99MS)
	line("  the drill's own lag\tp99 %.1f ms in the worst 10 s, which the waits include", r.LagP99MS)
	if r.LargeAuditP50MS > 0 {
		line("  large audit pages\tmedian %.1f ms; p99 %.1f ms", r.LargeAuditP50MS, r.LargeAuditP99MS)
	}
	line("  undo\t%.2f s: %s reverted, %s edited, %s derived", r.UndoS, thousands(r.Reverted), thousands(r.Conflict), thousands(r.Derived))
	if r.Plan {
		line("  of which its plan\t%.2f s", r.PlanS)
	}
	if slices.ContainsFunc(r.Rollbacks, func(rollback RollbackReport) bool { return rollback.Cancelled }) {
		line("  CANCELLED\tsomebody ended the last rollback, so only its reverts were checked")
	}
	if len(r.Rollbacks) > 1 {
		line("  rollbacks\t%d, filling %.0f%% of the run", len(r.Rollbacks), 100*r.UndoFilled)
	}
	if r.Merge != nil {
		line("  bulk merge\t%.2f s: %s; staff saves' p99 %.1f ms", r.Merge.Seconds, r.Merge.summary(), r.InMerge.P99MS)
	}
	line("  bad records\t%.1f%% rewritten by jobs, %.1f%% by staff; %.1f%% as many derived, %.1f%% by chains",
		100*r.Shares.RewrittenByJobs, 100*r.Shares.RewrittenByStaff, 100*r.Shares.Derived, 100*r.Shares.Chained)
	if r.Lost != nil {
		line("  takeover\t%.2f s. Lost: the last %.2f s, with %s writes. %d records built on those are flagged", *r.TakeoverS, *r.LostS, thousands(r.Lost.Writes), r.Lost.Flagged)
	}
	for _, f := range r.Faults {
		when := "in the middle of a rollback"
		if !f.MidUndo {
			when = "after a rollback's last revert"
		}
		line("  fault\tkill -9 %s, %s", strings.Join(f.Nodes, ", "), when)
	}
	if r.Unchecked {
		line("\nNO VERDICT: the drill failed before it had checked the answers.")
		return
	}
	line("  checked\t%s changes, %s reads, %s audit rows, %s conflicts",
		thousands(r.Checked.Changes), thousands(r.Checked.Reads), thousands(r.Checked.AuditRows), thousands(r.Checked.Conflicts))
	if s := r.Checked.Sampled; s != nil {
		line("  sampled\tthe history before the mix: that of one record in %d, and all that the bad job tainted. The conflicts and reverts are checked whole", s.OneRecordIn)
		line("  outside the sample\t%s changes and %s audit rows, checked only for their order", thousands(s.OtherChanges), thousands(s.OtherRows))
	}

	line("\nGates")
	for _, g := range r.Gates {
		verdict, bound := "held", "at most"
		if !g.Held {
			verdict = "MISSED"
		}
		if g.AtLeast {
			bound = "at least"
		}
		line("  %s\t%s\t%s %s\t%s %s", verdict, g.Name, figure(g.Value), g.Unit, bound, figure(g.Limit))
	}
	if len(r.Faults) > 0 && !r.GatesHeld {
		line("The waits include the time without a leader after the kill. With --faults none they do not.")
	}

	if r.Violations == 0 {
		line("\nNo violation: every answer was right.")
		return
	}
	line("\nVIOLATIONS")
	for _, kind := range slices.Sorted(maps.Keys(r.ByKind)) {
		line("  %s\t%s", kind, thousands(r.ByKind[kind]))
	}
	line("Examples\n  %s", strings.Join(r.Examples, "\n  "))
}

func figure(v float64) string {
	if v < 100 && v != math.Trunc(v) {
		return fmt.Sprintf("%.1f", v)
	}
	return thousands(v)
}
