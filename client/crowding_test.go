package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestANodeThatStoodStillForAMomentIsNotCrowded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c crowding
		reply := &recantpb.StreamResponse{Reply: &recantpb.StreamResponse_Get{Get: &recantpb.GetResponse{Records: []*recantpb.Record{{}}}}}
		c.note(reply, time.Millisecond)
		time.Sleep(longestHold)
		for range 25 {
			c.note(reply, longestHold)
		}
		if c.crowded() {
			t.Error("one burst of late replies has made it crowded")
		}
		time.Sleep(crowdedAfter)
		if c.note(reply, longestHold); !c.crowded() {
			t.Error("its replies stay late, and it is not crowded")
		}
	})
}

func TestACrowdedNodeIsSentJobsPartsOnceEnoughHaveGathered(t *testing.T) {
	for _, c := range []struct {
		lane  lane
		parts int
		held  bool
	}{{bulk, 1, true}, {bulk, 2, false}, {interactive, 2, true}} {
		s := &stream{channel: &channel{lane: c.lane}, crowding: crowding{lasting: true}}
		s.gets.inFlight = 1
		for range c.parts {
			s.gets.parts = append(s.gets.parts, &part{index: make([]int, 55)})
		}
		if held := s.full(&s.gets); held != c.held {
			t.Errorf("%d parts in lane %d are held: %v", c.parts, c.lane, held)
		}
	}
}
