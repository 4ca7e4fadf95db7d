package hlc

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// round is how often nodes settle and send readings.
	round = 100 * time.Millisecond
)

type testNode struct {
	id        NodeID
	skew      time.Duration
	peers     []*testNode
	clock     *Clock // nil while it is down
	agreement *Agreement
}

// testCluster exchanges readings on one goroutine.
type testCluster struct {
	t     *testing.T
	rng   *rand.Rand
	nodes []*testNode
	zones map[NodeID]string
	// delay is how long a reading takes, or negative if it is lost. Those that take a round or more are lost too.
	delay func(from, to *testNode) time.Duration
}

// withCluster runs test on nodes that are all down, and all peers of each other. Each letter is a node's zone.
func withCluster(t *testing.T, zones string, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, rng: rand.New(rand.NewPCG(1, 2)), zones: map[NodeID]string{}}
		c.delay = c.quickly
		for i, zone := range zones {
			c.nodes, c.zones[NodeID(i)] = append(c.nodes, &testNode{id: NodeID(i)}), string(zone)
		}
		for i, n := range c.nodes {
			n.peers = slices.Delete(slices.Clone(c.nodes), i, i+1)
		}
		test(c)
	})
}

func (c *testCluster) quickly(_, _ *testNode) time.Duration {
	return time.Duration(100+c.rng.IntN(200)) * time.Microsecond
}

// start starts nodes a moment apart, so that their monotonic clocks differ.
func (c *testCluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		n.clock = NewClock()
		n.agreement = NewAgreement(n.clock, func() time.Time { return time.Now().Add(n.skew) }, n.id)
		n.agreement.SetVoters(Voters{Zones: c.zones, Central: len(n.peers) > 20})
		time.Sleep(37 * time.Microsecond)
	}
}

func (c *testCluster) up() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.clock == nil })
}

// keeper returns a node that keeps the time, or any node if none does just now.
func (c *testCluster) keeper() *testNode {
	return c.up()[max(0, slices.IndexFunc(c.up(), func(n *testNode) bool { return n.agreement.keeper != nil }))]
}

// talk exchanges readings for d, and runs the checks after each settling and each exchange.
func (c *testCluster) talk(d time.Duration, checks ...func()) {
	c.t.Helper()
	check := func() {
		for _, check := range checks {
			check()
		}
	}
	type packet struct {
		from, to *testNode
		reading  Reading
		delay    time.Duration
	}
	for range d / round {
		var packets []packet
		for _, from := range c.up() {
			from.agreement.Settle()
			for _, to := range from.peers {
				if delay := c.delay(from, to); to.clock != nil && 0 <= delay && delay < round {
					packets = append(packets, packet{from, to, from.agreement.ReadingFor(to.id), delay})
				}
			}
		}
		check()
		sent := time.Now()
		slices.SortStableFunc(packets, func(p, q packet) int { return int(p.delay - q.delay) })
		for _, p := range packets {
			time.Sleep(time.Until(sent.Add(p.delay)))
			p.to.agreement.Receive(p.from.id, p.reading)
		}
		check()
		time.Sleep(time.Until(sent.Add(round)))
	}
}

// within checks that every node that knows the time is near true time.
func (c *testCluster) within(tolerance time.Duration) func() {
	return func() {
		for _, n := range c.up() {
			if off := n.skew - n.agreement.WallOffset(); n.clock.Known() && off.Abs() > tolerance {
				c.t.Fatalf("node %d is %v from true time", n.id, off)
			}
		}
	}
}

func (c *testCluster) onTime() { c.within(time.Millisecond)() }

// ordered checks that what has passed on any node is below the next stamp of every node, whatever its doubt.
func (c *testCluster) ordered() {
	var passed, next = Timestamp(0), Max
	for _, n := range c.up() {
		if s, now := n.clock.setting.Load(), n.clock.monotonic(); s != nil {
			passed, next = max(passed, Timestamp(now+s.at(now).Earliest)), min(next, Timestamp(now+s.at(now).Latest))
		}
	}
	if passed > next {
		c.t.Fatalf("a node would stamp a write %v before one that another has acknowledged", time.Duration(passed-next))
	}
}

// sure checks that every node knows the time, with little doubt.
func (c *testCluster) sure(doubt time.Duration) func() {
	return func() {
		for _, n := range c.up() {
			if err := n.clock.Ready(); err != nil || n.clock.Doubt() > doubt {
				c.t.Fatalf("node %d has a doubt of %v: %v", n.id, n.clock.Doubt(), err)
			}
		}
	}
}

