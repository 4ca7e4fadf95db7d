package node

import (
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/recantpb"
)

// openShelf takes a bucket's endpoint and keys from the node's own environment, so no secret is in the layout or in history.
func openShelf(location string) (shelf.Shelf, error) {
	return shelf.Open(location, shelf.S3FromEnvironment())
}

func newArchive(o Options, view *cluster.View, background *budget.Budget) *archive.Archive {
	return archive.New(archive.Options{
		Settings: func() cluster.Archive { return view.Layout().Archive },
		Open:     o.OpenShelf, Waiting: background.Lend,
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

// adviseOnBackup says that the cluster depends on the place that it was restored from, for as long as it does.
func adviseOnBackup(settings cluster.Archive, nodes []*recantpb.NodeStatus) []string {
	var uncopied uint64
	for _, n := range nodes {
		uncopied += n.UncopiedBytes
	}
	if uncopied == 0 {
		return nil
	}
	next := "It is being copied to " + settings.Locations[0] + "."
	if settings.Off {
		next = "To have it copied, run: recant cluster set --archive PLACE"
	}
	return []string{fmt.Sprintf("The cluster depends on the backup at %s, which alone has about %d MiB of its history. Keep that place. %s", settings.Backup, uncopied>>20+1, next)}
}
