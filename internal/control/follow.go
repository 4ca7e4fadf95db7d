package control

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

const (
	// stepEvery is the pace of planning, and of pulses from a node that leads a moving group or divides one.
	stepEvery = 200 * time.Millisecond
	// loadMemory is the time over which a group's load is averaged. A move copies the group's whole
	// history, so a burst such as one rollback's trace must not cause one.
	loadMemory = 10 * time.Minute
	// A node that cannot reach the control group asks this many others for their layout.
	consulted = 3
	// spreadPatience is how long a caller waits for the last node to hear of a layout.
	spreadPatience = 5 * time.Second
)

// pulseEvery keeps the control group's leader to 500 pulses a second, however large the cluster.
func pulseEvery(l *cluster.Layout) time.Duration {
	return max(time.Second, time.Duration(len(l.Nodes))*2*time.Millisecond)
}

// Run sends this node's pulses and keeps its layout current, until ctx ends.
func (c *Control) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var disk diskGauge
	wg.Go(func() { disk.watch(ctx, c.host.Store) })
	wg.Go(func() { c.sendPulses(ctx, &disk) })
	for {
		select {
		case id := <-c.host.View.Ahead:
			c.CatchUpWith(ctx, id)
			wait.Sleep(ctx, stepEvery/4)
		case <-ctx.Done():
			return
		}
	}
}

func (c *Control) sendPulses(ctx context.Context, disk *diskGauge) {
	meters, began, work := map[*replica.Replica]*meter{}, time.Now(), uint64(0)
	for ctx.Err() == nil {
		layout, newer := c.host.View.Watch()
		if c.host.DiskHangs() { // so it counts as down, and in time as dead
			wait.Sleep(ctx, stepEvery)
			continue
		}
		pulse := c.newPulse(layout, meters)
		pulse.Disk = disk.last.Load()
		for _, m := range meters {
			work += m.latest
		}
		if layout.Has(format.Relief) {
			pulse.Effort = &wire.Effort{RunNs: int64(time.Since(began)), WaitedNs: int64(c.BatchesWaited()), Work: work}
			pulse.StandsAside = c.host.StandsAside()
		}
		if _, err := c.pulse.Call(ctx, cluster.ControlGroup, pulse); err != nil {
			// The control group may have moved, or this node be removed, while it was away.
			others := slices.DeleteFunc(layout.Members(), func(n cluster.Node) bool { return n.ID == c.host.Self })
			for _, i := range rand.Perm(len(others))[:min(len(others), consulted)] {
				c.CatchUpWith(ctx, others[i].ID)
			}
		}
		if c.divides(layout) || slices.ContainsFunc(pulse.Led, func(g *wire.LedGroup) bool { return g.Members != nil }) {
			wait.Sleep(ctx, stepEvery)
		} else {
			c.rest(ctx, pulseEvery(layout), newer)
		}
	}
}

// divides reports whether this node holds a group that is being split.
func (c *Control) divides(layout *cluster.Layout) bool {
	return slices.ContainsFunc(c.host.Replicas(), func(r *replica.Replica) bool {
		return slices.Contains(layout.Dividing, r.ID()) || len(layout.PlannedFor(r.ID())) > 0
	})
}

// rest waits for the next pulse, which is due at once if a group here is split, or one that this node leads starts to move.
func (c *Control) rest(ctx context.Context, d time.Duration, newer <-chan struct{}) {
	for due := time.After(d); ; {
		select {
		case <-newer:
		case <-due:
			return
		case <-ctx.Done():
			return
		}
		var layout *cluster.Layout
		layout, newer = c.host.View.Watch()
		if c.divides(layout) {
			return
		}
		for g := range layout.Moves {
			if r := c.host.Replica(g); r != nil && r.Leader() == c.host.Self {
				return
			}
		}
	}
}

