package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// settled returns a replica that has left doubt, in term 2.
func settled(t *testing.T) *Replica {
	r := rebooted(t)
	for _, from := range []cluster.NodeID{2, 3} {
		r.answer(from, &wire.Standing{Known: r.voter.known.Membership, Term: 1, EndTerm: 1, EndIndex: 1})
	}
	return r
}

func TestAnOlderIncarnationIsNotHeard(t *testing.T) {
	r := settled(t)
	heartbeat := func(term uint64, theirs incarnations) uint64 {
		r.receive(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term}, theirs)
		return r.raft.BasicStatus().GetTerm()
	}
	old := r.incarnations().with(2, 5)
	r.hear(3, old.with(2, 6))
	if stale, current := heartbeat(7, old), heartbeat(8, old.with(2, 6)); stale != 2 || current != 8 {
		t.Errorf("its term is %d after the older incarnation's heartbeat, and %d after the newer's", stale, current)
	}

	elsewhere := r.incarnations().of(1).next()
	r.hear(3, old.with(1, elsewhere))
	if requireWaiting(t, r, 2, 3); r.incarnations().of(1) <= elsewhere {
		t.Errorf("it has run elsewhere as %x, and is now %x", elsewhere, r.incarnations().of(1))
	}
}

func TestAnAnswerEndsWithItsIncarnation(t *testing.T) {
	r := rebooted(t)
	known := r.voter.known.Membership
	r.answer(2, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	r.answer(3, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1, Incarnations: []byte(incarnations("").with(2, 9))})
	r.answer(2, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	requireWaiting(t, r, 2)
}

func TestWhereALeadersLogDiffersFromWhatIsCommitted(t *testing.T) {
	r := rebooted(t)
	r.log.reset(entryID{2, 10})
	for i, term := range []uint64{2, 4, 4, 4} {
		r.log.append([]*raftpb.Entry{{Term: &term, Index: new(uint64(11 + i))}})
	}
	for theirs, want := range map[entryID]uint64{
		{2, 11}: 0, {4, 13}: 0, {1, 5}: 0, {9, 14}: 0, {4, 99}: 0,
		{3, 12}: 12, {5, 13}: 13, {5, 5}: 5, {3, 20}: 13,
	} {
		if got := r.differsAt(theirs, entryID{4, 13}); got != want {
			t.Errorf("a log with %v differs at %d, not %d", theirs, want, got)
		}
	}
}

func FuzzRaftFrame(f *testing.F) {
	f.Add(append(appendRaftHeader(nil, 7, incarnations("").with(3, 1<<32).with(1, 9)), "message"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		group, listed, message, err := cutRaftFrame(payload)
		if err != nil {
			return
		}
		if !bytes.Equal(append(appendRaftHeader(nil, group, incarnations(listed)), message...), payload) {
			t.Fatal("the parts do not make up the frame")
		}
		merged, _ := incarnations("").with(2, 5).merge(incarnations(listed))
		for id, number := range incarnations(listed).all() {
			if merged.of(id) < number || merged.of(2) < 5 {
				t.Fatalf("merging %x gave %x", listed, merged)
			}
		}
	})
}
