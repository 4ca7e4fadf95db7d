package control

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/control/plan"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	// missedPulses make a node count as down, and unfit to receive a replica.
	missedPulses = 3
	// crampedFor is how long a node that filled during a move is sent nothing for the sake of balance.
	crampedFor = 30 * time.Minute
	// A node that has just started is called back callBackTries times, as the connection to it may be between two dials.
	callBackTries = 3
)

// hearing is what the pulses have told this node while it led the control group.
type hearing struct {
	mu     sync.Mutex
	pulses map[cluster.NodeID]heardPulse
	loads  map[cluster.GroupID]float64
	// led has when each group's leader was last heard.
	led map[cluster.GroupID]time.Time
}

type heardPulse struct {
	*wire.Pulse
	at time.Time
	// reached is when the node last answered a call, and filled when it last said that it was full during a move to it.
	reached, filled time.Time
}

func (h *hearing) silence(id cluster.NodeID) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.pulses[id].at)
}

// takePulse ignores a node that can call but cannot be called, as behind a closed port. It is of no use to its groups.
func (c *Control) takePulse(ctx context.Context, _ *replica.Replica, pulse *wire.Pulse) (*wire.LayoutVersion, error) {
	h, id, layout := &c.heard, cluster.NodeID(pulse.Node), c.host.Layout()
	h.mu.Lock()
	heard := h.pulses[id]
	h.mu.Unlock()
	if id != c.host.Self && time.Since(heard.reached) > missedPulses*pulseEvery(layout) {
		if !c.callBack(ctx, id) {
			return &wire.LayoutVersion{Version: layout.Version}, nil
		}
		heard.reached = time.Now()
	}
	if heard.Pulse, heard.at = pulse, time.Now(); pulse.DiskFull && layout.IsJoining(id) {
		heard.filled = heard.at
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pulses == nil {
		h.pulses, h.loads, h.led = map[cluster.NodeID]heardPulse{}, map[cluster.GroupID]float64{}, map[cluster.GroupID]time.Time{}
	}
	h.pulses[id] = heard
	for _, g := range pulse.Led {
		h.loads[cluster.GroupID(g.Group)], h.led[cluster.GroupID(g.Group)] = g.Load, heard.at
	}
	return &wire.LayoutVersion{Version: c.host.Layout().Version}, nil
}

func (c *Control) callBack(ctx context.Context, id cluster.NodeID) (reached bool) {
	for range callBackTries {
		if reached = c.host.Peers.Ping(ctx, id) == nil; reached || !wait.Sleep(ctx, stepEvery/2) {
			break
		}
	}
	return reached
}

// downAfter allows for a pulse and the call back, and for a dial before each.
func (c *Control) downAfter(layout *cluster.Layout) time.Duration {
	return missedPulses*pulseEvery(layout) + 8*c.host.Peers.Slowest().Trip
}

// steer plans for as long as this node leads the control group.
func (c *Control) steer(ctx context.Context, r *replica.Replica) {
	var planned *cluster.Layout // with last, it gave no change
	var last plan.Facts
	var speeds speedGauge
	var dividing time.Time  // when a group last was
	var watched []time.Time // by node: since when its pulses would have been heard here
	for woke := time.Now(); wait.Sleep(ctx, max(stepEvery, pulseEvery(c.host.Layout())/4)); woke = time.Now() {
		layout := c.host.Layout()
		if time.Since(woke) > missedPulses*pulseEvery(layout) { // the silence was this node's own
			watched = nil
		}
		for len(watched) < len(layout.Nodes) {
			watched = append(watched, time.Now())
		}
		facts := c.heard.facts(layout, watched, last.Weights, c.downAfter(layout))
		if len(layout.Dividing) > 0 {
			dividing = time.Now()
		}
		facts.SplitPace = c.splitPace(layout, time.Since(dividing))
		if facts.Speeds = speeds.next(layout, &c.heard); facts.Speeds != nil && !maps.Equal(facts.Speeds, layout.Relief.Speeds) {
			c.host.Log.Info("leaders will follow the nodes' speeds", "percent", facts.Speeds.Named(layout))
		}
		if layout == planned && reflect.DeepEqual(facts, last) {
			continue
		}
		next := plan.Next(layout, facts)
		if last = facts; next == planned { // sizes change all the time, and an idle cluster must write nothing
			continue
		}
		err := c.update(ctx, r, func(_ *store.Writer, newest *cluster.Layout) (*cluster.Layout, error) {
			if newest.Version != layout.Version {
				return newest, nil
			}
			return next, nil
		})
		if planned = nil; err == nil && next == layout {
			planned = layout
		}
	}
}

func (h *hearing) facts(layout *cluster.Layout, watched []time.Time, weights map[cluster.GroupID]int, downAfter time.Duration) plan.Facts {
	h.mu.Lock()
	defer h.mu.Unlock()
	facts := plan.Facts{
		Nodes: make([]plan.NodeFacts, len(layout.Nodes)), Arrived: map[cluster.GroupID]bool{}, Healing: map[cluster.GroupID]bool{},
		Sound: map[cluster.GroupID]bool{}, Prepared: map[cluster.GroupID][]cluster.NodeID{}, Divided: map[cluster.GroupID][]cluster.NodeID{},
		Leaders: map[cluster.GroupID]cluster.NodeID{}, Mirrored: map[cluster.GroupID][]cluster.NodeID{},
	}
	for i, n := range layout.Nodes {
		pulse := h.pulses[n.ID]
		missed := min(time.Since(pulse.at), time.Since(watched[i]))
		facts.Nodes[i] = plan.NodeFacts{
			Up:            time.Since(pulse.at) < downAfter,
			Late:          time.Since(pulse.at) > downAfter/2,
			Away:          missed > downAfter,
			Overdue:       missed > max(layout.ReplaceAfter, downAfter),
			Aside:         pulse.GetStandsAside(),
			DiskFull:      pulse.GetDiskFull(),
			NoRoomToSplit: pulse.GetNoRoomToSplit(),
			NeededBytes:   pulse.GetNeededBytes(),
			SpareBytes:    pulse.GetSpareBytes(),
			Disk:          diskFacts(pulse.GetDisk()),
			Cramped:       time.Since(pulse.filled) < crampedFor,
			Format:        cluster.Format(pulse.GetFormat()),
		}
		for _, g := range pulse.GetMirrored() {
			if facts.Nodes[i].Up {
				facts.Mirrored[cluster.GroupID(g)] = append(facts.Mirrored[cluster.GroupID(g)], n.ID)
			}
		}
		for _, g := range pulse.GetPrepared() {
			facts.Prepared[cluster.GroupID(g)] = append(facts.Prepared[cluster.GroupID(g)], n.ID)
		}
		for _, g := range pulse.GetDivided() {
			facts.Divided[cluster.GroupID(g)] = append(facts.Divided[cluster.GroupID(g)], n.ID)
		}
		for _, led := range pulse.GetLed() {
			g := cluster.GroupID(led.Group)
			if seated := arrived(layout, g, led.Members); seated && led.Healing {
				facts.Healing[g] = true
			} else if seated {
				facts.Arrived[g] = true
			}
			// Of two that claim a group, the later is believed.
			if facts.Nodes[i].Up && pulse.at.After(h.pulses[facts.Leaders[g]].at) {
				facts.Leaders[g] = n.ID
			}
			if led.Sound && facts.Nodes[i].Up {
				facts.Sound[g] = true
			}
		}
	}
	facts.Leaderless = map[cluster.GroupID]bool{}
	for g := range layout.Moves {
		if min(time.Since(h.led[g]), time.Since(watched[0])) > downAfter {
			facts.Leaderless[g] = true
		}
	}
	loads := slices.Repeat([]float64{math.NaN()}, len(layout.Groups))
	for _, g := range layout.AllGroups() {
		if load, heard := h.loads[g]; heard {
			loads[g] = load
		}
	}
	facts.Weights = plan.Reweigh(weights, loads)
	return facts
}

// arrived reports whether a committed membership ends a group's move. As it follows the move's own
// layout or a later one, no leader will change it before the next move.
func arrived(layout *cluster.Layout, g cluster.GroupID, m *wire.Membership) bool {
	move, moving := layout.Moves[g]
	return moving && m.GetPlan() >= move.Since && len(m.Learners) == 0 && len(m.Outgoing) == 0 && cluster.SameNodes(m.Seats(), layout.Wanted(g))
}
