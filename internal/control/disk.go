package control

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/control/plan"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/room"
)

const (
	measureEvery = time.Second
	// keptMeasures span more than the pulses of two nodes can be apart, and than a dropped replica's files take to go.
	keptMeasures = 5
)

// diskGauge measures the store for the pulses. It is a task of its own, as it may wait for the disk, which they must not.
type diskGauge struct {
	last atomic.Pointer[wire.Disk]
	// rooms has the last sums of the free space and the replicas, which a move does not change.
	rooms []int64
}

func (d *diskGauge) watch(ctx context.Context, st *store.Store) {
	volume := st.VolumeID()
	for awake := true; awake; awake = wait.Sleep(ctx, measureEvery) {
		var replicas []*wire.ReplicaSize
		for _, g := range st.Groups() {
			replicas = append(replicas, &wire.ReplicaSize{Group: uint32(g.ID()), Bytes: g.DiskBytes(), Inherited: g.MostlyInherited()})
		}
		if usage, err := st.DiskUsage(); err == nil { // the host's own measure stops the node
			d.note(volume, room.Of(usage), replicas)
		}
	}
}

func (d *diskGauge) note(volume uint64, now room.Disk, replicas []*wire.ReplicaSize) {
	var stored int64
	for _, r := range replicas {
		stored += r.Bytes
	}
	d.rooms = append(d.rooms[max(len(d.rooms)+1-keptMeasures, 0):], now.Free+stored)
	d.last.Store(&wire.Disk{
		Volume: volume, SizeBytes: now.Size, ReserveBytes: now.Reserve, Replicas: replicas,
		LeastFreeBytes: max(slices.Min(d.rooms)-stored, 0), MostFreeBytes: slices.Max(d.rooms) - stored,
	})
}

func diskFacts(d *wire.Disk) *plan.Disk {
	if d == nil {
		return nil
	}
	facts := &plan.Disk{
		Volume: d.Volume, Size: d.SizeBytes, Reserve: d.ReserveBytes, LeastFree: d.LeastFreeBytes, MostFree: d.MostFreeBytes,
		Replicas: make(map[cluster.GroupID]int64, len(d.Replicas)),
	}
	for _, r := range d.Replicas {
		if facts.Replicas[cluster.GroupID(r.Group)] = r.Bytes; r.Inherited {
			facts.Inherited = append(facts.Inherited, cluster.GroupID(r.Group))
		}
	}
	return facts
}
