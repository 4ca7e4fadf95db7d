package client

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/moving"
	"github.com/harbor-mutual/recant/recantpb"
)

// Much of a node's work is for each request, and in a large cluster a client has few calls for each
// node. So a crowded node gets one read and one write at a time, and calls are held for as long as
// they would queue there. Doing so sooner than crowdedBy slowed a person's ten reads by a quarter.
const (
	crowdedBy   = 10 * time.Millisecond
	longestHold = 50 * time.Millisecond
	// A node that has stood still for a moment gives a burst of late replies. To hold calls then would only prolong that.
	crowdedAfter = 100 * time.Millisecond
	// A quick reply is remembered for one or two periods. A queue lets some reply through quickly in
	// that time, and a node that has become slower or more distant does not.
	quickestPeriod = 30 * time.Second
)

// crowding tells a node that has a queue from one that is only far away, or has slow disks.
type crowding struct {
	gets, writes quickest
	// queueing is how much longer than the quickest of its kind a reply usually takes.
	queueing moving.Average
	// uncrowded is when a reply last left that at crowdedBy or less. lasting says that the last one came crowdedAfter later.
	uncrowded time.Time
	lasting   bool
}

// note leaves out refusals, which need neither a majority nor a disk.
func (c *crowding) note(reply *recantpb.StreamResponse, took time.Duration) {
	var kind *quickest
	switch records, results := reply.GetGet().GetRecords(), reply.GetWrite().GetResults(); {
	case len(records) > 0 && records[0].Error == nil:
		kind = &c.gets
	case len(results) > 0 && results[0].Error == nil:
		kind = &c.writes
	default:
		return
	}
	c.queueing.Add(min(kind.excess(took), longestHold), 8)
	now := time.Now()
	if c.queueing.Get() <= crowdedBy {
		c.uncrowded = now
	}
	c.lasting = now.Sub(c.uncrowded) >= crowdedAfter
}

func (c *crowding) crowded() bool { return c.lasting }

// quickest holds the shortest time that a reply took in this period, and in the last one that had any.
type quickest struct {
	current, last time.Duration
	began         time.Time
}

// excess notes a reply, and returns how much longer than the quickest it took.
func (q *quickest) excess(took time.Duration) time.Duration {
	switch now := time.Now(); {
	case q.began.IsZero():
		*q = quickest{current: took, last: took, began: now}
	case now.Sub(q.began) >= quickestPeriod:
		*q = quickest{current: took, last: q.current, began: now}
	default:
		q.current = min(q.current, took)
	}
	return took - min(q.current, q.last)
}
