package hlc

import (
	"strings"
	"testing"
	"time"
)

func (c *testCluster) outwait(n *testNode, t Timestamp) {
	c.t.Helper()
	if err := n.clock.Outwait(c.t.Context(), t); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) stamp(n *testNode) Timestamp {
	c.t.Helper()
	if err := n.clock.Order(); err != nil {
		c.t.Fatal(err)
	}
	return n.clock.Now()
}

// writeInTurn has each node acknowledge a write, and each other stamp the next.
func (c *testCluster) writeInTurn() {
	c.t.Helper()
	for _, n := range c.up() {
		for _, other := range c.up() {
			first := c.stamp(n)
			if c.outwait(n, first); c.stamp(other) <= first {
				c.t.Fatalf("node %d's write sorts before node %d's, which it followed", other.id, n.id)
			}
		}
	}
}

func (c *testCluster) cutOff(lost *testNode) {
	c.delay = func(from, to *testNode) time.Duration {
		if from == lost || to == lost {
			return -1
		}
		return c.quickly(from, to)
	}
}

func TestOrderHoldsOverSlowLopsidedLinks(t *testing.T) {
	withCluster(t, "abcd", func(c *testCluster) {
		c.delay = func(from, _ *testNode) time.Duration { return time.Duration(20+30*from.id) * time.Millisecond }
		c.nodes[0].skew, c.nodes[1].skew = 15*time.Millisecond, -15*time.Millisecond
		c.start(c.nodes[:3]...)
		c.talk(5 * time.Second)
		keeper := c.keeper()
		c.talk(10*time.Minute, c.ordered, c.sure(70*time.Millisecond))
		if c.keeper() != keeper {
			t.Error("the keeper was replaced by one that is no nearer")
		}
		c.writeInTurn()
	})
}

func TestANodeThatIsLongCutOffKeepsOrderAndThenRefuses(t *testing.T) {
	withCluster(t, "abc", func(c *testCluster) {
		c.start(c.nodes...)
		c.talk(time.Second)
		lost := c.nodes[0]
		c.cutOff(lost)
		c.talk(30*time.Minute, c.ordered)
		c.writeInTurn()

		inFlight := c.stamp(lost)
		if token := lost.clock.Token(); token >= inFlight || c.nodes[1].clock.Admit(c.t.Context(), token) != nil {
			t.Errorf("its token is %v ahead", time.Until(token.Time()))
		}

		c.talk(15*time.Minute, c.ordered)
		for _, err := range []error{lost.clock.Order(), lost.clock.Outwait(c.t.Context(), lost.clock.Now())} {
			if err == nil || !strings.Contains(err.Error(), "most nodes have been out of reach") {
				t.Errorf("with a doubt of %v, it says: %v", lost.clock.Doubt(), err)
			}
		}
		c.outwait(lost, inFlight) // what is old can still be read
		if lead := time.Until(lost.clock.Latest().Time()); lead > time.Millisecond {
			t.Errorf("it would carry the versions %v ahead", lead)
		}
		c.delay = c.quickly
		c.talk(time.Second, c.ordered)
		c.sure(time.Millisecond)()
	})
}

func TestALongOutageLeavesLittleDoubt(t *testing.T) {
	for name, mend := range map[string]func(*testCluster){
		"a second node returns": func(c *testCluster) { c.start(c.nodes[1]) },
		"the clock is trusted":  func(c *testCluster) { c.nodes[0].agreement.SetVoters(Voters{Zones: c.zones, Trusted: true}) },
		"it holds every shard":  func(c *testCluster) { c.nodes[0].agreement.SetVoters(Voters{Zones: c.zones, Sole: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, "abc", func(c *testCluster) {
				c.start(c.nodes...)
				c.talk(time.Second)
				c.nodes[1].clock, c.nodes[2].clock = nil, nil
				c.talk(time.Hour)
				mend(c)
				c.talk(2*time.Second, c.ordered)
				c.sure(MaxDoubt + time.Millisecond)()
				c.writeInTurn()
			})
		})
	}
}

func TestNodesThatAreCutOffTogetherDoubtLittleMoreThanOneAlone(t *testing.T) {
	withCluster(t, "abcd", func(c *testCluster) {
		c.delay = func(_, _ *testNode) time.Duration { return 2 * time.Millisecond }
		c.start(c.nodes[:2]...)
		c.talk(10*time.Minute, c.ordered)
		c.sure(share(10*time.Minute, wanderPPM) * 5 / 4)()
	})
}
