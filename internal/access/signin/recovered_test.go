package signin

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/recantpb"
)

func reportsWith(copies ...sharedCopy) (reports []recovery.Report) {
	for i, c := range copies {
		text, _ := json.Marshal(c)
		reports = append(reports, recovery.Report{Node: cluster.NodeID(i + 1), SignIn: text})
	}
	return reports
}

// Every copy is whole, and of the history that is dropped.
func TestGoingBackToAContradictedDiskTakesItsRecordAndVoidsTokens(t *testing.T) {
	signer := auth.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "c", time.Now)
	token, _, _ := signer.Issue(auth.Grant{Subject: "olga", Roles: auth.AllRoles, TTL: time.Hour})
	dropped := sharedCopy{Version: 30, Whole: true, Value: []byte(`{"revoked_subjects":{"bob":"2999-01-01T00:00:00Z"}}`)}
	kept := dropped
	kept.Stored = &sharedCopy{Version: 20, Value: []byte(`{"revoked_subjects":{"ann":"2999-01-01T00:00:00Z"}}`)}
	reports := reportsWith(dropped, dropped, kept)
	reports[2].Contradicted = true
	layout := &cluster.Layout{Shards: 1, Nodes: []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Recoveries: []cluster.Recovery{{Epoch: 1, At: 100}}}
	var start sharedCopy
	text, voids, err := Recovered(signer, &recovery.Plan{Layout: layout}, reports, token, false)
	if err != nil || !voids || json.Unmarshal(text, &start) != nil || !bytes.Contains(start.Value, []byte(`"ann"`)) {
		t.Errorf("the start is %s, %v, %v", start.Value, voids, err)
	}
}

func TestARecoveryVoidsTokensOnlyIfARevocationMayBeLost(t *testing.T) {
	const at = 100
	shard := recantpb.ShardOf(auth.PolicyKey, 512)
	inPolicy, elsewhere := cluster.Gap{Epoch: 1, FirstShard: shard, LastShard: shard, UpTo: at}, cluster.Gap{Epoch: 1, FirstShard: shard + 1, LastShard: 511, UpTo: at}
	revoking := sharedCopy{Version: 20, Value: []byte(`{"signing":{"cluster":"c"},"revoked_subjects":{"ann":"2999-01-01T00:00:00Z"}}`)}
	whole, foreign := sharedCopy{Version: 10, Whole: true}, sharedCopy{Version: 30, Whole: true, Epoch: 1}
	for name, c := range map[string]struct {
		gap    cluster.Gap
		epoch  uint64
		others []sharedCopy
		voids  bool
	}{
		"its shard has no gap":              {elsewhere, 1, nil, false},
		"its gap is an earlier one":         {cluster.Gap{LastShard: 511, UpTo: at - 1}, 1, nil, false},
		"one keeper of four is left":        {inPolicy, 1, nil, true},
		"half of the keepers are whole":     {inPolicy, 1, []sharedCopy{whole, whole}, true},
		"most of the keepers are whole":     {inPolicy, 1, []sharedCopy{whole, whole, whole}, false},
		"most keepers are of another epoch": {elsewhere, 2, []sharedCopy{foreign, foreign, foreign}, true},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			signer := auth.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "c", func() time.Time { return now })
			tokens := map[string]string{}
			for _, subject := range []string{"olga", "ann", "bob"} {
				tokens[subject], _, _ = signer.Issue(auth.Grant{Subject: subject, Roles: auth.AllRoles, TTL: 2 * time.Hour})
			}
			layout := &cluster.Layout{
				Shards: 512, Nodes: []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}},
				Recoveries: []cluster.Recovery{{Epoch: c.epoch, At: at}}, Gaps: []cluster.Gap{c.gap},
			}
			copies := reportsWith(append(c.others, revoking)...)
			if _, _, err := Recovered(signer, &recovery.Plan{Layout: layout}, copies, tokens["ann"], false); err == nil && c.epoch == 1 {
				t.Error("a node that has not heard of her revocation lets ann recover")
			}
			var start sharedCopy
			text, voids, err := Recovered(signer, &recovery.Plan{Layout: layout}, copies, tokens["olga"], false)
			if err != nil || voids != c.voids || json.Unmarshal(text, &start) != nil || signer.Adopt(start.Version, start.Value) != nil {
				t.Fatalf("the start is %s, %v, %v", text, voids, err)
			}
			for subject, token := range tokens {
				if _, err := signer.Verify(token); (err != nil) != (voids || subject == "ann") {
					t.Errorf("%s's token gives %v", subject, err)
				}
				if mayFinish := signer.Recoverer(token) != nil; mayFinish != (voids && subject == "olga") {
					t.Errorf("whether %s may finish the recovery is %v", subject, mayFinish)
				}
			}
			if now = now.Add(time.Hour); signer.Recoverer(tokens["olga"]) != nil {
				t.Error("a void token still has a use after an hour")
			}
		})
	}
}

func TestAVoidTokenRecoversOnlyUntilItIsReplacedRevokedOrExpired(t *testing.T) {
	layout := &cluster.Layout{Shards: 1, Nodes: []cluster.Node{{ID: 1}}, Recoveries: []cluster.Recovery{{Epoch: 1, At: 100}}}
	for name, end := range map[string]func(p *auth.Policy, c *auth.Claims, now *time.Time){
		"unfinished": nil,
		"replaced":   func(p *auth.Policy, _ *auth.Claims, _ *time.Time) { p.Signing.Recoverer.Replaced = true },
		"revoked":    func(p *auth.Policy, c *auth.Claims, _ *time.Time) { p.RevokedTokens[c.ID] = c.Expires },
		"expired":    func(_ *auth.Policy, c *auth.Claims, now *time.Time) { *now = c.Expires },
	} {
		now := time.Now()
		signer := auth.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "c", func() time.Time { return now })
		token, claims, _ := signer.Issue(auth.Grant{Subject: "olga", Roles: auth.AllRoles, TTL: time.Minute})
		p, _ := signer.ParsePolicy(nil)
		if err := signer.VoidAll(p, token, claims); err != nil {
			t.Fatal(err)
		}
		if end != nil {
			end(p, claims, &now)
		}
		value, _ := p.Encode(signer)
		if err := signer.Adopt(50, value); err != nil {
			t.Fatal(err)
		}
		if _, _, err := Recovered(signer, &recovery.Plan{Layout: layout}, reportsWith(sharedCopy{Version: 50, Value: value}), token, false); (err == nil) != (end == nil) {
			t.Errorf("%s: another recovery gives %v", name, err)
		}
	}
}
