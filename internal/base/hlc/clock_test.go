package hlc

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestCallersCannotPushTime(t *testing.T) {
	withCluster(t, "a", func(c *testCluster) {
		n := c.nodes[0]
		c.start(n)
		if code := recantpb.CodeOf(n.clock.Admit(t.Context(), 1)); code != recantpb.Code_CODE_UNAVAILABLE {
			t.Fatalf("before the time is known: %v", code)
		}
		for range 100 {
			n.agreement.Settle()
			token := n.clock.Now().Add(200 * time.Millisecond)
			if err := n.clock.Admit(c.t.Context(), token); err != nil || n.clock.Now() <= token {
				t.Fatalf("a token just ahead: %v", err)
			}
			if lead := time.Until(n.clock.Now().Time()); lead.Abs() > time.Millisecond {
				t.Fatalf("the clock is %v ahead", lead)
			}
		}
		for _, token := range []Timestamp{n.clock.Now().Add(time.Second), Max, ^Timestamp(0)} {
			if code := recantpb.CodeOf(n.clock.Admit(t.Context(), token)); code != recantpb.Code_CODE_INVALID {
				t.Errorf("the token %s: %v", token, code)
			}
		}
	})
}

func TestTokensDoNotWaitAtNodesWhoseClocksDiffer(t *testing.T) {
	withCluster(t, "abc", func(c *testCluster) {
		c.nodes[0].skew, c.nodes[2].skew = 15*time.Millisecond, -15*time.Millisecond
		c.start(c.nodes...)
		c.talk(time.Second)
		for _, n := range c.nodes {
			token := c.nodes[0].clock.Now()
			time.Sleep(time.Millisecond)
			if err := n.clock.Admit(c.t.Context(), token); err != nil || n.clock.Waited() > 0 {
				t.Errorf("a clock at %v waited %v: %v", n.skew, n.clock.Waited(), err)
			}
		}
	})
}

func TestATimestampAheadIsDoubtUntilTheTimeReachesIt(t *testing.T) {
	withCluster(t, "a", func(c *testCluster) {
		n := c.nodes[0]
		c.start(n)
		c.talk(time.Second)
		n.clock.Observe(n.clock.Now().Add(time.Second))
		if doubt := n.clock.Doubt(); doubt < time.Second {
			t.Errorf("the doubt is %v", doubt)
		}
		c.talk(time.Second + round)
		if lead := time.Until(n.clock.Now().Time()); lead.Abs() > time.Millisecond || n.clock.Doubt() > time.Millisecond {
			t.Errorf("the clock is still %v ahead, with a doubt of %v", lead, n.clock.Doubt())
		}
	})
}

func TestAWaitingCallerNoticesAPeersTimestamp(t *testing.T) {
	withCluster(t, "a", func(c *testCluster) {
		n := c.nodes[0]
		c.start(n)
		c.talk(round)
		token := n.clock.Now().Add(50 * time.Millisecond)
		time.AfterFunc(time.Millisecond, func() { n.clock.Observe(token) })
		if err := n.clock.Admit(c.t.Context(), token); err != nil || n.clock.Waited() != lookEvery {
			t.Errorf("it waited %v: %v", n.clock.Waited(), err)
		}
	})
}

func TestOutwaitTakesOnlyWhatIsLeftOfTheDoubt(t *testing.T) {
	withCluster(t, "abc", func(c *testCluster) {
		c.delay = func(_, _ *testNode) time.Duration { return 3 * time.Millisecond }
		c.start(c.nodes...)
		c.talk(2 * time.Second)
		for _, n := range c.nodes {
			stamp := n.clock.Now()
			c.outwait(n, stamp)
			for _, other := range c.nodes {
				if other.clock.physical() <= stamp {
					t.Errorf("node %d's stamp has not passed on node %d", n.id, other.id)
				}
			}

			stamp = n.clock.Now()
			time.Sleep(7 * time.Millisecond) // a commit, which takes a round trip and more
			waited := n.clock.Outwaited()
			c.outwait(n, stamp)
			c.outwait(n, stamp.Add(time.Hour))
			if more := n.clock.Outwaited() - waited; more > 0 {
				t.Errorf("node %d waited %v", n.id, more)
			}
		}
	})
}

func BenchmarkOutwaitWhenOver(b *testing.B) {
	clock := NewClock()
	agreement := NewAgreement(clock, time.Now, 1)
	agreement.SetVoters(Voters{Zones: map[NodeID]string{1: "a"}})
	agreement.Settle()
	stamp := clock.Now().Add(-time.Second)
	b.ReportAllocs()
	for b.Loop() {
		_ = clock.Outwait(b.Context(), stamp)
	}
}

func TestAClockThatStandsByGivesNoTokenOfItsOwnTime(t *testing.T) {
	withCluster(t, "a", func(c *testCluster) {
		n := c.nodes[0]
		c.start(n)
		n.clock.StandBy(true)
		c.talk(time.Second)
		logged := n.clock.Now().Add(-time.Minute).Lettered()
		if n.clock.Observe(logged); n.clock.Token() != logged {
			t.Errorf("it has logged up to %v, and gives the token %v", logged, n.clock.Token())
		}
	})
}
