package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/harbor-mutual/recant/internal/replica"
)

// newRegistry returns a registry with the node's own metrics. The service adds those of requests.
func newRegistry(h *replica.Host) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "recant", Name: name, Help: help}, value))
	}
	shards := func(name, help string, counts func(*replica.Replica) bool) {
		gauge(name, help, func() (n float64) {
			for _, r := range h.Replicas() {
				if counts(r) {
					n += float64(h.Layout().ShardCount(r.ID()))
				}
			}
			return n
		})
	}
	shards("shards_led", "Shards that this node leads.", func(r *replica.Replica) bool { return r.Leader() == h.Self })
	shards("shards_leaderless", "Shards here for which this node knows no leader.", func(r *replica.Replica) bool { return !r.Following() })
	shards("shards_damaged", "Shards here that await repair.", func(r *replica.Replica) bool { return r.Store().Damaged() })
	gauge("layout_version", "The newest layout that this node knows.", func() float64 { return float64(h.Layout().Version) })
	gauge("groups_moving", "Groups in the cluster that are changing replicas.", func() float64 { return float64(len(h.Layout().Moves)) })
	gauge("peers", "Nodes that this one exchanges heartbeats with.", func() float64 { return float64(h.Peers.Links()) })
	gauge("clock_offset_seconds", "This node's wall clock less the agreed time.", func() float64 { return h.Peers.WallOffset().Seconds() })
	gauge("stored_bytes", "History, heads and indexes on this node.", func() float64 { return float64(h.Store.StoredBytes()) })
	gauge("disk_free_bytes", "Free space on the data disk.", func() float64 { free, _ := h.DiskSpace(); return float64(free) })
	gauge("background_cores", "The time that audits, rollbacks and copies may take beyond their floors.", h.Budget.SpareCores)
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "elections_won_total", Help: "Times that this node became a leader."},
		func() float64 { return float64(h.Elections()) }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "token_wait_seconds_total", Help: "Time that requests waited for this node's time to reach their tokens."},
		func() float64 { return h.Clock.Waited().Seconds() }))
	return registry
}
