package node

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/harbor-mutual/recant/internal/backupsource"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/recovery/epoch"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// newRegistry returns a registry with the node's own metrics. The service adds those of requests.
func newRegistry(h *replica.Host) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(newReplicationMetrics(h))
	gauge := gaugesIn(registry)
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
	shards("shards_leaderless", "Shards here for which this node knows no leader.", func(r *replica.Replica) bool { return !r.Following() && !h.Layout().IsStandby(h.Self) })
	shards("shards_damaged", "Shards here that await repair.", func(r *replica.Replica) bool { return r.Store().Damaged() })
	shards("shards_healing", "Shards here whose history has yet to arrive whole.", func(r *replica.Replica) bool { return !r.Store().Whole() })
	gauge("history_missing_bytes", "About how much history this node has yet to fetch.", func() (bytes float64) {
		for _, r := range h.Replicas() {
			bytes += float64(r.Store().MissingBytes())
		}
		return bytes
	})
	replicas := func(name, help string, counts func(*replica.Replica) bool) {
		gauge(name, help, func() (n float64) {
			for _, r := range h.Replicas() {
				if counts(r) {
					n++
				}
			}
			return n
		})
	}
	replicas("replicas_awaiting_vouch", "Replicas here that stay down until a missing node returns, or an operator recovers the cluster.", (*replica.Replica).NeedsVouch)
	replicas("control_leaderless", "1 if this node is in the control group, and knows no leader for it.", func(r *replica.Replica) bool { return r.ID() == cluster.ControlGroup && !r.Following() })
	gauge("layout_version", "The newest layout that this node knows.", func() float64 { return float64(h.Layout().Version) })
	gauge("active_format", "The format that the cluster writes.", func() float64 { return float64(h.Layout().ActiveFormat()) })
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Namespace: "recant", Name: "build_info", Help: "Always 1. The labels name this node's build.",
		ConstLabels: prometheus.Labels{"release": cluster.Release(), "newest_format": fmt.Sprint(cluster.Supported.Newest)},
	}, func() float64 { return 1 }))
	gauge("groups_moving", "Groups in the cluster that are changing replicas.", func() float64 { return float64(len(h.Layout().Moves)) })
	gauge("peers", "Nodes that this one exchanges heartbeats with.", func() float64 { return float64(h.Peers.Links()) })
	gauge("clock_offset_seconds", "This node's wall clock less the agreed time.", func() float64 { return h.Peers.WallOffset().Seconds() })
	gauge("clock_doubt_seconds", "How far this node's time may be from the agreed time.", func() float64 { return h.Clock.Doubt().Seconds() })
	gauge("clock_known", "1 once this node has learned the agreed time.", func() float64 { return oneIf(h.Clock.Known()) })
	gauge("stored_bytes", "History, live state, heads and indexes on this node.", func() float64 { return float64(h.Store.StoredBytes()) })
	gauge("live_bytes", "The part of stored_bytes that is live state.", func() float64 { return float64(h.Store.LiveBytes()) })
	gauge("disk_free_bytes", "Free space on the data disk.", func() float64 { free, _ := h.DiskSpace(); return float64(free) })
	gauge("background_cores", "The time that audits, rollbacks and copies may take beyond their reserves.", h.Budget.SpareCores)
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "batch_wait_seconds_total", Help: "Time in which some job's batch was waiting for its turn."},
		func() float64 { return h.Budget.Waits().All.Seconds() }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "batch_held_seconds_total", Help: "The part of that in which it waited for the disk, a lock or a quota, and not for a core."},
		func() float64 { return h.Budget.Waits().Held.Seconds() }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "elections_won_total", Help: "Times that this node became a leader."},
		func() float64 { return float64(h.Elections()) }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "token_wait_seconds_total", Help: "Time that requests waited for this node's time to reach their tokens."},
		func() float64 { return h.Clock.Waited().Seconds() }))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "doubt_wait_seconds_total", Help: "Time that replies waited for their changes to pass on every node."},
		func() float64 { return h.Clock.Outwaited().Seconds() }))
	return registry
}

func newBackupMetric(finished *backupsource.Finished) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "recant_last_backup_timestamp_seconds", Help: "The cut of the newest finished backup, as Unix time. It is 0 before the first, and on a node outside the control group.",
	}, func() float64 { return float64(finished.Newest().Time().Unix()) })
}

func registerEpochMetrics(registry *prometheus.Registry, k *epoch.Keeper, hasSalvage func() bool) {
	gauge := gaugesIn(registry)
	gauge("epoch", "How many recoveries have led to this node's data.", func() float64 { return float64(k.Status().Epoch) })
	gauge("frozen", "1 while this node waits for a recovery's plan.", func() float64 { return oneIf(k.Status().Frozen) })
	gauge("fenced", "1 while this node serves nothing, as the cluster has gone on without its disk.", func() float64 { return oneIf(k.Status().Fenced != "") })
	gauge("salvage", "1 while this node's folder has salvaged changes, which the cluster lacks.", func() float64 { return oneIf(hasSalvage()) })
	gauge("parted_peers", "Running nodes whose epoch comes of a separate recovery.", func() float64 { return float64(len(k.Parted())) })
}

func gaugesIn(registry *prometheus.Registry) func(name, help string, value func() float64) {
	return func(name, help string, value func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "recant", Name: name, Help: help}, value))
	}
}

func oneIf(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
