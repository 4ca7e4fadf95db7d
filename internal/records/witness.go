package records

import (
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// testimony returns zero unless this node follows the group.
func (s *Records) testimony(g cluster.GroupID) replica.Testimony {
	if r := s.router.Replica(g); r != nil && r.LeadTerm() == 0 {
		return r.Testify()
	}
	return 0
}

// testify answers a caller who is reading the keys from their leaders.
func (s *Records) testify(keys []string) []*recantpb.Record {
	layout, records := s.router.Layout(), make([]*recantpb.Record, len(keys))
	for i, key := range keys {
		records[i] = &recantpb.Record{Testimonies: []uint64{s.testimony(layout.GroupOf(key))}}
	}
	return records
}

// askToConfirm sends a probe only if the read has no other way to its witnesses.
func (s *Records) askToConfirm(r *replica.Replica, req *wire.Reads) (replica.Confirmation, replica.Witnesses, error) {
	if req.Testimony != 0 || req.CallerConfirms {
		if c, lacks, err := r.AskWitnesses(req.Testimony); lacks.Needed == 0 || req.CallerConfirms {
			return c, lacks, err
		}
	}
	if s.readLoad.busy.Load() {
		r.AskForBeats()
	}
	c, err := r.AskToConfirm()
	return c, replica.Witnesses{}, err
}

// A client's witness costs a request for each read, and one probe serves all the reads of a beat. So a node
// asks clients to leave it to probes, and sends those in beats, while it has many reads, and its cores are mostly in use.
const (
	busyPeriod = 250 * time.Millisecond
	busyReads  = 250 // in a period
	busyCores  = 0.75
)

// readLoad says whether a node is that busy.
type readLoad struct {
	cores   int
	cpuTime func() time.Duration
	busy    atomic.Bool
	reads   atomic.Int64
	since   atomic.Pointer[loadSample]
}

type loadSample struct {
	at  time.Time
	cpu time.Duration
}

// JudgeLoadBy gives the node's cores, and the CPU time that it has used so far. It must be called before the node runs.
func (s *Records) JudgeLoadBy(cores int, cpuTime func() time.Duration) {
	s.readLoad.cores, s.readLoad.cpuTime = cores, cpuTime
}

// note counts people's reads, and reports whether the node is busy.
func (l *readLoad) note(reads int) bool {
	l.reads.Add(int64(reads))
	if since := l.since.Load(); since == nil || time.Since(since.at) >= busyPeriod {
		now := &loadSample{time.Now(), l.cpuTime()}
		if l.since.CompareAndSwap(since, now) && since != nil {
			took := now.at.Sub(since.at)
			l.busy.Store(l.reads.Swap(0) > busyReads*int64(took/busyPeriod) && float64(now.cpu-since.cpu) > busyCores*float64(l.cores)*float64(took))
		}
	}
	return l.busy.Load()
}
