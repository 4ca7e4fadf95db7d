package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A store whose rows are damaged is set aside, as its history may be the last copy. A group's part of it goes once the
// replacement is whole. If the disk has no room for both, it goes as soon as most of the group's replicas are whole elsewhere.

const (
	clearEvery = 100 * time.Millisecond
	// damagedWithinDir is damagedDir for a store that is a volume of its own, or a link to one, and so must stay where it is.
	damagedWithinDir = storeDir + "/damaged"
)

// moveStoreAside moves the store's folder to damagedDir if it can, and otherwise only its history.
func moveStoreAside(fs vfs.FS, dir string) error {
	from := fs.PathJoin(dir, storeDir)
	if _, notLink := os.Readlink(from); notLink != nil {
		if err := fs.Rename(from, fs.PathJoin(dir, damagedDir)); !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.EXDEV) {
			return err
		}
	}
	return store.SetAside(fs, from, fs.PathJoin(dir, damagedWithinDir))
}

// clearDamagedStore returns once nothing is set aside.
func (n *node) clearDamagedStore(ctx context.Context) error {
	if err := n.clearDamaged(ctx, n.FS.PathJoin(n.Dir, damagedDir)); err != nil {
		return err
	}
	return n.clearDamaged(ctx, n.FS.PathJoin(n.Dir, damagedWithinDir))
}

func (n *node) clearDamaged(ctx context.Context, dir string) error {
	if _, err := n.FS.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	kept := map[cluster.GroupID]uint64{}
	for _, r := range n.host.Replicas() {
		kept[r.ID()] = n.bytesIn(store.HistoryDir(n.FS, dir, r.ID()))
	}
	lacksHistory := func(r *replica.Replica) bool {
		return r.Store().Durable().Index == 0 || !r.Store().Whole() || r.Store().Damaged()
	}
	for slices.ContainsFunc(n.host.Replicas(), lacksHistory) {
		var elsewhere []*recantpb.GroupStatus
		if n.lacksRoomBeside(kept) {
			status, _ := overseer{n.host, n.control, n.keeper, n.standby}.Status(ctx) // it is asked again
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
