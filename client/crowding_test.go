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
