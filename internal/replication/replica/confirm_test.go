package replica

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// leading returns node 1's replica, as the leader of a group on nodes 1, 2 and 3. The test plays its loop.
func leading(t *testing.T) *Replica {
	r := follow(t, rebooted(t).host).Replica(0)
	r.beginLeadership(1)
	return r
}

// applyNext applies a membership as the next entry.
func (r *Replica) applyNext(t *testing.T, m *wire.Membership) {
	t.Helper()
	m.Version = r.members().Version + 1
	data, err := proto.Marshal(&raftpb.ConfChange{Context: members{m}.encode()})
	if err != nil {
		t.Fatal(err)
	}
	at := r.store.Applied()
	if err := r.apply([]*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Index: new(at.Index + 1), Term: &at.Term, Data: data}}); err != nil {
		t.Fatal(err)
	}
}

// beginConfirm returns once a Confirm is waiting. Its channel has the outcome.
func beginConfirm(t *testing.T, r *Replica) <-chan error {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	outcome := make(chan error, 1)
	go func() {
		_, err := r.Confirm(ctx)
		outcome <- err
	}()
	requireUnconfirmed(t, outcome)
	return outcome
}

func requireUnconfirmed(t *testing.T, outcome <-chan error) {
	t.Helper()
	synctest.Wait()
	if len(outcome) > 0 {
		t.Fatalf("Confirm should wait, but returned %v", <-outcome)
	}
}

func requireOutcome(t *testing.T, outcome <-chan error, want error) {
	t.Helper()
	synctest.Wait()
	if len(outcome) == 0 {
		t.Fatal("Confirm still waits")
	}
	if err := <-outcome; !errors.Is(err, want) {
		t.Fatalf("Confirm returned %v, want %v", err, want)
	}
}

// No peer's answer will come to wake it.
func TestAConfirmEndsWhenItsLeaderBecomesTheOnlyVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := leading(t)
		r.applyNext(t, &wire.Membership{Voters: []uint32{1}, Outgoing: []uint32{1, 2, 3}})
		outcome := beginConfirm(t, r)
		r.applyNext(t, &wire.Membership{Voters: []uint32{1}})
		requireOutcome(t, outcome, nil)
	})
}

// The followers may have applied the seal, and their heirs taken writes. They still answer probes in the parent's term.
func TestALeaderThatHasYetToApplyItsSealConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := leading(t)
		r.commit.Store(r.store.Applied().Index + 1) // as publish does, before any follower is told
		outcome := beginConfirm(t, r)
		r.host.sendProbes()
		r.host.takeProbeAnswer(2, &wire.Terms{
			Nonce: r.host.probes.sent.Load(), Groups: []*wire.GroupTerm{{Term: 1, Incarnations: []byte(r.incarnations())}},
		})
		if !r.lead.Load().confirms(r.host.probes.sent.Load()) {
			t.Fatal("the answer did not count")
		}
		requireUnconfirmed(t, outcome)
		r.applyNext(t, &wire.Membership{Voters: []uint32{1, 2, 3}, Seal: &wire.Seal{}})
		requireOutcome(t, outcome, ErrNotLeader)
	})
}

func TestWitnessesConfirmNoReadBeforeARecoverysRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := leading(t)
		recovered := *r.host.Layout()
		recovered.Version, recovered.Recoveries = recovered.Version+1, []cluster.Recovery{{At: 1}}
		r.host.View.Offer(&recovered)
		if _, _, err := r.AskWitnesses(0); !errors.Is(err, ErrNotLeader) {
			t.Errorf("the group awaits its repair, and a read with witnesses gets %v", err)
		}
	})
}
