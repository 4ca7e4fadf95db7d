package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/recantpb"
)

var errLost = errors.New("lost")

type disk struct {
	recovery.Report
	nonces []uint64
}

// fakeNodes are three that keep one group, and any newcomers that have its log.
type fakeNodes struct {
	mu     sync.Mutex
	layout *cluster.Layout
	disks  []*disk
	// carry delivers each call, by calling act or not.
	carry func(op string, id cluster.NodeID, act func() error) error
}

func newNodes(t *testing.T, newcomers ...string) *fakeNodes {
	var members []cluster.Node
	for _, name := range append([]string{"n1", "n2", "n3"}, newcomers...) {
		members = append(members, cluster.Node{Name: name, HTTP: name + ":1", GRPC: name + ":2", Peer: name + ":3"})
	}
	layout, err := cluster.NewLayout(members, 1, 3, 1)
	if err != nil {
		t.Fatal(err)
	}
	n := &fakeNodes{layout: layout, carry: func(_ string, _ cluster.NodeID, act func() error) error { return act() }}
	first := recovery.Members{Version: 1, Entry: recovery.Entry{Term: 1, Index: 1}, Voters: layout.Wanted(0)}
	for _, node := range layout.Nodes {
		replica := recovery.Replica{Standing: recovery.Current, Log: recovery.Log{Committed: first.Entry}, Logged: []recovery.Members{first}}
		n.disks = append(n.disks, &disk{Report: recovery.Report{Node: node.ID, Layout: layout, Replicas: []recovery.Replica{replica}}})
	}
	return n
}

func (n *fakeNodes) call(op string, id cluster.NodeID, act func(*disk) error) (report recovery.Report, _ error) {
	err := n.carry(op, id, func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		d := n.disks[id-1]
		err := act(d)
		report = d.Report
		report.Freezes = slices.Clone(d.Freezes)
		return err
	})
	return report, err
}

func (n *fakeNodes) Layout() *cluster.Layout                        { return n.layout }
func (*fakeNodes) Stretch(d time.Duration) time.Duration            { return d }
func (*fakeNodes) Now() hlc.Timestamp                               { return 1 }
func (*fakeNodes) Compare(context.Context, []recovery.Report) error { return nil }

func (n *fakeNodes) Report(_ context.Context, id cluster.NodeID) (recovery.Report, error) {
	return n.call("report", id, func(*disk) error { return nil })
}

func (n *fakeNodes) Freeze(_ context.Context, id cluster.NodeID, first recovery.Disk) (recovery.Report, error) {
	nonce := rand.Uint64()
	report, err := n.call("freeze", id, func(d *disk) error {
		d.nonces, d.Freezes = append(d.nonces, nonce), append(d.Freezes, recovery.Freeze{First: cmp.Or(first, recovery.Disk{Node: id, Nonce: nonce})})
		return nil
	})
	report.Nonce = nonce
	return report, err
}

func (n *fakeNodes) Thaw(_ context.Context, frozen recovery.Disk) error {
	_, err := n.call("thaw", frozen.Node, func(d *disk) error {
		if i := slices.Index(d.nonces, frozen.Nonce); i >= 0 {
			d.nonces, d.Freezes = slices.Delete(d.nonces, i, i+1), slices.Delete(d.Freezes, i, i+1)
		}
		return nil
	})
	return err
}

func (n *fakeNodes) Commit(_ context.Context, id cluster.NodeID, plan *recovery.Plan) error {
	_, err := n.call("commit", id, func(d *disk) error {
		if len(d.nonces) == 0 || !plan.Lists(recovery.Disk{Node: id, Nonce: d.nonces[len(d.nonces)-1]}) {
			return errors.New("not frozen for that plan")
		}
		d.Epoch, d.nonces, d.Freezes = plan.Epoch(), nil, nil
		return nil
	})
	return err
}

// String gives each node's epoch, and a star if it is frozen.
func (n *fakeNodes) String() (text string) {
	for _, d := range n.disks {
		text += fmt.Sprint(d.Epoch.Number(), "*"[:min(1, len(d.nonces))])
	}
	return text
}

func (n *fakeNodes) driver() Driver {
	return Driver{Nodes: n, StartSignIn: func(*recovery.Plan, []recovery.Report) (json.RawMessage, bool, error) {
		return nil, false, nil
	}}
}

