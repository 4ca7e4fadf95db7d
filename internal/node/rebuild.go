package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A store whose rows are damaged is set aside, as its history may be the last copy. A group's part of it goes once the
// replacement is whole. If the disk has no room for both, it goes as soon as most of the group's replicas are whole elsewhere.

const clearEvery = 100 * time.Millisecond

// clearDamagedStore returns once nothing is set aside.
func (n *node) clearDamagedStore(ctx context.Context) error {
	dir := n.FS.PathJoin(n.Dir, damagedDir)
	if _, err := n.FS.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	kept := map[cluster.GroupID]uint64{}
	for _, r := range n.host.Replicas() {
		kept[r.ID()] = n.bytesIn(store.HistoryDir(n.FS, dir, r.ID()))
	}
	lacksHistory := func(r *replica.Replica) bool { return r.Store().Durable().Index == 0 || !r.Store().Whole() }
	for slices.ContainsFunc(n.host.Replicas(), lacksHistory) {
		var elsewhere []*recantpb.GroupStatus
		if n.lacksRoomBeside(kept) {
			status, _ := overseer{n.host, n.control}.Status(ctx) // it is asked again
			elsewhere = status.GetGroups()
		}
		for _, r := range n.host.Replicas() {
			if kept[r.ID()] > 0 && (!lacksHistory(r) || mostlyWhole(elsewhere, n.view.Layout().RangeOf(r.ID()))) {
				if err := n.FS.RemoveAll(store.HistoryDir(n.FS, dir, r.ID())); err != nil {
					return fmt.Errorf("deleting damaged history: %w", err)
				}
				delete(kept, r.ID())
			}
		}
		if !wait.Sleep(ctx, clearEvery) {
			return nil
		}
	}
	return n.FS.RemoveAll(dir)
}

// lacksRoomBeside leaves a margin, as copies come quickly.
func (n *node) lacksRoomBeside(kept map[cluster.GroupID]uint64) bool {
	var total uint64
	for _, size := range kept {
		total += size
	}
	free, full := n.host.DiskSpace()
	return total > 0 && (full || free > 0 && free < 2*total) // none is free until it has been measured
}

// bytesIn leaves out what it cannot measure.
func (n *node) bytesIn(dir string) (total uint64) {
	names, _ := n.FS.List(dir)
	for _, name := range names {
		if info, err := n.FS.Stat(n.FS.PathJoin(dir, name)); err == nil {
			total += uint64(info.Size())
		}
	}
	return total
}

func mostlyWhole(groups []*recantpb.GroupStatus, shards cluster.Range) bool {
	return shards.Group != cluster.ControlGroup && slices.ContainsFunc(groups, func(g *recantpb.GroupStatus) bool {
		whole := 0
		for _, r := range g.Replicas {
			if (r.State == "leader" || r.State == "follower") && r.AppliedIndex > 0 {
				whole++
			}
		}
		return g.FirstShard == shards.First && g.LastShard == shards.Last && whole > len(g.Replicas)/2
	})
}
