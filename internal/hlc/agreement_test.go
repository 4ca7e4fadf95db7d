package hlc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const year = 365 * 24 * time.Hour

type testNode struct {
	name      string
	skew      time.Duration
	clock     *Clock
	agreement *Agreement
}

// startNodes starts a node in each zone given, a moment apart so that their monotonic clocks differ.
func startNodes(zones ...string) []*testNode {
	nodes := make([]*testNode, len(zones))
	for i := range nodes {
		peers := map[string]string{}
		for j, zone := range zones {
			if j != i {
				peers[fmt.Sprint(j)] = zone
			}
		}
		n := &testNode{name: fmt.Sprint(i), clock: NewClock()}
		n.agreement = NewAgreement(n.clock, func() time.Time { return time.Now().Add(n.skew) }, zones[i], peers)
		nodes[i] = n
		time.Sleep(37 * time.Millisecond)
	}
	return nodes
}

// talk exchanges readings for d, and calls check after each round.
func talk(d time.Duration, check func(), nodes ...*testNode) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, from := range nodes {
			for _, to := range nodes {
				if from != to {
					reading := from.agreement.ReadingFor(to.name)
					time.Sleep(time.Millisecond)
					to.agreement.Receive(from.name, reading)
				}
			}
		}
		for _, n := range nodes {
			n.agreement.Settle()
		}
		check()
	}
}

func onTime(t *testing.T, nodes ...*testNode) func() {
	return func() {
		t.Helper()
		for _, n := range nodes {
			if off := time.Until(n.clock.Now().Time()); n.clock.Known() && off.Abs() > time.Millisecond {
				t.Fatalf("node %s is %v from true time", n.name, off)
			}
		}
	}
}

func TestOneWrongClockMovesNobody(t *testing.T) {
	for _, skew := range []time.Duration{500 * time.Millisecond, -500 * time.Millisecond, year, -year} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes("a", "b", "c")
			nodes[0].skew = skew
			talk(5*time.Second, onTime(t, nodes...), nodes...)
			if got := nodes[0].agreement.WallOffset(); (got - skew).Abs() > time.Millisecond {
				t.Errorf("a clock %v wrong reports %v", skew, got)
			}
			// Two are wrong for a moment, as one gives way to the other. Then the third node goes.
			nodes[1].skew = skew
			talk(300*time.Millisecond, onTime(t, nodes...), nodes...)
			nodes[0].skew = 0
			talk(time.Second, onTime(t, nodes...), nodes...)
			talk(time.Minute, onTime(t, nodes...), nodes[:2]...)
		})
	}
}

func TestOneWrongZoneMovesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes("a", "a", "a", "b", "c")
		for _, n := range nodes[:3] {
			n.skew = year
		}
		talk(5*time.Second, onTime(t, nodes...), nodes...)
	})
}

func TestTwoClocksTakeTheEarlierAndOneWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes("a", "b", "c")
		nodes[0].skew = year
		talk(3*time.Second, func() {}, nodes[0])
		if nodes[0].clock.Known() {
			t.Fatal("a node that has heard nobody trusts its own clock")
		}
		talk(3*time.Second, onTime(t, nodes...), nodes[:2]...)
		if !nodes[0].clock.Known() || !nodes[1].clock.Known() {
			t.Fatal("a majority does not know the time")
		}
	})
}

func TestCallersCannotPushTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNodes("a")[0]
		if code := recantpb.CodeOf(n.clock.Admit(t.Context(), 1)); code != recantpb.Code_CODE_UNAVAILABLE {
			t.Fatalf("before the time is known: %v", code)
		}
		n.agreement.Settle()
		for range 100 {
			token := n.clock.Now().Add(200 * time.Millisecond)
			if err := n.clock.Admit(t.Context(), token); err != nil || n.clock.Now() <= token {
				t.Fatalf("a token just ahead: %v", err)
			}
			onTime(t, n)()
		}
		for _, token := range []Timestamp{n.clock.Now().Add(time.Second), Max, ^Timestamp(0)} {
			if code := recantpb.CodeOf(n.clock.Admit(t.Context(), token)); code != recantpb.Code_CODE_INVALID {
				t.Errorf("the token %s: %v", token, code)
			}
		}
	})
}

func FuzzParseBound(f *testing.F) {
	for _, seed := range []string{"18f3a0c2d4e5b607", "2027-03-01T00:00:00+01:00", "0001-01-01T00:00:00Z", "9999-12-31T23:59:59Z", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		bound, err := ParseBound(text)
		if err != nil {
			return
		}
		if again, err := Parse(bound.String()); err != nil || again != bound {
			t.Fatalf("%q gives %s, which reads back as %s, %v", text, bound, again, err)
		}
	})
}