func (n *fakeNodes) plan(t *testing.T, leaveOut ...string) Draft {
	draft, err := n.driver().Plan(t.Context(), leaveOut)
	if err != nil {
		t.Fatal(err)
	}
	return draft
}

func TestAFailureThawsTheNodesOnlyIfNoneCanTakeThePlan(t *testing.T) {
	const ok, invalid, unavailable, unknown = 0, recantpb.Code_CODE_INVALID, recantpb.Code_CODE_UNAVAILABLE, recantpb.Code_CODE_OUTCOME_UNKNOWN
	loseCall := func(*disk, func() error) error { return errLost }
	loseReply := func(_ *disk, act func() error) error { return errors.Join(act(), errLost) }
	reboot := func(d *disk, act func() error) error { d.Replicas[0].Standing = recovery.Rebooted; return act() }
	goBack := func(d *disk, act func() error) error { defer func() { d.nonces, d.Freezes = nil, nil }(); return act() }
	for name, c := range map[string]struct {
		op    string
		node  cluster.NodeID
		fault func(*disk, func() error) error
		code  recantpb.Code
		left  string
	}{
		"a node does not freeze":              {"freeze", 2, loseCall, unavailable, "000"},
		"a verdict gets worse":                {"freeze", 2, reboot, invalid, "000"},
		"a frozen node gets an older disk":    {"freeze", 2, goBack, invalid, "000"},
		"the first commit is lost":            {"commit", 1, loseCall, unavailable, "000"},
		"the reply to it is lost":             {"commit", 1, loseReply, unknown, "10*0"},
		"another commit is lost, and no more": {"commit", 2, loseCall, ok, "10*0"},
	} {
		n := newNodes(t)
		n.carry = func(op string, id cluster.NodeID, act func() error) error {
			if op == c.op && id == c.node {
				return c.fault(n.disks[id-1], act)
			}
			return act()
		}
		if _, err := n.driver().Apply(t.Context(), n.plan(t, "n3")); recantpb.CodeOf(err) != c.code || n.String() != c.left {
			t.Errorf("%s: %v, leaving %s", name, err, n)
		}
	}
}

func TestTwoRunsAtOnceBeginOneEpochAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 300 {
			n := newNodes(t)
			agreed := n.plan(t)
			n.carry = func(_ string, _ cluster.NodeID, act func() error) error {
				time.Sleep(rand.N(time.Second))
				return act()
			}
			var runs sync.WaitGroup
			var failures [2]error
			for i := range failures {
				runs.Go(func() { _, failures[i] = n.driver().Apply(t.Context(), agreed) })
			}
			runs.Wait()
			if failures[0] == nil && failures[1] == nil || failures[0] != nil && failures[1] != nil && n.String() != "000" ||
				slices.ContainsFunc(n.disks, func(d *disk) bool { return d.Epoch.PartedFrom(n.disks[0].Epoch) || len(d.nonces) > 1 }) {
				t.Fatalf("the runs gave %v, and left %s", failures, n)
			}
		}
	})
}

func TestANodeOfAnEarlierReleaseIsNotFencedUnasked(t *testing.T) {
	n := newNodes(t)
	n.carry = func(_ string, id cluster.NodeID, act func() error) error {
		if id == 2 {
			return recovery.ErrEarlierRelease
		}
		return act()
	}
	if _, err := n.driver().Plan(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "n2 runs an earlier release") {
		t.Errorf("the plan gave %v", err)
	}
	if got := n.plan(t, "n2").Fenced; !slices.Equal(got, []cluster.NodeID{2}) {
		t.Errorf("the plan fences %v", got)
	}
}

func TestAPlanFindsNodesThatOnlyOthersKnow(t *testing.T) {
	n := newNodes(t)
	known := *n.layout
	known.Nodes, n.layout = known.Nodes[:2], &known
	if got := n.plan(t, "n2").Nodes(); !slices.Equal(got, []cluster.NodeID{1, 3}) {
		t.Errorf("the plan lists %v", got)
	}
	if _, err := n.driver().Plan(t.Context(), []string{"n9"}); recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
		t.Errorf("leaving out a node that does not exist gave %v", err)
	}
}
