package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARestoreIsOnRecordAtItsOwnTime(t *testing.T) {
	yesterday := startWith(t, 1, node.Init, func(o *node.Options) { o.ClockOffset = -24 * time.Hour })
	yesterday.put("loader", 10)
	b, _ := yesterday.take(folderShelf(t.TempDir()))
	yesterday.take(folderShelf(t.TempDir())) // it moves the groups' stamps on
	later := yesterday.checkpoint(nil)
	began := time.Now()
	restored := restore(t, b, 3)
	restored.wantIntact(later, b.Key(), 10, uint32(3*len(b.Groups)))
	restored.Stop(0)
	restored.Restart(0)
	restored.AwaitReady(0)
	made := restored.history("_restore/", 0)
	if len(made) != 1 {
		t.Fatalf("the restore is on record as %v", made)
	}
	if at := client.Version(made[0].Version).Time(); at.Before(began.Add(-time.Hour)) {
		t.Errorf("the restore is on record %v before it began", began.Sub(at))
	}
}

// awaitRecord waits until a record's value has some text.
func (s *site) awaitRecord(key, text string) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		record, _ := s.Get(s.t.Context(), key) // it may not exist yet
		if strings.Contains(string(record.Value), text) {
			return
		} else if time.Since(began) > time.Minute {
			s.t.Fatalf("%s is %s, and should have %s", key, record.Value, text)
		}
	}
}

func TestARestoredClusterRecordsItsOwnNodesAndSettings(t *testing.T) {
	original, ctx := start(t, 4), t.Context()
	must(original.Service().Configure(ctx, &recantpb.ConfigureRequest{ReplaceAfterS: 7200}))
	for _, name := range []string{"n4", "n1"} {
		must(original.Service().ChangeNode(ctx, &recantpb.ChangeNodeRequest{Node: name, Action: recantpb.NodeAction_NODE_ACTION_DRAIN}))
		original.awaitRecord("_cluster/node/"+name, `"draining"`)
		if name == "n4" {
			must(original.Service().ChangeNode(ctx, &recantpb.ChangeNodeRequest{Node: name, Action: recantpb.NodeAction_NODE_ACTION_UNDRAIN}))
		}
	}
	b, _ := original.take(folderShelf(t.TempDir()))
	restored := restore(t, b, 1)
	restored.awaitRecord("_cluster/settings", `"replace_after_s":300`)
	restored.awaitRecord("_cluster/node/n1", `"active"`)
	restored.awaitRecord("_cluster/node/n4", `"removed"`)
}

// signIn returns the code that a token gets from one node.
func (s *site) signIn(node int, token string) recantpb.Code {
	c, err := client.Dial(s.t.Context(), client.Config{Token: token, Addrs: []string{s.Layout.Nodes[node].GRPC}, RetryFor: time.Minute})
	if err == nil {
		must(0, c.Close())
	}
	return client.CodeOf(err)
}

// setProvider returns the source of its users' tokens.
func (s *site) setProvider() func(name string, issued time.Time) string {
	idp := authtest.Start(s.t)
	must(s.Service().SetProvider(s.t.Context(), &recantpb.SetProviderRequest{Provider: &recantpb.Provider{
		Issuer: idp.Issuer, Audience: authtest.Audience, Rules: []*recantpb.RoleRule{{Claim: "groups", Value: "staff", Roles: []string{"writer"}}},
	}}))
	return func(name string, issued time.Time) string {
		return idp.Token(map[string]any{"sub": name, "groups": []string{"staff"}, "iat": issued.Unix()})
	}
}

func TestARestoreOfVersionsThatAreAheadLocksNobodyOut(t *testing.T) {
	offset := 20 * time.Minute
	original := startWith(t, 1, node.Init, func(o *node.Options) { o.ClockOffset = offset })
	tokenOf := original.setProvider()
	original.Stop(0)
	offset = 0
	original.Restart(0)
	original.AwaitReady(0)
	b, _ := original.take(folderShelf(t.TempDir()))
	if code := restore(t, b, 1).signIn(0, tokenOf("ann", time.Now().Add(time.Second))); code != recantpb.Code_CODE_UNSPECIFIED {
		t.Errorf("a token from after the restore gets %v", code)
	}
}

func TestARestoreDoesNotUndoALaterRevocation(t *testing.T) {
	const accepted = recantpb.Code_CODE_UNSPECIFIED
	original, ctx := start(t, 1), t.Context()
	tokenOf := original.setProvider()
	leaver, stayer := tokenOf("leaver", time.Now().Add(-time.Minute)), tokenOf("stayer", time.Now().Add(-time.Minute))
	nightly, _ := original.take(folderShelf(t.TempDir()))
	must(original.Service().Revoke(ctx, &recantpb.RevokeRequest{Subject: "leaver"}))

	restored := restore(t, nightly, 3)
	for node := range 3 {
		if old, fresh := restored.signIn(node, leaver), restored.signIn(node, tokenOf("stayer", time.Now().Add(time.Second))); old != client.CodeUnauthenticated || fresh != accepted {
			t.Errorf("after a disaster, node %d gives the revoked token %v, and a new one %v", node, old, fresh)
		}
	}
	moved := restore(t, must(backup.TakeFinal(ctx, original.Backups(), folderShelf(t.TempDir()), false, &backup.Progress{})), 1)
	if revoked, other := moved.signIn(0, leaver), moved.signIn(0, stayer); revoked != client.CodeUnauthenticated || other != accepted {
		t.Errorf("after a planned move, the revoked token gets %v, and another of its age %v", revoked, other)
	}
}
