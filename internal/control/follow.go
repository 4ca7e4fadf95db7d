package control

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/internal/wire"
)

const (
	// stepEvery is the pace of planning, and of pulses from a node that leads a moving group.
	stepEvery = 200 * time.Millisecond
	// loadMemory is the time over which a group's load is averaged.
	loadMemory = 30 * time.Second
	// A node that cannot reach the control group asks this many others for their layout.
	consulted = 3
)

// pulseEvery keeps the control group's leader to 500 pulses a second, however large the cluster.
func pulseEvery(l *cluster.Layout) time.Duration {
	return max(time.Second, time.Duration(len(l.Nodes))*2*time.Millisecond)
}

// Run sends this node's pulses and keeps its layout current, until ctx ends.
func (c *Control) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { c.sendPulses(ctx) })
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

func (c *Control) sendPulses(ctx context.Context) {
	var meters meters
	for ctx.Err() == nil {
		layout, newer := c.host.View.Watch()
		pulse := c.newPulse(layout, &meters)
		if _, err := c.pulse.Call(ctx, cluster.ControlGroup, pulse); err != nil {
			// The control group may have moved, or this node be removed, while it was away.
			others := slices.DeleteFunc(layout.Members(), func(n cluster.Node) bool { return n.ID == c.host.Self })
			for _, i := range rand.Perm(len(others))[:min(len(others), consulted)] {
				c.CatchUpWith(ctx, others[i].ID)
			}
		}
		if slices.ContainsFunc(pulse.Led, func(g *wire.LedGroup) bool { return g.Members != nil }) {
			wait.Sleep(ctx, stepEvery)
		} else {
			c.rest(ctx, pulseEvery(layout), newer)
		}
	}
}

// rest waits for the next pulse, which is due at once if a group that this node leads starts to move.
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
		for g := range layout.Moves {
			if r := c.host.Replica(g); r != nil && r.Leader() == c.host.Self {
				return
			}
		}
	}
}

func (c *Control) newPulse(layout *cluster.Layout, meters *meters) *wire.Pulse {
	pulse := &wire.Pulse{Node: uint32(c.host.Self)}
	_, pulse.DiskFull = c.host.DiskSpace()
	for r, meter := range meters.read(c.host.Replicas()) {
		if r.Leader() != c.host.Self {
			continue
		}
		led := &wire.LedGroup{Group: uint32(r.ID()), Load: meter.load}
		if _, moving := layout.Moves[r.ID()]; moving {
			led.Members = r.Members()
		}
		pulse.Led = append(pulse.Led, led)
	}
	return pulse
}

// meters average the work of followers too, so that a new leader knows its group's load at once.
type meters struct {
	at   time.Time
	last map[*replica.Replica]meter
}

type meter struct {
	work uint64
	load float64
}

func (m *meters) read(replicas []*replica.Replica) map[*replica.Replica]meter {
	elapsed, next := max(time.Since(m.at), time.Millisecond), map[*replica.Replica]meter{}
	share := 1 - math.Exp(-float64(elapsed)/float64(loadMemory))
	for _, r := range replicas {
		now := meter{work: r.Work()}
		if last, ok := m.last[r]; ok {
			now.load = last.load + share*(float64(now.work-last.work)/elapsed.Seconds()-last.load)
		}
		next[r] = now
	}
	m.at, m.last = time.Now(), next
	return next
}

// CatchUpWith takes another node's layout, if that answers and has a newer one.
func (c *Control) CatchUpWith(ctx context.Context, from cluster.NodeID) {
	err := c.host.Peers.Call(ctx, from, func(ctx context.Context, conn *grpc.ClientConn) error {
		reply, err := wire.NewLayoutsClient(conn).Since(ctx, &wire.LayoutVersion{Version: c.host.Layout().Version})
		if err != nil {
			return err
		}
		return c.adopt(reply)
	})
	if err != nil && ctx.Err() == nil {
		c.host.Log.Debug("could not ask for a newer layout", "error", err)
	}
}

func (c *Control) adopt(reply *wire.LayoutChanges) error {
	var changes cluster.Changes
	if err := json.Unmarshal(reply.Json, &changes); err != nil {
		return err
	}
	layout, err := c.host.Layout().With(&changes)
	if err == nil {
		c.host.View.Offer(layout)
	}
	return err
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
