package txn

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// leader is a group's Writer with a clock that no call moves, and a Judge that agrees to everything.
type leader struct {
	*testing.T
	writer *store.Writer
	clock  hlc.Timestamp
}

func newLeader(t *testing.T, clock hlc.Timestamp) leader {
	s, err := store.Open(vfs.NewMem(), "/store", []cluster.GroupID{0}, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return leader{t, s.Group(0).NewWriter(), clock}
}

func (leader) Weigh([]byte, []*Member, *Vote) error { return nil }

func (leader) Decide(_ []byte, _ []*Member, _ *Vote, commit func() (hlc.Timestamp, error)) (hlc.Timestamp, *recantpb.Error, error) {
	at, err := commit()
	return at, nil, err
}

func (l leader) Append(_ []byte, m *Member, join func(*change.Change)) error {
	c := &change.Change{Key: m.Key, Op: change.Put}
	join(c)
	return l.writer.Append(c, store.Content{Value: []byte("1")})
}

func (l leader) take(s *txnpb.Step) *txnpb.Answer {
	l.writer.Begin(l.clock)
	f := fragment{shards: 1, checkPlace: func(string) error { return nil }, writer: l.writer, judge: l}
	answer, err := f.take(s, nil)
	if err != nil {
		l.Fatal(err)
	}
	l.writer.Commit()
	return answer
}

func wanting(key string) *txnpb.Want { return &txnpb.Want{Since: 1, Members: []*Member{{Key: key}}} }

func deciding(a *txnpb.Attempt, vote *Vote) *txnpb.Step {
	return &txnpb.Step{Op: txnpb.Op_OP_DECIDE, Attempt: a, Want: wanting("a"), Vote: vote, Keys: []string{"a", "b"}}
}

func TestTheCommitTimeLiesBetweenTheLocksAndTheOtherVersions(t *testing.T) {
	for _, clocks := range [][2]hlc.Timestamp{{1e6, 2e6}, {2e6, 1e6}} {
		anchor, other, a := newLeader(t, clocks[0]), newLeader(t, clocks[1]), &txnpb.Attempt{Id: 7, Began: 100, Anchor: "a"}
		vote := other.take(&txnpb.Step{Op: txnpb.Op_OP_PREPARE, Attempt: a, Want: wanting("b")}).Vote
		verdict := anchor.take(deciding(a, vote)).Verdict
		if version := other.take(finishing(a, verdict, []string{"b"})).Versions[0]; vote.After >= verdict.Commit || verdict.Commit >= version {
			t.Errorf("it was locked at %d, committed at %d and written at %d", vote.After, verdict.Commit, version)
		}
	}
}

func TestAnAttemptIsNotDecidedWhereNobodyWouldLookForIt(t *testing.T) {
	a := &txnpb.Attempt{Id: 7, Began: 100, Anchor: "a"}
	if verdict := newLeader(t, hlc.Timestamp(a.Began+1).Add(decideWithin)).take(deciding(a, &Vote{})).Verdict; verdict != nil {
		t.Errorf("the verdict is %v", verdict)
	}
}

func TestAnAttemptFromBeforeARecoveryIsNotDecided(t *testing.T) {
	anchor := newLeader(t, 300)
	anchor.writer.Begin(anchor.clock)
	anchor.writer.SetRepaired(200)
	anchor.writer.Commit()
	for began, commits := range map[uint64]bool{100: false, 201: true} {
		if verdict := anchor.take(deciding(&txnpb.Attempt{Id: began, Began: began, Anchor: "a"}, &Vote{})).Verdict; (verdict != nil) != commits {
			t.Errorf("the verdict on an attempt from %d is %v", began, verdict)
		}
	}
}

func TestABundlesLaterUnitIsNotTakenForTorn(t *testing.T) {
	other := newLeader(t, 300)
	other.writer.Begin(other.clock)
	if err := other.writer.Append(&change.Change{Key: "b", Op: change.Revert, Txn: change.TxnID{Commit: 201}, Members: 2}, store.Content{}); err != nil {
		t.Fatal(err)
	}
	other.writer.Commit()
	for _, repeat := range []bool{false, true} {
		if answer := other.take(finishing(&txnpb.Attempt{Id: 7}, &txnpb.Verdict{Commit: 200, Repeat: repeat}, []string{"b"})); isTorn(answer.Error) != repeat {
			t.Errorf("as a repeat (%v), the answer is %v", repeat, answer)
		}
	}
}
