package replica

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/store/room"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// barrierBytes is more than an entry of barriers takes, and less than one with a change.
	barrierBytes = 48
	measureEvery = 2 * tickEvery
)

type volume struct{ free, reserve atomic.Uint64 }

func (v *volume) set(usage vfs.DiskUsage) {
	v.free.Store(usage.AvailBytes)
	v.reserve.Store(uint64(room.Of(usage).Reserve))
}

func (v *volume) leaves(share float64, bytes uint64) bool { return v.shortfall(share, bytes) == 0 }

// shortfall returns how much more must be free, for a share of the reserve to be left after writing so many bytes.
func (v *volume) shortfall(share float64, bytes uint64) uint64 {
	needed := uint64(share*float64(v.reserve.Load())) + bytes
	return needed - min(needed, v.free.Load())
}

// diskSpace has the volumes of the log and the store, which may be one. Every write goes to both.
type diskSpace struct {
	log, store volume
	// owed is the cost of all replicas' debts. Only the loop changes it.
	owed atomic.Uint64
	// fetched is the same for entries that have been fetched into the reserve.
	fetched atomic.Uint64
}

func (d *diskSpace) debts() uint64 { return d.owed.Load() + d.fetched.Load() }

// leaves reports whether a share of each reserve would be free after writing so many bytes.
func (d *diskSpace) leaves(share float64, bytes uint64) bool {
	return d.log.leaves(share, bytes) && d.store.leaves(share, bytes)
}

func (d *diskSpace) free() uint64 { return min(d.log.free.Load(), d.store.free.Load()) }

func (d *diskSpace) full() bool { return !d.leaves(1, 0) }

// spent reports whether half of the reserve has gone too.
func (d *diskSpace) spent() bool { return !d.leaves(0.5, 0) }

// exhausted reports whether the disk is too near its last reserve to be counted on for an essential write.
func (d *diskSpace) exhausted() bool { return !d.leaves(2*lastReserveShare, d.debts()) }

// refuses reports whether a follower must leave entries to the others. It takes the control
// group's, and changes of members, as those are what brings a node with room.
func (r *Replica) refuses(entries []*raftpb.Entry) bool {
	return r.host.disk.spent() && r.id != cluster.ControlGroup &&
		slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return len(e.Data) > barrierBytes && !changesMembers(e) })
}

// DiskSpace returns the bytes that are free on the volume with fewest, and whether that is too few to take writes.
func (h *Host) DiskSpace() (free uint64, full bool) { return h.disk.free(), h.disk.full() }

func (h *Host) watchDisk(ctx context.Context) error {
	for awake := true; awake; awake = wait.Sleep(ctx, measureEvery) {
		if err := h.measureDisk(); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) measureDisk() error {
	durable := map[*Replica]uint64{}
	if h.disk.owed.Load() > 0 {
		for _, r := range h.Replicas() {
			durable[r] = r.store.Durable().Index
		}
	}
	ofLog, logErr := h.WAL.FS.GetDiskUsage(h.WAL.Dir)
	ofStore, storeErr := h.Store.DiskUsage()
	if err := cmp.Or(logErr, storeErr); err != nil {
		return fmt.Errorf("measuring free space: %w", err)
	}
	if err := h.journal.log.Sweep(); err != nil {
		return fmt.Errorf("deleting a spare file of the log: %w", err)
	}
	wasFull := h.disk.full()
	h.disk.log.set(ofLog)
	h.disk.store.set(ofStore)
	for r, index := range durable {
		r.debt.measured.Store(index)
	}
	if full := h.disk.full(); full != wasFull {
		h.Log.Warn("the disk's state has changed", "nearly_full", full, "free_bytes", h.disk.free())
		h.journal.queue.put(journalItem{then: func() {}}) // has the journal give up the log that it keeps for peers
	}
	return nil
}

func (h *Host) errDiskFull() error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the disk of node %s is nearly full (%d MiB free); writes resume when there is room",
		h.Layout().Node(h.Self).Name, h.disk.free()>>20)
}

// LacksRoom reports whether a write was refused by checkSpace, on whichever node. Only its code and its text travel.
func LacksRoom(err error) bool {
	return recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE && strings.Contains(err.Error(), "nearly full")
}

// whileRoom breaks off a copy, or a reply with history, once half of the reserve has gone. Many may be under way, and a
// disk that they filled would stop the node at its next write to the log.
type whileRoom struct {
	host *Host
	from io.Reader
}

func (w whileRoom) Read(p []byte) (int, error) {
	if w.host.disk.spent() {
		return 0, w.host.errDiskFull()
	}
	return w.from.Read(p)
}

// checkSpace refuses a write that no majority with this leader in it has room for. A voter that takes no part has none.
func (l *leadership) checkSpace(priority Priority) error {
	r := l.replica
	if r.id == cluster.ControlGroup {
		return nil
	}
	h, roster := r.host, l.roster.Load()
	lacksRoom, peerLacksRoom := h.disk.full(), h.probes.diskFull
	switch priority {
	case Essential:
		lacksRoom, peerLacksRoom = h.disk.exhausted(), func(id cluster.NodeID) bool { return roster.refusesOrders(h, id) }
	case Derived:
		lacksRoom, peerLacksRoom = !h.disk.leaves(0.75, 0), h.probes.diskSpent
	case Foreground, Bulk, Scattered:
	}
	if lacksRoom {
		return h.errDiskFull()
	}
	if !slices.ContainsFunc(roster.voters, peerLacksRoom) {
		return nil
	}
	if !roster.members.HasQuorum(func(id cluster.NodeID) bool { return !peerLacksRoom(id) }) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the disks of most replicas of %s are nearly full; writes resume when there is room", r)
	}
	if !roster.members.HasQuorum(func(id cluster.NodeID) bool { return !peerLacksRoom(id) && !roster.misses(h, id) }) {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "most replicas of %s are down or have nearly full disks; writes resume when one is back or has room", r)
	}
	return nil
}
