package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// scrapePatience bounds a scrape's wait for each part that it must ask. Prometheus allows 10 s in all by default.
const scrapePatience = 2 * time.Second

var (
	shardsShort = prometheus.NewDesc("recant_shards_under_replicated", "Shards that this node leads, of which a replica is missing or does not answer.", nil, nil)
	doubtful    = prometheus.NewDesc("recant_replicas_doubtful", "Replicas here that do not vote until they have learned what their disk may have forgotten.", nil, nil)
	followerLag = prometheus.NewDesc("recant_follower_lag_seconds", "The age of the oldest committed write that a follower of this node has yet to log.", []string{"follower"}, nil)
	missed      = prometheus.NewDesc("recant_leaders_missed_total", "Times that a replica here gave up on its leader.", []string{"why"}, nil)
	handovers   = prometheus.NewDesc("recant_handovers_total", "Times that a leader here began to hand over.", []string{"why"}, nil)
	applyLag    = prometheus.NewDesc("recant_apply_lag_seconds", "The age of the oldest committed write that this node has yet to apply.", nil, nil)
)

func gaugeOf(desc *prometheus.Desc, value float64, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
}

// replicationMetrics collects how well a node's groups are replicated.
type replicationMetrics struct {
	host  *replica.Host
	syncs prometheus.Histogram
}

func newReplicationMetrics(h *replica.Host) replicationMetrics {
	syncs := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "recant_log_sync_seconds", Help: "Time to write and sync the log, which every write waits for.",
		Buckets: []float64{.00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
	})
	h.OnSync(func(took time.Duration) { syncs.Observe(took.Seconds()) })
	return replicationMetrics{h, syncs}
}

func (m replicationMetrics) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{m.syncs.Desc(), shardsShort, doubtful, followerLag, applyLag, missed, handovers} {
		out <- desc
	}
}

func (m replicationMetrics) Collect(out chan<- prometheus.Metric) {
	out <- m.syncs
	for desc, reasons := range map[*prometheus.Desc]*replica.Reasons{missed: &m.host.Missed, handovers: &m.host.Handovers} {
		for why, count := range reasons.Counts() {
			out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count), string(why))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), scrapePatience)
	defer cancel()
	health, err := m.host.Health(ctx)
	if err != nil {
		return // zeros would say that all is well
	}
	out <- gaugeOf(shardsShort, float64(health.ShardsShort))
	out <- gaugeOf(doubtful, float64(health.Doubtful))
	out <- gaugeOf(applyLag, health.ApplyLag.Seconds())
	for id, lag := range health.FollowerLag {
		out <- gaugeOf(followerLag, lag.Seconds(), m.host.Layout().Node(id).Name)
	}
}

func registerHedgeMetrics(registry prometheus.Registerer, recs *records.Records) {
	for result, count := range map[string]func() uint64{"answered": recs.AnsweredAside, "refused": recs.RefusedAside} {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Namespace: "recant", Name: "hedged_reads_total", Help: "Keys that this node was asked for because their leader was late.",
			ConstLabels: prometheus.Labels{"result": result},
		}, func() float64 { return float64(count()) }))
	}
}
