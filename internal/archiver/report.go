package archiver

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Report is the state of a node's work on the archive.
type Report struct {
	// Bytes and Bad count the bundles of the groups that the node leads, so the nodes' add up to the cluster's.
	Bytes int64
	Bad   int
	// Overdue is how long ago the oldest of their history that is not in the archive should have gone there.
	Overdue time.Duration
	// Uncopied is the node's share of the history that is only in the backup that the cluster was restored from. Every
	// replica has a part in it, so that a group with no leader does not seem to be done.
	Uncopied int64
	// Failing says that the last round failed for some replica.
	Failing bool
	// Problem is a sentence about the bad bundles and the failure, or empty.
	Problem string
}

// Report does no work on the archive itself.
func (a *Archiver) Report() (report Report) {
	layout, now := a.host.Layout(), a.host.Clock.Now()
	settings := layout.Archive
	if len(settings.Locations) == 0 {
		return report
	}
	var lost, failure string
	for _, r := range a.host.Replicas() {
		p := a.progressOf(r)
		a.mu.Lock()
		err := cmp.Or(p.moveError, p.scrubError, p.copyError)
		a.mu.Unlock()
		if err != nil {
			failure = recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message
		}
		if uncopied, err := store.Uncopied(r.Store(), holdsIn(layout)); settings.Backup != "" && (uncopied > 0 || err != nil) && !layout.IsStandby(a.host.Self) {
			report.Uncopied += shareOf(uncopied, layout, r.ID()) + 1
		}
		if r.LeadTerm() == 0 {
			continue
		}
		// Rows that cannot be read are damage, which is reported as such.
		marks, _ := r.Store().ArchiveMarks()
		bad, _ := r.Store().BadBundles()
		if oldest, _ := r.Store().Unarchived(); oldest < now && !settings.Off {
			report.Overdue = max(report.Overdue, time.Duration(now-oldest)-settings.KeepLocal)
		}
		if report.Bytes, report.Bad = report.Bytes+marks.Bytes, report.Bad+len(bad); len(bad) > 0 {
			lost = fmt.Sprintf("the archive's %s, of %s, is missing or altered, or cannot be read (%d in all)", bad[0].Name(), r, report.Bad)
		}
	}
	if report.Uncopied == 0 && len(a.host.Replicas()) > 0 { // without one, it would never put them back
		for _, b := range a.archive.Missed() {
			report.Uncopied += b.Bytes()
		}
	}
	report.Failing, report.Problem = failure != "", cmp.Or(lost, failure)
	if lost != "" && failure != "" { // which may explain it, as when the folder is not mounted
		report.Problem += "; and " + failure
	}
	return report
}

// shareOf returns one replica's part of some restored bytes. The heirs of a split each list all of their ancestor's.
func shareOf(bytes int64, layout *cluster.Layout, g cluster.GroupID) int64 {
	if ancestors := layout.Ancestors(g); len(ancestors) > 0 {
		first, last := layout.ShardRange(ancestors[len(ancestors)-1])
		bytes = bytes * int64(layout.ShardCount(g)) / int64(last-first+1)
	}
	return bytes / int64(layout.Replicas())
}

// Register adds the metrics of the archiver, and of the node's reads from the archive.
func (a *Archiver) Register(metrics prometheus.Registerer) {
	gauge := func(name, help string, value func(Report) float64) {
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "recant", Name: name, Help: help}, func() float64 { return value(a.Report()) }))
	}
	gauge("archive_bytes", "The size of the archived history of the shards that this node leads.", func(r Report) float64 { return float64(r.Bytes) })
	gauge("archive_bundles_bad", "Bundles of the shards that this node leads that are missing, altered or unreadable.", func(r Report) float64 { return float64(r.Bad) })
	gauge("archive_overdue_seconds", "How long the oldest history of the shards that this node leads has been due to be archived.", func(r Report) float64 { return r.Overdue.Seconds() })
	gauge("archive_uncopied_bytes", "This node's share of the history that is still to be copied from the backup that the cluster was restored from.", func(r Report) float64 { return float64(r.Uncopied) })
	gauge("archive_failing", "1 while this node cannot move history to the archive, or check it there.", func(r Report) float64 {
		if r.Failing {
			return 1
		}
		return 0
	})
	counter := func(name, help string, value func() uint64) {
		metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: "recant", Name: name, Help: help}, func() float64 { return float64(value()) }))
	}
	counter("archive_reads_total", "Requests for parts of bundles, made to answer questions about old history.", a.archive.Reads.Load)
	counter("archive_read_failures_total", "Parts of bundles that could not be read, or were altered.", a.archive.Failures.Load)
}
