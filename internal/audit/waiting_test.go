package audit

import (
	"testing"
	"time"
)

func TestWaitingFeedsShareANodesLooks(t *testing.T) {
	var feeds waitingFeeds
	alone := feeds.enter("alone", 4096)
	if pause := alone.crowdedPause(); pause != 0 {
		t.Errorf("a node's only feed rests for %v", pause)
	}
	alone.leave()

	const groups = 6
	modest := feeds.enter("modest", groups)
	var crowd []waiter
	for range 2000 {
		crowd = append(crowd, feeds.enter("web", groups))
	}
	perSecond := 0.0
	for _, w := range crowd {
		perSecond += groups / max(w.crowdedPause(), slowestLook).Seconds()
	}
	if most := 1 / pausePerGroup.Seconds(); perSecond > most {
		t.Errorf("the crowd looks at %.0f groups a second, and may look at %.0f", perSecond, most)
	}
	if pause := modest.crowdedPause(); pause != time.Duration(0) {
		t.Errorf("another caller's feed rests for %v", pause)
	}
	for _, w := range append(crowd, modest) {
		w.leave()
	}
	if len(feeds.groups) > 0 {
		t.Errorf("%v are still counted", feeds.groups)
	}
}
