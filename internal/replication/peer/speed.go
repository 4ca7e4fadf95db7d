package peer

import (
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Each hello says how long the sender's round trips and syncs take. A node cannot tell from its own
// figures whether it is slow, or its peers are, or the whole cluster is busy. With theirs, it can.

const (
	// recentSamples come in 1.6 s, at one for each hello.
	recentSamples = 16
	// staleAfter without a sample, a figure is no longer known.
	staleAfter = 2 * time.Second
)

// Quartiles holds the middle half of some times. Unlike an average, it ignores bursts, and shows how
// much of a difference is only jitter. Zero is not known.
type Quartiles struct{ Lower, Upper time.Duration }

func quartilesOf(q *wire.Quartiles) Quartiles {
	return Quartiles{time.Duration(q.GetLowerNs()), time.Duration(q.GetUpperNs())}
}

// recent follows a lasting change within twelve samples.
type recent struct {
	mu      sync.Mutex
	samples [recentSamples]time.Duration
	count   int
	added   time.Time
}

func (r *recent) add(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.added) > staleAfter {
		r.count = 0
	}
	r.samples[r.count%recentSamples], r.count, r.added = max(took, 1), r.count+1, time.Now()
}

// quartiles returns nil if they are not known.
func (r *recent) quartiles() *wire.Quartiles {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count < recentSamples || time.Since(r.added) > staleAfter {
		return nil
	}
	sorted := r.samples
	slices.Sort(sorted[:])
	return &wire.Quartiles{LowerNs: int64(sorted[recentSamples/4]), UpperNs: int64(sorted[recentSamples*3/4-1])}
}

// syncWait is how long the syncs since the last hello took, each weighted by its length, as the writes that it held up are.
// A plain average would miss a rationed disk, which makes many quick syncs and then waits. The longest would make
// any busy disk look slow.
type syncWait struct {
	mu           sync.Mutex
	sum, squares float64
}

func (w *syncWait) take() (_ time.Duration, known bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	sum, squares := w.sum, w.squares
	w.sum, w.squares = 0, 0
	return time.Duration(squares / max(sum, 1)), sum > 0
}

// TimeSync runs one sync of this node's log.
func (t *Transport) TimeSync(run func() error) error {
	began := time.Now()
	t.syncPace.began.Store(&began)
	defer t.syncPace.began.Store(nil)
	err := run()
	w, ns := &t.syncWait, float64(max(time.Since(began), 1))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sum, w.squares = w.sum+ns, w.squares+ns*ns
	return err
}

// measureSyncs gives a disk that is too slow to have quartiles an upper one all the same, from which peers take its Pace.
func (t *Transport) measureSyncs() *wire.Quartiles {
	if took, known := t.syncWait.take(); known {
		t.syncs.add(took)
		t.syncPace.add(took)
	}
	q := t.syncs.quartiles()
	if worst := t.syncPace.now(); worst > SlowPace {
		return &wire.Quartiles{LowerNs: q.GetLowerNs(), UpperNs: max(q.GetUpperNs(), int64(worst))}
	}
	return q
}

func syncPaceIn(h *wire.Heartbeat) time.Duration { return quartilesOf(h.GetSync()).Upper }

// measureSpeed works out what this round's hellos say.
func (t *Transport) measureSpeed() {
	own := &wire.Heartbeat{Sync: t.measureSyncs()}
	for _, id := range t.sharesGroupsWith {
		if l := t.linkTo(id); l != nil {
			own.RoundTrips = append(own.RoundTrips, &wire.RoundTrip{Node: uint32(id), Took: l.trips.quartiles()})
		}
	}
	t.speed.Store(own)
}

func (t *Transport) speedOf(id cluster.NodeID) *wire.Heartbeat {
	if id == t.Identity.Self {
		return t.speed.Load()
	}
	if l := t.linkTo(id); l != nil {
		return l.speed.Load()
	}
	return nil
}

// SyncTime returns how long the syncs of this node's log, or of a linked one's, have lately taken.
func (t *Transport) SyncTime(id cluster.NodeID) Quartiles {
	return quartilesOf(t.speedOf(id).GetSync())
}

// RoundTrip is SyncTime for the round trips from such a node to one that shares a group with it.
func (t *Transport) RoundTrip(from, to cluster.NodeID) Quartiles {
	for _, trip := range t.speedOf(from).GetRoundTrips() {
		if trip.Node == uint32(to) {
			return quartilesOf(trip.Took)
		}
	}
	return Quartiles{}
}
