package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// settled returns a replica that has left doubt, in term 2.
func settled(t *testing.T) *Replica {
	r := rebooted(t)
	for _, from := range []cluster.NodeID{2, 3} {
		r.answer(from, &wire.Standing{Known: r.voter.Known, Term: 1, EndTerm: 1, EndIndex: 1})
	}
	return r
}

func TestAnOlderIncarnationIsNotHeard(t *testing.T) {
	r := settled(t)
	heartbeat := func(term uint64, theirs restart.Incarnations) uint64 {
		r.receive(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &term}, theirs)
		return r.raft.BasicStatus().GetTerm()
	}
	old := r.incarnations().With(2, 5)
	r.hear(3, old.With(2, 6))
	if stale, current := heartbeat(7, old), heartbeat(8, old.With(2, 6)); stale != 2 || current != 8 {
		t.Errorf("its term is %d after the older incarnation's heartbeat, and %d after the newer's", stale, current)
	}

	elsewhere := r.incarnations().Of(1) + 1<<32
	r.hear(3, old.With(1, elsewhere))
	if requireWaiting(t, r, 2, 3); r.incarnations().Of(1) <= elsewhere {
		t.Errorf("it has run elsewhere as %x, and is now %x", elsewhere, r.incarnations().Of(1))
	}
}

func TestAnAnswerEndsWithItsIncarnation(t *testing.T) {
	r := rebooted(t)
	known := r.voter.Known
	r.answer(2, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	r.answer(3, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1, Incarnations: []byte(restart.Incarnations("").With(2, 9))})
	r.answer(2, &wire.Standing{Known: known, Term: 1, EndTerm: 1, EndIndex: 1})
	requireWaiting(t, r, 2)
}

func TestWhereALeadersLogDiffersFromWhatIsCommitted(t *testing.T) {
	r := rebooted(t)
	r.log.reset(restart.At(2, 10))
	for i, term := range []uint64{2, 4, 4, 4} {
		r.log.append([]*raftpb.Entry{{Term: &term, Index: new(uint64(11 + i))}})
	}
	for theirs, want := range map[restart.EntryID]uint64{
		restart.At(2, 11): 0, restart.At(4, 13): 0, restart.At(1, 5): 0, restart.At(9, 14): 0, restart.At(4, 99): 0,
		restart.At(3, 12): 12, restart.At(5, 13): 13, restart.At(5, 5): 5, restart.At(3, 20): 13,
	} {
		if got := r.differsAt(theirs, restart.At(4, 13)); got != want {
			t.Errorf("a log with %v differs at %d, not %d", theirs, want, got)
		}
	}
}

func FuzzRaftFrame(f *testing.F) {
	f.Add(append(appendRaftHeader(nil, 7, restart.Incarnations("").With(3, 1<<32).With(1, 9)), "message"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		group, listed, message, err := cutRaftFrame(payload)
		if err != nil {
			return
		}
		if !bytes.Equal(append(appendRaftHeader(nil, group, restart.Incarnations(listed)), message...), payload) {
			t.Fatal("the parts do not make up the frame")
		}
		merged, _ := restart.Incarnations("").With(2, 5).Merge(restart.Incarnations(listed))
		for id, number := range restart.Incarnations(listed).All() {
			if merged.Of(id) < number || merged.Of(2) < 5 {
				t.Fatalf("merging %x gave %x", listed, merged)
			}
		}
	})
}
