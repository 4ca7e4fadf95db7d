package hlc

import (
	"testing"
	"testing/synctest"
	"time"
)

// aloneAt starts nodes that each agree the time by themselves, as nodes with no peer in common do.
func aloneAt(skews ...time.Duration) (nodes []*testNode) {
	for _, skew := range skews {
		n := startNodes("a")[0]
		n.skew = skew
		n.agreement.Settle()
		nodes = append(nodes, n)
	}
	return nodes
}

// passRound has each node hear a timestamp from the one before it, every millisecond for d.
func passRound(d time.Duration, nodes ...*testNode) {
	for ms := range d.Milliseconds() {
		time.Sleep(time.Millisecond)
		for i, from := range nodes {
			if ms%100 == 0 {
				from.agreement.Settle()
			}
			nodes[(i+1)%len(nodes)].clock.Observe(from.clock.Now())
		}
	}
}

func lead(n *testNode) time.Duration { return time.Until(n.clock.Now().Time()) }

func TestTokensFromTheForemostNodeDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = 15 * time.Millisecond
		nodes := aloneAt(ahead, 0, -ahead)
		passRound(time.Minute, nodes...)
		for _, n := range nodes {
			time.Sleep(5 * time.Millisecond)
			token := nodes[0].clock.Now()
			time.Sleep(2 * time.Millisecond)
			if err := n.clock.Admit(t.Context(), token); err != nil || n.clock.Waited() > 0 {
				t.Errorf("a clock at %v waited %v: %v", n.skew, n.clock.Waited(), err)
			}
			if got := lead(n); got > ahead+time.Microsecond {
				t.Errorf("pulls have fed on each other: a node is %v ahead", got)
			}
		}
	})
}

func TestAPullEndsSoonAfterItsCause(t *testing.T) {
	for _, ahead := range []time.Duration{maxPull / 2, maxPull, 5 * maxPull} {
		synctest.Test(t, func(t *testing.T) {
			nodes := aloneAt(ahead, 0, 0)
			passRound(time.Second, nodes...)
			passRound(2*time.Second, nodes[1:]...)
			for _, n := range nodes[1:] {
				if got := lead(n); got > 20*time.Millisecond {
					t.Errorf("a node is still %v ahead after a peer that was %v ahead has gone", got, ahead)
				}
			}
		})
	}
}

func TestATimestampFarAheadPullsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := aloneAt(0)[0]
		n.clock.Observe(n.clock.Now().Add(2 * maxPull))
		time.Sleep(2*maxPull + time.Millisecond)
		onTime(t, n)()
	})
}

func TestAWaitingCallerNoticesAPeersTimestamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := aloneAt(0)[0]
		token := n.clock.Now().Add(50 * time.Millisecond)
		time.AfterFunc(time.Millisecond, func() { n.clock.Observe(token) })
		if err := n.clock.Admit(t.Context(), token); err != nil || n.clock.Waited() != lookEvery {
			t.Errorf("it waited %v: %v", n.clock.Waited(), err)
		}
	})
}

func TestAPullFallsBackWithTheAgreedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := aloneAt(time.Second, time.Second+maxPull/2)
		passRound(time.Second, nodes...)
		nodes[0].skew = 0
		talk(5*time.Second, func() {}, nodes[0])
		onTime(t, nodes[0])()
	})
}
