package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// A leader that crashed before its term was on disk could win that term again, with another log.
func TestACandidateLeadsOnlyOnceItsTermIsDurable(t *testing.T) {
	r := rebooted(t)
	h, known := r.host, r.voter.Known
	r.answer(2, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	r.answer(3, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	turn := func(kind raftpb.MessageType, from uint64) {
		r.receive(&raftpb.Message{Type: kind.Enum(), From: &from, To: new(uint64(h.Self)), Term: new(r.voter.Term)}, r.incarnations())
		if err := r.advance(); err != nil {
			t.Fatal(err)
		}
	}
	turn(raftpb.MsgTimeoutNow, 2)
	turn(raftpb.MsgVoteResp, 2)
	turn(raftpb.MsgVoteResp, 3)
	if state := r.raft.BasicStatus().RaftState; state != raft.StateCandidate {
		t.Fatalf("before its sync, its state is %v", state)
	}
	if err := h.journal.write(h.journal.queue.take(nil)); err != nil {
		t.Fatal(err)
	}
	for _, event := range h.inbox.take(nil) {
		event()
	}
	if state := r.raft.BasicStatus().RaftState; state != raft.StateLeader {
		t.Fatalf("after its sync, its state is %v", state)
	}
}

func TestANodeAsksForNoGroupWhileItReplaysAny(t *testing.T) {
	for _, replaying := range []cluster.GroupID{0, cluster.ControlGroup} {
		h := rebooted(t, cluster.ControlGroup).host
		long := h.Replica(replaying)
		long.start()
		long.log.append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}})
		for _, r := range h.Replicas() {
			r.voter.Abandon()
			r.voter.Doubtful = false
			r.start()
			r.setLeader(2)
		}
		for look := range 2 {
			if asks := h.leadershipsDue(); len(asks) > 0 {
				t.Errorf("with an entry of %s to apply, look %d asks for %v", long, look, asks)
			}
		}
		if err := long.apply(long.log.entries); err != nil {
			t.Fatal(err)
		}
		if asks := h.leadershipsDue(); len(asks[2]) == 0 {
			t.Errorf("once %s has caught up, it asks for %v", long, asks)
		}
	}
}

// follow has a host's replicas caught up with node 2, which leads them all.
func follow(t *testing.T, h *Host) *Host {
	h.tasks, h.ctx = errgroup.WithContext(t.Context())
	for _, r := range h.Replicas() {
		r.voter.Abandon()
		r.voter.Doubtful = false
		r.start()
		r.setLeader(2)
	}
	return h
}

func requireAsking(t *testing.T, h *Host, want bool, when string) {
	t.Helper()
	if asks := h.leadershipsDue(); len(asks) > 0 != want {
		t.Fatalf("%s, it asks for %v", when, asks)
	}
}

func TestANodeAsksForNoGroupWhileAVoterFetchesACopy(t *testing.T) {
	h := follow(t, rebooted(t, cluster.ControlGroup).host)
	requireAsking(t, h, true, "at first")
	r := h.Replica(cluster.ControlGroup)
	r.startFetch(0)
	requireAsking(t, h, false, "during the copy")
	endTasks(t, h)
	requireAsking(t, h, true, "after the copy has failed")
}

func TestANodeWithDataAsksForNoGroupUntilItsCacheHasMemory(t *testing.T) {
	h := follow(t, rebooted(t, cluster.ControlGroup).host)
	requireAsking(t, h, true, "with no data")

	r := h.Replica(0)
	w, value := r.store.NewWriter(), make([]byte, leastPrepared/16)
	for i := 0; h.Store.StoredBytes() < leastPrepared; i++ {
		_, _ = rand.Read(value)
		w.Begin(h.Clock.Now())
		w.SetRow(store.Retries, fmt.Sprint(i), value)
		fragment, _ := w.Commit()
		at := r.store.Applied()
		if err := errors.Join(r.store.Apply(at.Index+1, at.Term, fragment), h.Store.Checkpoint()); err != nil {
			t.Fatal(err)
		}
	}
	restart := func() *Host {
		c := h.Config
		peers, err := peer.New(c.Peers.Config)
		if err != nil {
			t.Fatal(err)
		}
		c.Peers = peers
		next, err := Open(c)
		if err != nil {
			t.Fatal(err)
		}
		return follow(t, next)
	}
	requireWarming := func(when string) {
		t.Helper()
		if requireAsking(t, h, false, when); !h.warming {
			t.Fatalf("%s, it has not begun to read its values", when)
		}
		endTasks(t, h)
		requireAsking(t, h, true, when+", and has read its values")
	}
	h = restart()
	requireAsking(t, h, false, "while it prepares")
	endTasks(t, h)
	requireWarming("once it has prepared")

	h = restart()
	requireAsking(t, h, false, "while it prepares")
	h.ticks += longestPrepareTicks
	requireWarming("when preparing takes too long")

	h = restart()
	h.elections.Add(1)
	requireWarming("having led already")
}

// endTasks waits for the host's tasks, and runs what they left for the loop.
func endTasks(t *testing.T, h *Host) {
	if err := h.tasks.Wait(); err != nil {
		t.Fatal(err)
	}
	h.tasks, h.ctx = errgroup.WithContext(t.Context())
	for _, event := range h.inbox.take(nil) {
		event()
	}
}
