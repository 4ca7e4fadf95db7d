package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/sched/admit"
)

// guard puts the client ports behind one gate.
func (n *node) guard(ports *listeners) {
	gate := admit.NewGate(n.Log)
	if most := shareFiles(n.OpenFiles).connections; gate.LimitTo(most) {
		n.Log.Info("the limit on open files allows fewer client connections than usual", "files", n.OpenFiles, "connections", most)
	}
	ports.http, ports.grpc = gate.Listen(ports.http), gate.Listen(ports.grpc)
	n.metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "recant_connections", Help: "Open client connections."},
			func() float64 { return float64(gate.Conns()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "recant_replica_read_bytes_reserved", Help: "Memory reserved for what this node reads or relays, for any node's callers."},
			func() float64 { return float64(n.router.ReservedBytes()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "recant_connections_shed_total", Help: "Connections closed because their caller held too much."},
			func() float64 { return float64(gate.Shed()) }))
}
