package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/wire"
)

// A leader that crashed before its term was on disk could win that term again, with another log.
func TestACandidateLeadsOnlyOnceItsTermIsDurable(t *testing.T) {
	r := rebooted(t)
	h, known := r.host, r.voter.known.Membership
	r.hear(2, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	r.hear(3, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	turn := func(kind raftpb.MessageType, from uint64) {
		r.receive(&raftpb.Message{Type: kind.Enum(), From: &from, To: new(uint64(h.Self)), Term: new(r.voter.term)})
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
			r.voter.doubtful, r.doubt = false, nil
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