func (c *testCluster) requireWaiting(why string) {
	c.t.Helper()
	for _, n := range c.up() {
		if err := n.clock.Ready(); err == nil || !strings.Contains(err.Error(), why) {
			c.t.Fatalf("node %d should wait, saying %q, and says: %v", n.id, why, err)
		}
	}
}

func TestOneWrongClockMovesNobody(t *testing.T) {
	for _, skew := range []time.Duration{500 * time.Millisecond, -500 * time.Millisecond, year, -year} {
		withCluster(t, "abc", func(c *testCluster) {
			c.nodes[0].skew = skew
			c.start(c.nodes...)
			c.talk(5*time.Second, c.onTime, c.ordered)
			// Two are wrong for a moment, as one gives way to the other. Then the third node goes.
			c.nodes[1].skew = skew
			c.talk(300*time.Millisecond, c.onTime, c.ordered)
			c.nodes[0].skew = 0
			c.talk(time.Second, c.onTime, c.ordered)
			c.nodes[2].clock = nil
			c.talk(time.Minute, c.onTime, c.ordered, c.sure(2*time.Millisecond))
		})
	}
}

func TestOneZoneGoingWrongMovesNobody(t *testing.T) {
	withCluster(t, "aaabc", func(c *testCluster) {
		c.start(c.nodes...)
		c.talk(time.Second)
		for _, n := range c.nodes[:3] {
			n.skew = year
		}
		c.talk(10*time.Second, c.onTime, c.sure(time.Millisecond))
	})
}

// The wrong clocks agree with each other, start first, and are in any zones.
func TestAMinorityNeverSetsTheTime(t *testing.T) {
	for _, zones := range []string{"abc", "abcab", "aabbcc", "abcabc", "bcaaa", "aaaaaaaaa"} {
		for _, skew := range []time.Duration{day, -time.Hour, 3 * time.Second} {
			withCluster(t, zones, func(c *testCluster) {
				wrong := (len(zones) - 1) / 2
				for i, n := range c.nodes {
					if i < wrong {
						n.skew = skew
					}
					c.start(n)
					c.talk(5*time.Second, c.onTime, c.ordered)
				}
				c.sure(time.Millisecond)()
			})
		}
	}
}

func TestAStartWaitsOnlyForWantOfClocksThatAgree(t *testing.T) {
	withCluster(t, "abc", func(c *testCluster) {
		c.start(c.nodes[0])
		c.talk(5 * time.Second)
		c.requireWaiting("only 1 of the 3 nodes' clocks can be heard; start 1 more")
		c.nodes[1].skew = -time.Hour
		c.start(c.nodes[1])
		c.talk(2 * time.Second)
		c.requireWaiting("differ by 1h0m0s")

		// Within two seconds they take the earlier.
		c.nodes[1].skew = 1900 * time.Millisecond
		c.talk(5*time.Second, c.onTime)
		c.sure(time.Millisecond)()

		// One peer that has kept the time is enough.
		c.nodes[1].skew = -time.Hour
		c.start(c.nodes[1])
		c.talk(time.Second, c.onTime)
		c.sure(time.Millisecond)()
	})
}

func TestATrustedClockStartsTheTimeUnlessAPeerHasKeptIt(t *testing.T) {
	withCluster(t, "abcde", func(c *testCluster) {
		for _, n := range c.nodes[:2] {
			c.start(n)
			n.agreement.SetVoters(Voters{Zones: c.zones, Trusted: true})
			c.talk(4*time.Second, c.onTime)
			c.sure(MaxDoubt)()
			c.nodes[1].skew = day
		}
	})
}

func TestTheTimeFollowsMostClocks(t *testing.T) {
	withCluster(t, "abc", func(c *testCluster) {
		c.start(c.nodes...)
		c.talk(time.Second)
		for _, skew := range []time.Duration{time.Hour, time.Hour - 8*time.Millisecond, 0} {
			slews := c.nodes[0].skew-skew == 8*time.Millisecond
			c.nodes[0].skew, c.nodes[1].skew = skew, skew
			if slews {
				c.talk(time.Minute, c.ordered)
			}
			c.talk(2 * time.Second)
			for _, n := range c.nodes {
				if off := time.Until(n.clock.physical().Time()) - skew; off.Abs() > time.Millisecond {
					t.Fatalf("most clocks are at %v, and node %d is %v from them", skew, n.id, off)
				}
			}
		}
	})
}

