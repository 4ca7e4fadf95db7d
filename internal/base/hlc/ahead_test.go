package hlc

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestATokenJustAboveVersionsThatRunAheadIsWaitedFor(t *testing.T) {
	withCluster(t, "a", func(c *testCluster) {
		n := c.nodes[0]
		c.start(n)
		c.talk(time.Second)
		n.clock.Observe(n.clock.Now().Add(time.Minute))
		token := n.clock.Latest().Add(time.Millisecond)
		if err := n.clock.Admit(c.t.Context(), token); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || n.clock.Latest() >= token {
			t.Errorf("with no news of it: %v", err)
		}
		time.AfterFunc(100*time.Millisecond, func() { n.clock.Observe(token) })
		if err := n.clock.Admit(c.t.Context(), token); err != nil {
			t.Errorf("with a peer's next heartbeat: %v", err)
		}
		if err := n.clock.Admit(c.t.Context(), token.Add(time.Second)); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("a second further on: %v", err)
		}
	})
}

func TestANodeThatHasSleptCallsNoTokenInvalid(t *testing.T) {
	clock, behind := NewClock(), time.Duration(time.Now().UnixNano())-time.Hour
	clock.setting.Store(&setting{span: exactly(behind), believed: behind})
	if err := clock.Admit(t.Context(), FromTime(time.Now())); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
		t.Error(err)
	}
}

func TestVersionsThatRunAheadReachATokenThatNoNodeRemembers(t *testing.T) {
	withCluster(t, "abcabcabcabcabcabcabc", func(c *testCluster) {
		c.start(c.nodes...)
		c.talk(5 * time.Second)
		stored := c.nodes[0].clock.Now().Add(time.Hour)
		share := func() {
			newest := stored
			for _, n := range c.nodes {
				newest = max(newest, n.clock.Latest())
			}
			for _, n := range c.nodes {
				n.clock.Observe(newest)
			}
		}
		c.talk(5*time.Second, share)
		clock := c.nodes[0].clock
		if err := clock.Admit(c.t.Context(), stored.Add(maxLead)); err != nil {
			t.Error(err)
		}
		if gained := time.Duration(clock.Latest() - stored); gained > 5*time.Second/creepDivisor {
			t.Errorf("they gained %v in 5 s", gained)
		}
	})
}
