package client

import (
	"cmp"
	"time"
)

// Much of a node's work is for each request, and in a large cluster a client has few calls for each
// node. So a crowded node gets one read and one write at a time, and calls are held for as long as
// they would queue there. Doing so sooner than crowdedBy slowed a person's ten reads by a quarter.
const (
	crowdedBy   = 10 * time.Millisecond
	longestHold = 50 * time.Millisecond
)

// crowding tells a node that has a queue from one that is only far away.
type crowding struct {
	quickest time.Duration
	// queueing is a moving average of how much longer than the quickest a reply takes.
	queueing time.Duration
}

func (c *crowding) note(took time.Duration) {
	c.quickest = min(cmp.Or(c.quickest, took), took)
	c.queueing += (min(took-c.quickest, longestHold) - c.queueing) / 8
}

func (c *crowding) crowded() bool { return c.queueing > crowdedBy }
