package backup_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// takeStep takes a step of replacing the authority on some nodes, one at a time.
func (s *site) takeStep(step func(*cluster.Identity, cluster.Authority) error, next cluster.Authority, nodes ...int) {
	for _, i := range nodes {
		if err := node.EditIdentity(vfs.Default, s.NodeDir(i), func(id *cluster.Identity) error { return step(id, next) }); err != nil {
			s.t.Fatal(err)
		}
		s.Restart(i)
		s.AwaitReady(i)
	}
}

func TestANewAuthorityReplacesTheKeyForEvidence(t *testing.T) {
	slow.Test(t)
	s, ctx, place := start(t, 3), t.Context(), folderShelf(t.TempDir())
	notary := func(i int) recantpb.EvidenceClient { return recantpb.NewEvidenceClient(s.Conn(t, i)) }
	asAdmin := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.Token)
	keyOf := func(i int) string {
		return must(notary(i).GetSigningKey(asAdmin, &recantpb.GetSigningKeyRequest{})).Key
	}
	s.put("loader", 2)
	oldKey, next := keyOf(0), must(cluster.NewAuthority("next"))
	oldCheckpoint := must(notary(0).CreateCheckpoint(asAdmin, &recantpb.CreateCheckpointRequest{})).Document
	oldBackup, _ := s.take(place)

	s.takeStep((*cluster.Identity).Trust, next, 0, 1, 2)
	s.takeStep((*cluster.Identity).Use, next, 0)
	newKey := keyOf(0)
	if newKey == oldKey || keyOf(1) != oldKey {
		t.Fatalf("the key was %s, and is now %s on the node that uses the new authority, and %s on another", oldKey, newKey, keyOf(1))
	}

	// While the nodes differ, what one begins another ends under the same key. So an old cursor never earns a new signature.
	var oldExport *recantpb.ExportRequest
	var oldRows *recantpb.ReadBackupRowsRequest
	for first, key := range []string{newKey, oldKey} {
		other := 1 - first
		export := &recantpb.ExportRequest{Actors: []string{"loader"}, Limit: 1}
		page := must(notary(first).Export(asAdmin, export))
		lines := page.Lines
		for page.Cursor != "" {
			export.Cursor = page.Cursor
			page = must(notary(other).Export(asAdmin, export))
			lines = append(lines, page.Lines...)
		}
		if _, err := evidence.CheckExport(bytes.NewReader(lines), page.Manifest, key); err != nil || export.Cursor == "" {
			t.Errorf("an export that node %d began, and that went on from %q: %v", first, export.Cursor, err)
		}
		cut := must(recantpb.NewBackupsClient(s.Conn(t, first)).BeginBackup(asAdmin, &recantpb.BeginBackupRequest{SignRows: true}))
		rows := &recantpb.ReadBackupRowsRequest{Cursor: cut.RowCursors[0]}
		if _, err := evidence.OpenRows(must(recantpb.NewBackupsClient(s.Conn(t, other)).ReadBackupRows(asAdmin, rows)).Signed, key); err != nil {
			t.Errorf("a backup that node %d began: %v", first, err)
		}
		must(notary(other).Verify(asAdmin, &recantpb.VerifyRequest{Checkpoint: cut.Checkpoint}))
		oldExport, oldRows = export, rows
	}

	s.takeStep((*cluster.Identity).Use, next, 1, 2)
	carried := must(notary(1).CreateCheckpoint(asAdmin, &recantpb.CreateCheckpointRequest{Previous: oldCheckpoint})).Document
	s.takeStep((*cluster.Identity).Forget, next, 0, 1, 2)

	// Whatever the old key signed, a leaked folder could have.
	for i := range 3 {
		_, errVerify := notary(i).Verify(asAdmin, &recantpb.VerifyRequest{Checkpoint: oldCheckpoint})
		_, errExtend := notary(i).CreateCheckpoint(asAdmin, &recantpb.CreateCheckpointRequest{Previous: oldCheckpoint})
		_, errExport := notary(i).Export(asAdmin, oldExport)
		_, errRows := recantpb.NewBackupsClient(s.Conn(t, i)).ReadBackupRows(asAdmin, oldRows)
		for what, err := range map[string]error{"verify": errVerify, "extend": errExtend, "export": errExport, "back up": errRows} {
			if client.CodeOf(err) != client.CodeInvalid {
				t.Errorf("node %d, asked to %s with a document of the old key: %v", i, what, err)
			}
		}
		if key := keyOf(i); key != newKey {
			t.Errorf("node %d signs with %s, not %s", i, key, newKey)
		}
	}
	if _, err := backup.Open(ctx, place, oldBackup.Cut(), newKey); err == nil {
		t.Error("a backup of the old key opens with the new one")
	}

	for _, req := range []*recantpb.VerifyRequest{{Checkpoint: oldCheckpoint, Key: oldKey}, {Checkpoint: carried}} {
		if v := must(notary(0).Verify(asAdmin, req)); len(v.Alterations) > 0 || v.ReplicasChecked == 0 {
			t.Errorf("with the key %q: %v", req.Key, v)
		}
	}
	s.put("job", 1)
	newBackup, sent := s.take(place)
	if sent.Changes.Load() != 1 {
		t.Errorf("the first backup under the new key read %d changes", sent.Changes.Load())
	}
	if err := must(backup.Open(ctx, place, oldBackup.Cut(), oldKey)).Check(ctx, &backup.Progress{}); err != nil {
		t.Errorf("the old backup: %v", err)
	}
	restore(t, must(backup.Open(ctx, place, 0, newKey)), 1).wantCopyOf(s, newBackup)
}
