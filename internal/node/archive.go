package node

import (
	"context"
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/recantpb"
)

// missedFile lists the bundles that this node has yet to put back in the archive.
const missedFile = "missed-bundles"

// openShelf takes a bucket's endpoint and keys from the node's own environment, so no secret is in the layout or in history.
func openShelf(location string) (shelf.Shelf, error) {
	return shelf.Open(location, shelf.S3FromEnvironment())
}

func newArchive(o Options, view *cluster.View, background *budget.Budget) *archive.Archive {
	return archive.New(archive.Options{
		Settings: func() cluster.Archive { return view.Layout().Archive },
		Open:     o.OpenShelf, Waiting: background.Lend,
		MissedNote: folderFile{o.FS, o.FS.PathJoin(o.Dir, missedFile)},
		// One that cannot hold a batch's prefetch makes each of its reads a round trip.
		CacheBytes: min(max(o.Store.CacheBytes/16, 32<<20), 128<<20),
	})
}

// membership is the control group, and this node's view of the archive.
type membership struct {
	*control.Control
	archive *archive.Archive
}

// MarkArchive implements service.Membership.
func (m membership) MarkArchive(ctx context.Context, location string) (string, error) {
	return m.archive.Mark(ctx, location)
}

// adviseOnArchive gives one line for each problem that a node reports.
func adviseOnArchive(nodes []*recantpb.NodeStatus) (advice []string) {
	for _, n := range nodes {
		if n.ArchiveProblem != "" {
			advice = append(advice, fmt.Sprintf(`%s reports that %s. See "The archive" in the runbook.`, n.Name, n.ArchiveProblem))
		}
	}
	return advice
}

// adviseOnBackup says that the cluster depends on the place that it was restored from, unless every node and group has said otherwise.
func adviseOnBackup(layout *cluster.Layout, reports []*wire.NodeReport, status *recantpb.StatusResponse) []string {
	settings := layout.Archive
	if settings.Backup == "" {
		return nil
	}
	var uncopied uint64
	var doubts, silent []string
	for _, n := range layout.Members() {
		report := reports[n.ID-1]
		// One with an older layout may speak of another archive.
		if uncopied += report.GetNode().GetUncopiedBytes(); !report.GetNode().GetUp() || report.GetLayoutVersion() < layout.Version {
			silent = append(silent, n.Name)
		}
	}
	if uncopied > 0 {
		next := "It is being copied to " + settings.Locations[0] + ", and read back."
		if settings.Off {
			next = "To have it copied, run: recant cluster set --archive PLACE"
		}
		return []string{fmt.Sprintf("The cluster depends on the backup at %s, which may alone have about %d MiB of its history. Keep that place. %s", settings.Backup, uncopied>>20+1, next)}
	}
	if len(silent) > 0 {
		doubts = append(doubts, "there is no fresh word from "+listOf(silent))
	}
	if status.ShardsAvailable < status.Shards {
		doubts = append(doubts, "some shards have no leader")
	}
	if len(adviseOnArchive(status.Nodes)) > 0 {
		doubts = append(doubts, "the archive has a problem")
	}
	if len(doubts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("If you still have the backup at %s, keep it for now: %s.", settings.Backup, strings.Join(doubts, "; "))}
}
