package node

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/recantpb"
)

// A scrape needs no token, so however many come, the cluster is asked at most every surveyGap.
const surveyGap, surveyLimit = 2 * time.Second, time.Minute

var (
	rollbackStalled = prometheus.NewDesc("recant_rollback_stalled_seconds", "How long a rollback that is planning, running or behind has been seen to make no progress.", []string{"rollback"}, nil)
	conflictsOpen   = prometheus.NewDesc("recant_conflicts_open", "Conflicts that a rollback has left, and that nobody has resolved.", []string{"rollback"}, nil)
)

type listRollbacks func(context.Context, records.Author, *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error)

// rollbackMetrics reports the cluster's rollbacks from one node, the control group's leader, and only when it is scraped.
type rollbackMetrics struct {
	list listRollbacks
	// scrapes takes a channel, which is closed when the survey has ended.
	scrapes chan chan struct{}
	// seen is nil on the other nodes.
	seen atomic.Pointer[survey]
	// listed is the last survey that got a list, in any term.
	listed atomic.Pointer[survey]
}

// survey has, by ID, the rollbacks that are at work or have open conflicts.
type survey map[string]surveyed

type surveyed struct {
	open uint64
	// since is when a rollback that is at work was first seen to have come this far.
	since    time.Time
	progress progress
}

type progress struct {
	state                                          recantpb.RollbackState
	targets, keys, derived, found, shardsDone, end uint64
}

func progressOf(r *recantpb.Rollback) progress {
	c := r.GetCounts()
	p := progress{r.State, c.GetTargets(), c.GetKeys(), c.GetDerived(), r.GetTracing().GetChangesFound(), uint64(r.ShardsDone), 0}
	if r.ShardsDone == r.Shards || r.Behind { // until then the trace follows the present, even if no key is being decided
		p.end = r.TracedTo
	}
	return p
}

func (s survey) next(rollbacks []*recantpb.Rollback, now time.Time) survey {
	next := survey{}
	for _, r := range rollbacks {
		var entry surveyed
		atWork := surveyed{since: now, progress: progressOf(r)}
		if s[r.Id].progress == atWork.progress {
			atWork.since = s[r.Id].since
		}
		switch {
		case r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING, r.State == recantpb.RollbackState_ROLLBACK_STATE_RUNNING:
			entry = atWork
		case r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNED: // its conflicts are only foreseen
		case r.Behind: // a count that is too low must not end an alert
			entry = atWork
			entry.open = max(r.GetCounts().GetOpen(), s[r.Id].open)
		default:
			entry.open = r.GetCounts().GetOpen()
		}
		if entry != (surveyed{}) {
			next[r.Id] = entry
		}
	}
	return next
}

func newRollbackMetrics(h *replica.Host, list listRollbacks) *rollbackMetrics {
	m := &rollbackMetrics{list: list, scrapes: make(chan chan struct{}, 1)}
	h.OnLeadControl(m.serveScrapes)
	return m
}

// unlisted stands for the rollbacks that may have started since the cluster last gave their list.
const unlisted = "unknown (no list)"

// failed is next for a survey that got no list.
func (s survey) failed(now time.Time) survey {
	next := survey{unlisted: {since: now}}
	maps.Copy(next, s)
	return next
}

// serveScrapes keeps the last survey while the cluster cannot answer, so a rollback that waits for lost shards counts as stalled.
// It compares with that of the node's last term, so that new leaders do not keep restarting a stall's clock.
func (m *rollbackMetrics) serveScrapes(ctx context.Context, _ *replica.Replica) {
	seen := &survey{}
	m.seen.Store(seen)
	defer func() { m.seen.CompareAndSwap(seen, nil) }()
	for last := (time.Time{}); ; {
		select {
		case done := <-m.scrapes:
			if time.Since(last) >= surveyGap {
				next := new(seen.failed(time.Now()))
				if rollbacks, err := m.listAll(ctx); err == nil {
					*next = cmp.Or(m.listed.Load(), seen).next(rollbacks, time.Now())
					m.listed.Store(next)
				}
				m.seen.CompareAndSwap(seen, next)
				seen, last = next, time.Now()
			}
			close(done)
		case <-ctx.Done():
			return
		}
	}
}

func (m *rollbackMetrics) listAll(ctx context.Context) (all []*recantpb.Rollback, _ error) {
	ctx, cancel := context.WithTimeout(ctx, surveyLimit)
	defer cancel()
	for req := (&recantpb.ListRollbacksRequest{}); ; {
		page, err := m.list(ctx, records.Author{Subject: "metrics"}, req)
		if err != nil {
			return nil, err
		}
		if all, req.Cursor = append(all, page.Rollbacks...), page.Cursor; req.Cursor == "" {
			return all, nil
		}
	}
}

func (m *rollbackMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- rollbackStalled
	out <- conflictsOpen
}

func (m *rollbackMetrics) Collect(out chan<- prometheus.Metric) {
	if m.seen.Load() == nil {
		return
	}
	done := make(chan struct{})
	select {
	case m.scrapes <- done:
		select {
		case <-done:
		case <-time.After(scrapePatience):
		}
	default: // a slow survey is under way, and another is due after it
	}
	seen := m.seen.Load()
	if seen == nil {
		return
	}
	for id, r := range *seen {
		if r.open > 0 {
			out <- gaugeOf(conflictsOpen, float64(r.open), id)
		}
		if !r.since.IsZero() {
			out <- gaugeOf(rollbackStalled, time.Since(r.since).Seconds(), id)
		}
	}
}
