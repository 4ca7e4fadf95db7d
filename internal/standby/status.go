package standby

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// An order's reply waits for the standby for up to confirmWithin, and not at all if that has been silent for silentFor.
	confirmWithin, silentFor = 2 * time.Second, time.Second
	// knockEvery is the pause between a node's calls on the standby's nodes.
	knockEvery = 500 * time.Millisecond
)

// source is what a node of the serving region knows of the standby, from those who pull.
type source struct {
	mu                     sync.Mutex
	heard                  atomic.Pointer[heard]
	loggedBytes, sentBytes atomic.Uint64
}

// heard does not change. Its successor closes replaced.
type heard struct {
	cut hlc.Timestamp
	// at is when the standby last pulled, and since is when it last had no cause to.
	at, since time.Time
	replaced  chan struct{}
}

func (s *source) change(edit func(*heard)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *s.heard.Load()
	edit(&next)
	next.replaced = make(chan struct{})
	close(s.heard.Swap(&next).replaced)
}

func (s *source) hear(cut hlc.Timestamp) {
	s.change(func(h *heard) { h.cut, h.at = max(h.cut, cut), time.Now() })
}

func (s *source) awaitCut(ctx context.Context, _ *replica.Replica, req *wire.StandbyHas) (*wire.StandbyHas, error) {
	stamp := hlc.Timestamp(req.Stamp)
	for {
		h := s.heard.Load()
		silence := time.Since(h.at)
		if h.cut >= stamp || silence >= silentFor || h.cut.Add(confirmWithin+silentFor) < stamp {
			return &wire.StandbyHas{Has: h.cut >= stamp}, nil
		}
		select {
		case <-h.replaced:
		case <-time.After(silentFor - silence):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Confirm says whether a takeover would keep a version of a record. It waits a little for that, unless the standby is down or far behind.
func (s *Standby) Confirm(ctx context.Context, key string, version hlc.Timestamp) string {
	if len(s.Host.Layout().Standby()) == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	if reply, err := s.has.CallFor(ctx, key, &wire.StandbyHas{Stamp: uint64(version)}); err == nil && reply.Has {
		return recantpb.StandbyHasIt
	}
	return recantpb.StandbyMayLackIt
}

// Status returns nil unless this node is in the standby. Its lag is left to whoever shows it.
func (s *Standby) Status() *recantpb.StandbyStatus {
	layout := s.Host.Layout()
	if !layout.IsStandby(s.Host.Self) || s.Fenced() != nil {
		return nil
	}
	t := s.tallied.Load()
	status := &recantpb.StandbyStatus{Ready: t.lacking == "", Lacking: t.lacking, Cut: s.secured.Load()}
	if status.Ready { // of a new standby, only one mirror of each group may have any
		status.Cut = uint64(cmp.Or(min(t.cut, t.last), t.last))
	}
	if layout.Has(format.Scouts) {
		status.Incomplete, status.HeldBy = t.straggler, t.heldBy
	}
	return status
}

// Judge returns the standby's status, from what its nodes have said. The command line, the console and the advice go by that alone.
// The node with the latest cut counts, of those that could take over if any could.
func (s *Standby) Judge(said []*recantpb.StandbyStatus) *recantpb.StandbyStatus {
	best := &recantpb.StandbyStatus{Lacking: "none of its nodes takes part"}
	if len(said) > 0 {
		best = slices.MinFunc(said, func(a, b *recantpb.StandbyStatus) int {
			return cmp.Or(trueFirst(a.Ready, b.Ready), cmp.Compare(b.Cut, a.Cut))
		})
	}
	if best.Cut != 0 {
		best.LagS = max(0, s.servingTime().Sub(hlc.Timestamp(best.Cut).Time()).Seconds())
	}
	switch {
	case !best.Ready:
		best.Incomplete = "it could not take over, as " + best.Lacking
	case best.LagS <= Late.Seconds():
		best.HeldBy = ""
	default:
		best.Incomplete = fmt.Sprintf("it lacks the last %.0f s, as %s", best.LagS, cmp.Or(best.HeldBy, "it is held up"))
	}
	return best
}

// servingTime is that of the region whose clocks have stamped the cut.
func (s *Standby) servingTime() time.Time {
	if far := s.FarTime(); far != 0 && s.Host.Layout().IsStandby(s.Host.Self) {
		return far.Time()
	}
	return s.Host.Clock.Agreed()
}

// InStep reports whether this node's mirror of a group could take another's place.
func (s *Standby) InStep(g cluster.GroupID) bool {
	l := s.line(g)
	if l == nil || s.applied(g).Index == 0 {
		return false
	}
	m := s.mirrorOf(l) // first, as it may apply up to any later tally's cut
	return s.tallied.Load().inStep(m, Late)
}

// Register adds the metrics.
func (s *Standby) Register(metrics prometheus.Registerer) {
	counter := func(name, help string, n *atomic.Uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(n.Load()) })
	}
	metrics.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "recant_standby_lag_seconds", Help: "The age of the last cut from which the standby could take over. Zero on a node that neither leads nor mirrors a group.",
		}, func() float64 { return s.lag().Seconds() }),
		counter("recant_standby_logged_bytes_total", "Bytes of log that this node has sent to the standby.", &s.source.loggedBytes),
		counter("recant_standby_sent_bytes_total", "The same, after compression.", &s.source.sentBytes))
}

func (s *Standby) lag() time.Duration {
	h, cut := s.source.heard.Load(), hlc.Timestamp(s.secured.Load())
	if !s.involved() {
		return 0
	}
	return max(0, min(time.Since(h.since), s.servingTime().Sub(max(cut, h.cut).Time())))
}

// involved reports whether this node should be hearing of the cut.
func (s *Standby) involved() bool {
	layout := s.Host.Layout()
	return layout.IsStandby(s.Host.Self) || len(layout.Standby()) > 0 &&
		slices.ContainsFunc(s.Host.Replicas(), func(r *replica.Replica) bool { return r.ID() != cluster.ControlGroup && r.LeadTerm() != 0 })
}

// knock tells a region that has been taken over of the new epoch. Its nodes never call this one's, and serve until they hear.
// Each node takes its turn with all of them, so the word needs only one path between the regions.
func (s *Standby) knock(ctx context.Context) {
	for turn := int(s.Host.Self); wait.Sleep(ctx, knockEvery); turn++ {
		if !s.involved() {
			s.source.change(func(h *heard) { h.since = time.Now() })
		}
		layout := s.Host.Layout()
		if others := layout.Standby(); layout.Epoch != "" && len(others) > 0 && !layout.IsStandby(s.Host.Self) && time.Since(s.source.heard.Load().at) > silentFor {
			s.Meet(others[turn%len(others)].ID)
		}
	}
}
