package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// giveUpOn destroys machines, and has the operator try to remove them and to vouch, which the cluster may refuse.
// Then come the runbook's steps.
func (s *scenario) giveUpOn(lost ...*machine) {
	s.replaceAfter(5)
	s.destroy(lost...)
	time.Sleep(10 * time.Second)
	for _, m := range lost {
		_ = s.machines[0].ask(remove, m) // it logs the answer
	}
	_, err := call(s.machines[0], recantpb.RecantClient.Vouch, &recantpb.VouchRequest{All: true})
	s.logf("vouch: %v", err)
	time.Sleep(healPatience)
	s.standIn(s.machines[0], lost...)
	s.acceptLostMajority(s.machines[0])
}

func TestAShardIsRevivedFromItsLastReplica(t *testing.T) {
	slow.Test(t)
	simulate(t, withGroups(oneGroup(3), 7, 1), func(w *world) {
		s := &scenario{world: w}
		group := holders(s.awaitRest().Groups[0], s.machines)
		s.write(group[0], 1)
		s.awaitHealth()
		s.giveUpOn(group[1:]...)
		s.requireAcked(group[0])
	})
}

func TestAShardIsRepairedAfterTheControlGroupIsLost(t *testing.T) {
	slow.Test(t)
	simulate(t, withGroups(oneGroup(3), 7, 1), func(w *world) {
		s := &scenario{world: w}
		// Three of its five seats, of which only one has shards.
		s.giveUpOn(holders(s.awaitRest().Control, s.machines)[2:]...)
		s.write(s.machines[0], 1)
		if left := holders(s.awaitRest().Groups[0], s.machines); len(left) < 3 {
			s.t.Errorf("of the nodes %v, only %v have a replica", s.machines, left)
		}
	})
}

func TestARemovedNodesFolderCannotSignEvidence(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		must := func(_ any, err error) {
			s.t.Helper()
			if err != nil {
				s.t.Fatal(err)
			}
		}
		gone := s.machines[3]
		s.change(remove, gone)
		gone.requireExit(nil)
		s.machines = s.except(gone)

		// These are the manual's steps for a leaked node.json.
		next, err := cluster.NewAuthority("next")
		must(next, err)
		for _, step := range []func(*cluster.Identity, cluster.Authority) error{(*cluster.Identity).Trust, (*cluster.Identity).Use, (*cluster.Identity).Forget} {
			for _, m := range s.machines {
				m.stop()
				folder, _ := m.disk.Mount()
				must(nil, node.EditIdentity(folder, "/", func(id *cluster.Identity) error { return step(id, next) }))
				m.start()
				s.awaitHealth()
			}
		}
		must(call(s.machines[0], recantpb.RecantClient.RotateKeys, &recantpb.RotateKeysRequest{}))
		token, err := call(s.machines[0], recantpb.RecantClient.IssueToken, &recantpb.IssueTokenRequest{Subject: "admin", Roles: []string{"operator", "auditor", "reader", "writer"}})
		must(token, err)
		s.token = token.Token
		must(call(s.machines[0], recantpb.RecantClient.RetireKeys, &recantpb.RetireKeysRequest{}))

		folder, _ := gone.disk.Mount()
		identity, err := node.ReadIdentity(folder, "/")
		must(identity, err)
		signer, err := evidence.NewSigner(identity)
		must(signer, err)
		current, err := callService(s.machines[0], recantpb.NewEvidenceClient, recantpb.EvidenceClient.GetSigningKey, &recantpb.GetSigningKeyRequest{})
		must(current, err)
		if signer.PublicKey() == current.Key {
			s.t.Error("the removed node's folder has the secret half of the key that the cluster still signs with")
		}
	})
}
