package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// rebooted returns node 1's doubtful replica of a group on nodes 1, 2 and 3. The test plays its loop.
func rebooted(t *testing.T, others ...cluster.GroupID) *Replica {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var nodes []cluster.Node
	for i := range 5 {
		host := fmt.Sprint("n", i+1)
		nodes = append(nodes, cluster.Node{Name: host, HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"})
	}
	layout, err := cluster.NewLayout(nodes, 1, 3, 1)
	check(err)
	identities, err := cluster.NewIdentities(layout)
	check(err)
	disk, view, clock := vfs.NewMem(), cluster.NewView(layout), hlc.NewClock()
	check(store.Seed(disk, "/store", append([]cluster.GroupID{0}, others...), func(g cluster.GroupID) []byte { return FirstMembers(layout, g) }))
	st, err := store.Open(disk, "/store", nil, store.Options{CacheBytes: 1 << 20})
	check(err)
	t.Cleanup(func() { check(st.Close()) })
	peers, err := peer.New(peer.Config{Identity: identities[0], View: view, Clock: clock, Wall: time.Now})
	check(err)
	h, err := Open(Config{
		CPUTime: func() time.Duration { return 0 }, Cores: 1,
		Budget: budget.New(1),
		Self:   1, View: view, Clock: clock, Peers: peers, Store: st, Log: slog.New(slog.DiscardHandler),
		WAL: wal.Options{FS: disk, Dir: "/log", MarkFS: disk, MarkPath: "/mark", FileBytes: 1 << 20},
	})
	check(err)
	h.Replica(0).start()
	return h.Replica(0)
}

func membership(version uint64, voters ...uint32) *wire.Membership {
	return &wire.Membership{Version: version, Plan: 1, Voters: voters, Term: version, Index: 10 * version}
}

func (r *Replica) answer(from cluster.NodeID, answer *wire.Standing) {
	if answer.Nonce == 0 {
		answer.Nonce = r.question(false).Poll.Nonce
	}
	r.host.takePolls(true)(from, &wire.Poll{Groups: []*wire.Standing{answer}})
}

// question returns the replica's next poll or census.
func (r *Replica) question(census bool) restart.Message {
	asked := r.voter.Tick().Send
	return asked[slices.IndexFunc(asked, func(m restart.Message) bool { return m.Census != nil == census })]
}

func requireWaiting(t *testing.T, r *Replica, nodes ...cluster.NodeID) {
	t.Helper()
	if !r.voter.Doubtful || !slices.Equal(r.voter.WaitingFor(), nodes) {
		t.Fatalf("it should be doubtful and wait for %v, but doubtful is %v and it waits for %v", nodes, r.voter.Doubtful, r.voter.WaitingFor())
	}
}

func TestAPollFollowsTheMembers(t *testing.T) {
	r := rebooted(t)
	first, later := r.voter.Known, membership(4, 1, 3, 4)
	r.answer(3, &wire.Standing{Known: first, Dropped: true})
	r.answer(3, &wire.Standing{Known: first, Nonce: r.question(false).Poll.Nonce + 1})
	requireWaiting(t, r, 2, 3)

	r.answer(3, &wire.Standing{Known: first, Term: 1, EndTerm: 1, EndIndex: 1})
	r.answer(2, &wire.Standing{Known: later, Dropped: true})
	requireWaiting(t, r, 3, 4)
	r.answer(3, &wire.Standing{Known: first}) // it might yet vote for node 2
	requireWaiting(t, r, 3, 4)

	r.answer(3, &wire.Standing{Known: later, Term: 5, EndTerm: 4, EndIndex: 45, Pending: []*wire.Membership{membership(5, 1, 3, 4, 5)}})
	r.answer(4, &wire.Standing{Known: later, Term: 4, EndTerm: 4, EndIndex: 44})
	requireWaiting(t, r, 5)
	r.answer(5, &wire.Standing{Known: later, Term: 7, EndTerm: 4, EndIndex: 43})
	if want := (restart.Record{Term: 8, Floor: restart.At(4, 45), Known: later, Incarnations: r.incarnations(), Committed: restart.At(1, 1)}); r.voter.Record != want {
		t.Fatalf("it has become %+v", r.voter.Record)
	}

	asks := func(from, membersIndex uint64) bool {
		return r.considerVote(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &from, Commit: &membersIndex, LogTerm: new(uint64(9))})
	}
	if former, present, future := asks(2, 30), asks(3, 30), asks(5, 50); former || !present || !future {
		t.Errorf("it would vote for a former voter: %v, a present one: %v, a future one: %v", former, present, future)
	}
}

func TestOnlyASeatYoungerThanTheDoubtEndsIt(t *testing.T) {
	r := rebooted(t)
	seat := func(version, ticket uint64) *wire.Standing {
		m := membership(version, 2, 3, 4)
		m.Learners = []*wire.Learner{{Node: 1, Ticket: ticket}}
		return &wire.Standing{Known: m, Term: version, EndTerm: version, EndIndex: 10 * version}
	}
	for from := range cluster.NodeID(3) {
		r.answer(2+from, seat(5, r.question(false).Poll.Nonce+2))
	}
	requireWaiting(t, r)
	r.answer(2, seat(7, r.question(false).Poll.Nonce))
	if r.voter.Doubtful || r.voter.Term != 7 || r.voter.Floor != restart.At(7, 70) {
		t.Errorf("it has become %+v", r.voter.Record)
	}
}

func TestAllButTheLastLoggedChangeAreCommitted(t *testing.T) {
	r := rebooted(t)
	for i, kind := range []raftpb.EntryType{raftpb.EntryConfChange, raftpb.EntryConfChange, raftpb.EntryNormal, raftpb.EntryConfChange} {
		r.log.append([]*raftpb.Entry{{Type: &kind, Term: new(uint64(2)), Index: new(uint64(2 + i))}})
	}
	if commit := r.voter.KnownCommit(1); commit != 3 {
		t.Errorf("with changes at 2, 3 and 5, it takes %d to be committed", commit)
	}
	r.log.append([]*raftpb.Entry{{Term: new(uint64(3)), Index: new(uint64(4))}})
	if commit := r.voter.KnownCommit(1); commit != 2 {
		t.Errorf("once the last is overwritten, it takes %d to be committed", commit)
	}
}

func TestAPollNeedsBothHalvesOfAJointMembership(t *testing.T) {
	r := rebooted(t)
	joint := membership(2, 1, 4, 5)
	joint.Outgoing = []uint32{1, 2, 3}
	for _, from := range []cluster.NodeID{2, 4, 5} { // a majority of the five, but only one of the old three
		r.answer(from, &wire.Standing{Known: joint, Term: 2, EndTerm: 2, EndIndex: 20})
	}
	requireWaiting(t, r, 3)
}

func TestAPollIgnoresAChangeThatCanNeverCommit(t *testing.T) {
	r := rebooted(t)
	later := membership(4, 1, 2, 4)
	for r.log.end().Index < later.Index {
		r.log.append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(r.log.end().Index + 1)}})
	}
	change, err := proto.Marshal(&raftpb.ConfChange{Context: members{membership(2, 1, 2, 3)}.encode()})
	if err != nil {
		t.Fatal(err)
	}
	r.log.append([]*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(1)), Index: new(later.Index + 1), Data: change}})
	r.answer(3, &wire.Standing{Known: later, Dropped: true})
	requireWaiting(t, r, 2, 4)
}