func (c *Control) newPulse(layout *cluster.Layout, meters map[*replica.Replica]*meter) *wire.Pulse {
	pulse := &wire.Pulse{Node: uint32(c.host.Self), Format: uint32(cluster.Supported.Newest)}
	for _, g := range layout.Dividing {
		if c.host.HasHeirs(layout, g) && !layout.IsStandby(c.host.Self) {
			pulse.Divided = append(pulse.Divided, uint32(g))
		}
	}
	_, pulse.DiskFull = c.host.DiskSpace()
	pulse.NoRoomToSplit = c.host.SplitShortfall() > 0
	pulse.SpareBytes, pulse.NeededBytes = c.host.RoomForSplits()
	before := maps.Clone(meters)
	clear(meters)
	for _, r := range c.host.Replicas() {
		if layout.IsStandby(c.host.Self) {
			if c.MirrorInStep(r.ID()) {
				pulse.Mirrored = append(pulse.Mirrored, uint32(r.ID()))
			}
			continue
		}
		if r.Store().HeirsPrepared() {
			pulse.Prepared = append(pulse.Prepared, uint32(r.ID()))
		}
		if r.Leader() != c.host.Self {
			continue
		}
		meters[r] = cmp.Or(before[r], &meter{})
		led := &wire.LedGroup{Group: uint32(r.ID()), Load: meters[r].load(r.Work()), Sound: r.Sound()}
		if _, moving := layout.Moves[r.ID()]; moving {
			led.Members, led.Healing = r.Members(), !r.JoinersWhole()
		}
		pulse.Led = append(pulse.Led, led)
	}
	return pulse
}

// meter follows a group's work while this node leads it. Followers do not see the reads.
type meter struct {
	readings []reading
	// latest is the work between the last two.
	latest uint64
}

type reading struct {
	at   time.Time
	work uint64
}

// load notes the work so far, and returns its rate over the last loadMemory. Until it has seen that
// long it returns NaN, as a rate over another span would make an even load look uneven.
func (m *meter) load(work uint64) float64 {
	now := time.Now()
	if n := len(m.readings); n > 0 {
		m.latest = work - m.readings[n-1].work
	}
	m.readings = append(m.readings, reading{now, work})
	for len(m.readings) > 1 && now.Sub(m.readings[1].at) >= loadMemory {
		m.readings = m.readings[1:]
	}
	first := m.readings[0]
	if now.Sub(first.at) < loadMemory {
		return math.NaN()
	}
	return float64(work-first.work) / now.Sub(first.at).Seconds()
}

// CatchUpWith takes another node's layout, if that answers and has a newer one.
func (c *Control) CatchUpWith(ctx context.Context, from cluster.NodeID) {
	err := c.host.Peers.Call(ctx, from, c.router.FetchLayout)
	if err != nil && ctx.Err() == nil {
		c.host.Log.Debug("could not ask for a newer layout", "error", err)
	}
}

// AwaitSpread waits until every member has this node's layout. One that is too slow for that hears with its next call to another.
func (c *Control) AwaitSpread(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	var all sync.WaitGroup
	defer all.Wait()
	layout := c.host.Layout()
	for _, n := range layout.Serving() {
		all.Go(func() {
			for n.ID != c.host.Self {
				if version, _ := c.host.Peers.LayoutVersionAt(ctx, n.ID); version >= layout.Version || !wait.Sleep(ctx, stepEvery/4) {
					return
				}
			}
		})
	}
}

type layoutServer struct {
	wire.UnimplementedLayoutsServer
	view *cluster.View
}

// Since implements wire.LayoutsServer.
func (s layoutServer) Since(_ context.Context, have *wire.LayoutVersion) (*wire.LayoutChanges, error) {
	return changesSince(s.view.Layout(), have.Version)
}

func changesSince(l *cluster.Layout, version uint64) (*wire.LayoutChanges, error) {
	text, err := json.Marshal(l.Since(version))
	return &wire.LayoutChanges{Json: text}, err
}
