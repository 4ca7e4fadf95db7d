package client

import (
	"cmp"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Much of a node's work is for each request, and in a large cluster a client has few calls for each
// node. So a crowded node gets one read and one write at a time, and calls are held for as long as
// they would queue there. Doing so sooner than crowdedBy slowed a person's ten reads by a quarter.
const (
	crowdedBy   = 10 * time.Millisecond
	longestHold = 50 * time.Millisecond
)

// crowding tells a node that has a queue from one that is only far away, or has slow disks.
type crowding struct {
	quickestGet, quickestWrite time.Duration
	// queueing is a moving average of how much longer than the quickest of its kind a reply takes.
	queueing time.Duration
}

// note leaves out refusals, which need neither a majority nor a disk.
func (c *crowding) note(reply *recantpb.StreamResponse, took time.Duration) {
	var quickest *time.Duration
	switch records, results := reply.GetGet().GetRecords(), reply.GetWrite().GetResults(); {
	case len(records) > 0 && records[0].Error == nil:
		quickest = &c.quickestGet
	case len(results) > 0 && results[0].Error == nil:
		quickest = &c.quickestWrite
	default:
		return
	}
	*quickest = min(cmp.Or(*quickest, took), took)
	c.queueing += (min(took-*quickest, longestHold) - c.queueing) / 8
}

func (c *crowding) crowded() bool { return c.queueing > crowdedBy }
