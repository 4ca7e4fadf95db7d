package control

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/control/plan"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// speedGauge cuts the counts in the nodes' pulses into spans for a plan.Gauge.
type speedGauge struct {
	gauge plan.Gauge
	began time.Time
	from  map[cluster.NodeID]*wire.Effort
}

// next returns new speeds, or nil.
func (s *speedGauge) next(layout *cluster.Layout, h *hearing) cluster.Speeds {
	if time.Since(s.began) < max(plan.GaugeEvery, 2*pulseEvery(layout)) {
		return nil
	}
	from, span := s.from, plan.Efforts{}
	s.began, s.from = time.Now(), h.efforts()
	for id, b := range s.from {
		// The counts of a node that is down stand still, and those of one that has restarted fall.
		if a := from[id]; a != nil && b.GetRunNs() > a.RunNs && b.WaitedNs >= a.WaitedNs && b.Work >= a.Work && layout.Node(id).Usable() {
			length := time.Duration(b.RunNs - a.RunNs)
			span[id] = plan.Effort{Work: float64(b.Work-a.Work) / length.Seconds(), Waited: min(float64(b.WaitedNs-a.WaitedNs)/float64(length), 1)}
		}
	}
	return s.gauge.Next(layout.Relief.Speeds, span)
}

func (h *hearing) efforts() map[cluster.NodeID]*wire.Effort {
	h.mu.Lock()
	defer h.mu.Unlock()
	efforts := map[cluster.NodeID]*wire.Effort{}
	for id, pulse := range h.pulses {
		efforts[id] = pulse.GetEffort()
	}
	return efforts
}
