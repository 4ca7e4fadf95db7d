package records

import (
	"context"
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

// confirmation is what a leader waits for before it reads.
type confirmation struct {
	replica.Confirmation
	records *Records
	req     *wire.Reads
}

// askToConfirm sends a probe only if the read has no other way to its witnesses.
func (s *Records) askToConfirm(r *replica.Replica, req *wire.Reads) (confirmation, replica.Witnesses, error) {
	if req.Testimony != 0 || req.CallerConfirms {
		if c, lacks, err := r.AskWitnesses(req.Testimony); lacks.Needed == 0 || req.CallerConfirms {
			return confirmation{c, s, req}, lacks, err
		}
	}
	if s.readLoad.busy.Load() {
		r.AskForBeats(min(len(req.Keys), sharedKeys))
	}
	c, err := r.AskToConfirm()
	return confirmation{c, s, req}, replica.Witnesses{}, err
}

func (c confirmation) Wait(ctx context.Context) error {
	s, req := c.records, c.req
	if ctx.Value(waitedKey{}) != nil || req.Alone && s.told.isReread(req.Keys[0]) {
		c.Hurry()
	}
	if req.Alone {
		s.judged.awaitSave(ctx, req.Keys[0])
	}
	return c.Confirmation.Wait(ctx)
}

// A client's witness costs a request for each read, and one probe or call serves all the reads of a beat. So a node
// that has many reads, and whose cores are mostly in use, has them wait for beats, and asks clients for no witnesses.
//
// That frees its cores, which is no reason to stop unless the reads have become fewer. Its callers may then be waiting
// for each reply before they ask again, so it leaves them alone for a while.
const (
	busyPeriod, restAfterBusy = 250 * time.Millisecond, 2 * time.Second
	busyReadsPerS             = 1000
	busyCores, idleCores      = 0.75, 0.4
	fewerReads                = 0.8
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
	// fullRate is the reads a second with which the cores were last mostly in use. It is zero unless the node is busy.
	fullRate  float64
	restUntil time.Time
}

// next judges the period that has just ended.
func (s loadSample) next(at time.Time, cpu time.Duration, cores int, reads int64) *loadSample {
	took := at.Sub(s.at).Seconds()
	switch rate, used := float64(reads)/took, (cpu-s.cpu).Seconds()/took/float64(cores); {
	case rate <= busyReadsPerS || used < idleCores || at.Before(s.restUntil):
		s.fullRate = 0
	case used > busyCores:
		s.fullRate = rate
	case rate < fewerReads*s.fullRate:
		s.fullRate, s.restUntil = 0, at.Add(restAfterBusy)
	}
	s.at, s.cpu = at, cpu
	return &s
}

// JudgeLoadBy gives the node's cores, and the CPU time that it has used so far. It must be called before the node runs.
func (s *Records) JudgeLoadBy(cores int, cpuTime func() time.Duration) {
	s.readLoad.cores, s.readLoad.cpuTime = cores, cpuTime
}

// note counts people's reads, and reports whether the node is busy.
func (l *readLoad) note(reads int) bool {
	l.reads.Add(int64(reads))
	if since := l.since.Load(); since == nil {
		l.since.CompareAndSwap(nil, &loadSample{at: time.Now(), cpu: l.cpuTime()})
	} else if time.Since(since.at) >= busyPeriod {
		if now := since.next(time.Now(), l.cpuTime(), l.cores, l.reads.Load()); l.since.CompareAndSwap(since, now) {
			l.reads.Store(0)
			l.busy.Store(now.fullRate > 0)
		}
	}
	return l.busy.Load()
}
