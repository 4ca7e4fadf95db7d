package drive

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
)

// The first plan seats n4, a newcomer with the best log, so n1 and n4 serve by themselves. n2 and n3 are most of the old voters.
func TestAPlanBesideARunThatIsCutOffHasAGap(t *testing.T) {
	n := newNodes(t, "n4")
	n.disks[3].Replicas[0].Log.Tail = []recovery.Entry{{Term: 1, Index: 2}}
	n.carry = func(op string, id cluster.NodeID, act func() error) error {
		if op == "commit" && id == 2 {
			return errLost
		}
		return act()
	}
	first, err := n.driver().Apply(t.Context(), n.plan(t, "n3"))
	if err != nil || first.Loses() || n.String() != "10*01" || !slices.Equal(first.Layout.Wanted(0), []cluster.NodeID{1, 2, 4}) {
		t.Fatalf("the first run gave %v, and left %s", err, n)
	}
	second := n.plan(t, "n1", "n4")
	if g := second.Groups[0]; !second.Loses() || g.Why != "an interrupted recovery may have gone on at n1" {
		t.Errorf("the other side's plan is %+v", g)
	}
}

func TestARunThatBrokeOffIsRepeatedUnderItsID(t *testing.T) {
	n := newNodes(t)
	agreed, deliver := n.plan(t), n.carry
	n.carry = func(op string, _ cluster.NodeID, act func() error) error {
		if op == "commit" || op == "thaw" {
			return errLost
		}
		return act()
	}
	if _, err := n.driver().Apply(t.Context(), agreed); n.String() != "0*0*0*" {
		t.Fatalf("the first run gave %v, and left %s", err, n)
	}
	n.carry = deliver
	again := n.plan(t)
	if _, err := n.driver().Apply(t.Context(), again); err != nil || again.ID() != agreed.ID() || n.String() != "111" {
		t.Errorf("the plan %+v gave %v, and left %s", again.Groups, err, n)
	}
}
