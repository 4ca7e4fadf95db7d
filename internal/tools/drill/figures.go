package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
)

// counters only grow, so the difference of two readings is what happened between them.
type counters struct {
	Offered, Saved, Dropped       int // changes
	Exported                      int // rows
	RefusedRequests, RefusedItems int
	CPU                           time.Duration
}

func (d *drill) readCounters() counters {
	m, refused := d.meters, &d.cluster.refused
	return counters{
		int(m.offered.Load()), int(m.saved.Load()), int(m.dropped.Load()), int(m.exported.Load()),
		int(refused.requests.Load()), int(refused.items.Load()), processCPU(),
	}
}

// plus returns c + sign × o.
func (c counters) plus(o counters, sign int) counters {
	return counters{
		c.Offered + sign*o.Offered, c.Saved + sign*o.Saved, c.Dropped + sign*o.Dropped, c.Exported + sign*o.Exported,
		c.RefusedRequests + sign*o.RefusedRequests, c.RefusedItems + sign*o.RefusedItems, c.CPU + time.Duration(sign)*o.CPU,
	}
}

// figures is what one part measured and found, or the sum of several parts'.
type figures struct {
	// Seconds, Total and Series are of the measured time. WithWarmUp is of all the mix's work.
	Seconds           float64
	Total, WithWarmUp counters
	Series            []counters
	Backlog           int
	Waits             []*waits // as in meters.allWaits

	// The damage, in records, as in Shares.
	RewrittenByJobs, RewrittenByStaff, Conflict, Derived, Chained int

	Findings []check.Finding
	// Examples take the place of the findings' own, whose key numbers mean nothing to another part.
	Examples []string
}

func (f *figures) add(o figures) {
	f.Seconds, f.Backlog = max(f.Seconds, o.Seconds), f.Backlog+o.Backlog
	f.Total, f.WithWarmUp = f.Total.plus(o.Total, 1), f.WithWarmUp.plus(o.WithWarmUp, 1)
	f.Series = f.Series[:min(len(f.Series), len(o.Series))]
	for i := range f.Series {
		f.Series[i] = f.Series[i].plus(o.Series[i], 1)
	}
	for i, w := range f.Waits {
		w.merge(o.Waits[i])
	}
	f.RewrittenByJobs, f.RewrittenByStaff = f.RewrittenByJobs+o.RewrittenByJobs, f.RewrittenByStaff+o.RewrittenByStaff
	f.Conflict, f.Derived, f.Chained = f.Conflict+o.Conflict, f.Derived+o.Derived, f.Chained+o.Chained
	f.Findings, f.Examples = append(f.Findings, o.Findings...), append(f.Examples, o.Examples...)
}

// judge checks this part's log and hands its figures to the lead, which fills in the report.
func (d *drill) judge(ctx context.Context, grownBytes float64) error {
	d.story.say("Checking every answer against the clients' own log")
	f, finding := &d.figures, d.log.Judge()
	f.Examples, finding.Verdict.Examples = d.describe(finding.Verdict.Examples), nil
	f.Findings, f.WithWarmUp, f.Waits = []check.Finding{finding}, d.readCounters(), d.meters.allWaits()
	for _, c := range d.undos[0].Lists[0].Conflicts {
		if !c.Derived {
			f.Conflict++
			continue
		}
		f.Derived++
		if d.mix.spread.marks[c.Because.Key].Load()&markBad == 0 {
			f.Chained++
		}
	}

	parts, err := swap(ctx, d.team, []figures{lead: *f})
	if err != nil {
		return err
	}
	if !d.team.leads() {
		d.story.say("This part found %d wrong answers. Part 1 has the report", finding.Verdict.Violations())
		return nil
	}
	for _, other := range parts[lead+1:] {
		f.add(other)
	}
	d.conclude(grownBytes)
	return nil
}

func (d *drill) describe(examples []check.Example) (texts []string) {
	for _, e := range examples {
		subject := ""
		if e.About != (check.Ref{}) {
			subject = " " + d.names.key(e.About.Key)
		}
		if e.About.Version != 0 {
			subject += " at " + client.Version(e.About.Version).String()
		}
		texts = append(texts, fmt.Sprintf("%s%s: %s", e.Violation, subject, e.Detail))
	}
	return texts
}