// Otherwise a disk from the time of the seal, whose heir takes the seal's incarnations, would look newer than this one.
func TestADoubtfulHeirOutnumbersItsParentsSeal(t *testing.T) {
	r := rebooted(t)
	sealed := restart.Incarnation(7 << 32)
	first := membership(2, 1, 2, 3)
	first.Birth = &wire.Seal{Incarnations: []byte(restart.Incarnations("").With(1, sealed))}
	r.act(r.voter.Applied(first))
	if r.distrust(); r.incarnations().Of(1) <= sealed {
		t.Errorf("it has the incarnation %x", r.incarnations().Of(1))
	}
}

func TestANewcomersLogCountsOnlyOnceItsSeatIsCommitted(t *testing.T) {
	joint, after := membership(2, 1, 2, 4), membership(3, 1, 2, 4)
	joint.Outgoing = []uint32{1, 2, 3}
	for floor, pending := range map[restart.EntryID][]*wire.Membership{restart.At(2, 20): {joint}, restart.At(3, 35): {joint, after}} {
		r := rebooted(t)
		first := r.voter.Known
		r.answer(2, &wire.Standing{Known: first, Term: 2, EndTerm: 2, EndIndex: 20, Pending: pending[:1]})
		r.answer(3, &wire.Standing{Known: first, Term: 1, EndTerm: 1, EndIndex: 1})
		r.answer(4, &wire.Standing{Known: first, Term: 3, EndTerm: 3, EndIndex: 35, Pending: pending})
		nonce := r.question(true).Census.Nonce
		for i, end := range []*wire.LogEnd{{Term: 2, Index: 20, Pending: pending[:1]}, {Term: 1, Index: 1}, {Term: 3, Index: 35, Pending: pending}} {
			end.Known, end.Nonce = first, nonce
			r.host.takeCensus(true)(cluster.NodeID(2+i), &wire.Census{Groups: []*wire.LogEnd{end}})
		}
		if r.voter.Floor != floor || r.voter.Known.IsVoter(4) != (len(pending) > 1) {
			t.Errorf("with %d changes in the newcomer's log, it has become %+v", len(pending), r.voter.Record)
		}
	}
}