// A node's first round trips wait for handshakes and for its own start, so they can be slow in one direction alone.
func TestAStartingNodeTakesNoLeadFromALopsidedTrip(t *testing.T) {
	for _, skew := range []time.Duration{0, 60 * time.Millisecond, -60 * time.Millisecond, year} {
		for _, slow := range []time.Duration{8 * time.Millisecond, 40 * time.Millisecond} {
			withCluster(t, "abc", func(c *testCluster) {
				n := c.nodes[0]
				n.skew = skew
				c.delay = func(from, _ *testNode) time.Duration {
					if from == n {
						return slow
					}
					return 0
				}
				c.start(c.nodes[1:]...)
				c.talk(time.Second)
				c.start(n)
				c.talk(6*round, c.onTime, c.ordered)
				c.sure(slow)()
				c.delay = c.quickly
				c.talk(time.Second, c.onTime, c.ordered)
				c.sure(time.Millisecond)()
			})
		}
	}
}

func TestOrderHoldsWhileKeepersFailAndLinksAreCut(t *testing.T) {
	withCluster(t, "abcabcabc", func(c *testCluster) {
		for _, n := range c.nodes {
			n.skew = time.Duration(c.rng.IntN(10_000)) * time.Microsecond
		}
		c.start(c.nodes...)
		c.talk(time.Second)
		for range 100 {
			keeper, side := c.keeper(), c.rng.Perm(len(c.nodes))
			switch size := 1 + c.rng.IntN(4); c.rng.IntN(4) {
			case 0:
				keeper.clock = nil
			case 1:
				c.delay = func(from, to *testNode) time.Duration {
					if side[from.id] < size != (side[to.id] < size) {
						return -1
					}
					return c.quickly(from, to)
				}
			case 2:
				c.delay = func(from, to *testNode) time.Duration {
					if to == keeper {
						return -1
					}
					return c.quickly(from, to)
				}
			case 3:
				c.delay = func(_, _ *testNode) time.Duration { return time.Duration(c.rng.IntN(150_000)) * time.Microsecond }
			}
			c.talk(time.Duration(c.rng.IntN(8000))*time.Millisecond, c.ordered, c.within(2*MaxDoubt))
			if c.delay = c.quickly; keeper.clock == nil {
				c.start(keeper)
			}
			c.talk(time.Duration(c.rng.IntN(3000))*time.Millisecond, c.ordered)
		}
		c.talk(5*time.Second, c.ordered)
		c.sure(time.Millisecond)()
	})
}

func TestDoubtGrowsOnlyWhereMostNodesCannotBeHeard(t *testing.T) {
	withCluster(t, "abcab", func(c *testCluster) {
		c.start(c.nodes...)
		c.talk(time.Second)
		lost := c.keeper()
		c.delay = func(from, to *testNode) time.Duration {
			if from == lost || to == lost {
				return -1
			}
			return c.quickly(from, to)
		}
		c.talk(time.Minute, c.ordered, c.onTime)
		for _, n := range c.nodes {
			if doubt := n.clock.Doubt(); n == lost && doubt <= MaxDoubt || n != lost && doubt > time.Millisecond {
				t.Errorf("with node %d cut off, node %d has a doubt of %v", lost.id, n.id, doubt)
			}
		}
		c.delay = c.quickly
		c.talk(time.Second, c.ordered)
		c.sure(time.Millisecond)()
	})
}

// The nodes form a ring with hubs, as a layout's do. A stretch of 400 neighbours, hubs among them, is a day ahead.
func TestAThousandNodesAgree(t *testing.T) {
	const hubs = 31
	withCluster(t, strings.Repeat("abcd", 250), func(c *testCluster) {
		link := func(i, j int) {
			if x, y := c.nodes[i], c.nodes[j]; x != y && !slices.Contains(x.peers, y) {
				x.peers, y.peers = append(x.peers, y), append(y.peers, x)
			}
		}
		for _, n := range c.nodes {
			n.peers = nil
		}
		for i, n := range c.nodes {
			for _, j := range []int{(i + 1) % 1000, (i + 2) % 1000, i % hubs, (i + 1) % hubs} {
				link(i, j)
			}
			for j := 0; i < hubs && j < i; j++ {
				link(i, j)
			}
			if n.skew = time.Duration(c.rng.IntN(10_000)) * time.Microsecond; i < 400 {
				n.skew += day
			}
		}
		c.start(c.nodes[:400]...)
		c.talk(time.Second)
		c.requireWaiting("start 100 more")
		c.start(c.nodes[400:]...)
		c.talk(2*time.Second, c.ordered, c.within(MaxDoubt))
		c.sure(time.Millisecond)()
		c.keeper().clock = nil
		c.talk(3*time.Second, c.ordered, c.within(MaxDoubt), c.sure(3*time.Millisecond))
	})
}
