package service

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harbor-mutual/recant/recantpb"
)

// metrics are updated a few times for each request, however many items it has.
type metrics struct {
	requests, items, refusals *prometheus.CounterVec
	latency                   *prometheus.HistogramVec
	// byCall has a *series for each call that has been made.
	byCall sync.Map
}

// series are those that a call's success updates. To find each by its labels would cost more than the update.
type series struct {
	requests, items func() prometheus.Counter
	latency         prometheus.Observer
}

func (m *metrics) of(call string) *series {
	s, ok := m.byCall.Load(call)
	if !ok {
		succeeded := func(all *prometheus.CounterVec) func() prometheus.Counter {
			return sync.OnceValue(func() prometheus.Counter { return all.WithLabelValues(call, codeLabels[noFailure]) })
		}
		s, _ = m.byCall.LoadOrStore(call, &series{succeeded(m.requests), succeeded(m.items), m.latency.WithLabelValues(call)})
	}
	return s.(*series)
}

const noFailure = recantpb.Code_CODE_UNSPECIFIED

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	return &metrics{
		requests: counter("recant_requests_total", "Requests served, by call and result.", "call", "code"),
		items:    counter("recant_items_total", "Items of get, write and transact requests, by call and result.", "call", "code"),
		refusals: counter("recant_refusals_total", "Requests refused before they became a call: no valid token, malformed, or past the caller's share.", "code"),
		latency: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "recant_request_seconds", Help: "Time from a decoded request to its reply, by call.",
			Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10},
		}, []string{"call"}),
	}
}

func (s *Service) exportShares() {
	factory := promauto.With(s.deps.Registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "recant_requests_in_flight", Help: "Requests and open streams that count against callers' shares."},
		func() float64 { requests, _ := s.shares.InFlight(); return float64(requests) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "recant_request_bytes_in_flight", Help: "Bytes that count against callers' shares."},
		func() float64 { _, bytes := s.shares.InFlight(); return float64(bytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "recant_read_bytes_reserved", Help: "Memory reserved for the replies of this node's callers."},
		func() float64 { bytes, _ := s.shares.Reads.InUse(); return float64(bytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "recant_reads_waiting", Help: "Large reads that are waiting for memory."},
		func() float64 { _, waiting := s.shares.Reads.InUse(); return float64(waiting) })
}

// codeLabels saves building a code's name for each request.
var codeLabels = func() map[recantpb.Code]string {
	labels := map[recantpb.Code]string{}
	for number := range recantpb.Code_name {
		labels[recantpb.Code(number)] = recantpb.Code(number).Name()
	}
	labels[noFailure] = "ok"
	return labels
}()

func (m *metrics) observe(call string, code recantpb.Code, took time.Duration) {
	s := m.of(call)
	if s.latency.Observe(took.Seconds()); code == noFailure {
		s.requests().Inc()
	} else {
		m.requests.WithLabelValues(call, codeLabels[code]).Inc()
	}
}

// observeItems counts a call's items by the results that its caller is given.
func (m *metrics) observeItems(r rule, resp any, failure *recantpb.Error) {
	if r.items == 0 {
		return
	}
	if failure != nil {
		m.items.WithLabelValues(r.name, codeLabels[failure.Code]).Add(float64(r.items))
	} else if written, ok := resp.(*recantpb.WriteResponse); ok {
		countItems(m, r.name, written.Results)
	}
}

// countItems makes one update for each run of items with the same result.
func countItems[Item interface{ GetError() *recantpb.Error }](m *metrics, call string, items []Item) {
	start := 0
	for i, item := range items {
		if code := item.GetError().GetCode(); i == len(items)-1 || items[i+1].GetError().GetCode() != code {
			if count := float64(i + 1 - start); code == noFailure {
				m.of(call).items().Add(count)
			} else {
				m.items.WithLabelValues(call, codeLabels[code]).Add(count)
			}
			start = i + 1
		}
	}
}

// Refuse counts a request that a transport turns away, and returns err with a code.
func (s *Service) Refuse(err error) *recantpb.Error {
	e := recantpb.AsError(err, recantpb.Code_CODE_INVALID)
	s.metrics.refusals.WithLabelValues(codeLabels[e.Code]).Inc()
	return e
}
