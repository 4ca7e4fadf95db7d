package peer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodesOwnStallIsNotItsPeersSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr, l := &Transport{}, &link{gaps: newGaps()}
		tr.links.Store(&linkSet{2: l})
		tr.awake.beginRound()
		l.heard.Store(new(tr.awake.now()))

		time.Sleep(time.Minute)
		var since time.Duration
		for ; !tr.Silent(2); since += helloEvery {
			tr.awake.beginRound()
			time.Sleep(helloEvery)
		}
		if since < silentAfter-longestRound || since > silentAfter {
			t.Errorf("the peer was called silent %v after the stall", since)
		}
	})
}
