package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

// checkSeries takes backups that build on each other, and restores an old one and the newest.
func checkSeries(t *testing.T, to shelf.Shelf) {
	original, ctx := start(t, 3), t.Context()
	empty, _ := original.take(to)
	original.put("loader", 3000)
	repeated := client.Write{Key: policy(1), Value: []byte(`{"seen":true}`), Unconditional: true, IdempotencyKey: "once"}
	version := must(original.Patch(ctx, repeated))
	first, _ := original.take(to)
	if _, sent := original.take(to); sent.Changes.Load() != 0 || sent.Bytes.Load() != 0 {
		t.Errorf("with nothing new, %d changes were read and %d bytes written", sent.Changes.Load(), sent.Bytes.Load())
	}
	original.put("job", 100)
	last, sent := original.take(to)
	if changes, _ := last.Size(); changes != 3101 || sent.Changes.Load() != 100 {
		t.Errorf("the last backup has %d changes, and read %d", changes, sent.Changes.Load())
	}
	if ids := must(backup.List(ctx, to)); len(ids) != 4 || ids[0] != empty.Cut() || ids[3] != last.Cut() {
		t.Errorf("the list: %v", ids)
	}

	old := restore(t, must(backup.Open(ctx, to, first.Cut(), first.Key())), 1)
	if old.wantCopyOf(original, first); len(old.history("", 0)) != 3001 {
		t.Error("an old backup has later changes")
	}
	restored := restore(t, must(backup.Open(ctx, to, 0, "")), 4)
	restored.wantCopyOf(original, last)
	if again := must(restored.Patch(ctx, repeated)); again != version {
		t.Errorf("a repeated write was applied again, as %v", again)
	}
	if origin := must(restored.Get(ctx, "_restore/"+restored.Layout.ID)); !strings.Contains(string(origin.Value), original.Layout.ID) {
		t.Errorf("the record of the restore: %s", origin.Value)
	}
	if _, err := client.Dial(ctx, client.Config{Addrs: []string{restored.Layout.Nodes[0].GRPC}, Token: original.Token}); client.CodeOf(err) != client.CodeUnauthenticated {
		t.Errorf("the old cluster's token: %v", err)
	}
	if bytes.Equal(must(os.ReadFile(filepath.Join(original.Dir, "ca.pem"))), must(os.ReadFile(filepath.Join(restored.Dir, "ca.pem")))) {
		t.Error("the restored cluster trusts the old nodes' certificates")
	}
	restored.Kill(0)
	restored.put("staff", 200)
	if _, err := backup.Take(ctx, restored.Backups(), to, false, &backup.Progress{}); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("backing up to another cluster's place: %v", err)
	}
}

func TestBackupsInAFolder(t *testing.T) {
	checkSeries(t, folderShelf(filepath.Join(t.TempDir(), "new", "place")))
}

// troubled calls a function before a backup's first read of rows, and another before its first of history.
type troubled struct {
	recantpb.BackupsClient
	beforeRows, beforeHistory func()
}

func (c troubled) ReadBackupRows(ctx context.Context, req *recantpb.ReadBackupRowsRequest, _ ...grpc.CallOption) (*recantpb.BackupRows, error) {
	c.beforeRows()
	return c.BackupsClient.ReadBackupRows(ctx, req)
}

func (c troubled) ReadBackupHistory(ctx context.Context, req *recantpb.ReadBackupHistoryRequest, _ ...grpc.CallOption) (*recantpb.BackupHistory, error) {
	c.beforeHistory()
	return c.BackupsClient.ReadBackupHistory(ctx, req)
}

func TestABackupUnderLoadOutlivesNodes(t *testing.T) {
	original := start(t, 3)
	original.put("loader", 2000)
	load, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for load.Err() == nil {
			original.put("job", 20)
		}
	})
	b := must(backup.Take(t.Context(), troubled{
		original.Backups(),
		sync.OnceFunc(func() { original.Kill(0); original.Restart(0); original.AwaitReady(0) }),
		sync.OnceFunc(func() { original.Kill(1) }),
	}, folderShelf(t.TempDir()), false, &backup.Progress{}))
	stop()
	writer.Wait()
	restore(t, b, 3).wantCopyOf(original, b)
}

// filling is a shelf with room for only so many objects.
type filling struct {
	shelf.Shelf
	room atomic.Int32
}

var errFull = errors.New("the shelf is full")

func (f *filling) Put(ctx context.Context, name string, data []byte) error {
	if f.room.Add(-1) < 0 {
		return errFull
	}
	return f.Shelf.Put(ctx, name, data)
}

func TestAFailedBackupIsNotListedAndLostPiecesAreSentAgain(t *testing.T) {
	original, ctx, dir := start(t, 1), t.Context(), t.TempDir()
	original.put("loader", 1000)
	full := &filling{Shelf: folderShelf(dir)}
	full.room.Store(5)
	if _, err := backup.Take(ctx, original.Backups(), full, false, &backup.Progress{}); !errors.Is(err, errFull) || len(must(backup.List(ctx, full))) != 0 {
		t.Fatalf("on a full shelf: %v", err)
	}
	b, _ := original.take(full.Shelf)
	pieceOf := func(g int) string {
		return filepath.Join(dir, "pieces", b.Groups[g].History[0].Piece.SHA256.String()+".zst")
	}
	if err := errors.Join(os.Remove(pieceOf(0)), os.Truncate(pieceOf(1), 10)); err != nil || b.Check(ctx, &backup.Progress{}) == nil {
		t.Fatalf("a backup with lost pieces passes its check (%v)", err)
	}
	b, sent := original.take(full.Shelf)
	if err := b.Check(ctx, &backup.Progress{}); err != nil || sent.Changes.Load() != b.Groups[0].History[0].Changes+b.Groups[1].History[0].Changes {
		t.Errorf("after sending %d changes again: %v", sent.Changes.Load(), err)
	}

	rotten := must(os.ReadFile(pieceOf(2)))
	rotten[len(rotten)/2]++
	if err := os.WriteFile(pieceOf(2), rotten, 0o600); err != nil || b.Check(ctx, &backup.Progress{}) == nil {
		t.Fatalf("a backup with a bad byte passes its check (%v)", err)
	}
	if err := must(backup.Take(ctx, original.Backups(), full.Shelf, true, &backup.Progress{})).Check(ctx, &backup.Progress{}); err != nil {
		t.Errorf("after a full backup: %v", err)
	}
}

func TestAlteredHistoryIsNeitherRestoredNorBackedUp(t *testing.T) {
	original, ctx, dir := start(t, 1), t.Context(), t.TempDir()
	original.put("loader", 100)
	to := folderShelf(dir)
	b, _ := original.take(to)

	original.Stop(0)
	evidencetest.Forge(t, original.NodeDir(0), `"premium":77,`, `"premium":11,`)
	original.Restart(0)
	if _, err := backup.Take(ctx, original.Backups(), to, false, &backup.Progress{}); err == nil || !strings.Contains(err.Error(), "altered") {
		t.Errorf("backing up altered history: %v", err)
	} else if !strings.Contains(err.Error(), "vouched for") || !strings.Contains(err.Error(), "--full") {
		t.Errorf("the refusal shows no way on to someone who chose that history: %v", err)
	}

	// The forger of a backup renames the piece too.
	piece := &b.Groups[original.Layout.GroupOf(policy(77))].History[0].Piece
	content := must(zstd.DecodeTo(nil, must(to.Get(ctx, fmt.Sprintf("pieces/%s.zst", piece.SHA256), 1<<20))))
	content = bytes.Replace(content, []byte(`"premium":77,`), []byte(`"premium":11,`), 1)
	piece.SHA256 = sha256.Sum256(content)
	if err := to.Put(ctx, fmt.Sprintf("pieces/%s.zst", piece.SHA256), zstd.EncodeTo(nil, content)); err != nil {
		t.Fatal(err)
	}
	into := t.TempDir()
	members := []cluster.Node{{Name: "n1", HTTP: "127.0.0.1:1", GRPC: "127.0.0.1:2", Peer: "127.0.0.1:3"}}
	_, _, err := b.Restore(ctx, node.InitOptions{Dir: into, Nodes: members}, &backup.Progress{})
	if left := must(os.ReadDir(into)); err == nil || !strings.Contains(err.Error(), "altered") || len(left) > 0 {
		t.Errorf("restoring an altered backup: %v, leaving %v", err, left)
	}
}

func TestBadRequestsForABackupAreRefused(t *testing.T) {
	s, ctx := start(t, 1), t.Context()
	oldest := must(s.Backups().BeginBackup(ctx, &recantpb.BeginBackupRequest{})).RowCursors[0]
	for range 4 {
		must(s.Backups().BeginBackup(ctx, &recantpb.BeginBackupRequest{}))
	}
	for cursor, want := range map[string]client.Code{"": client.CodeInvalid, "!": client.CodeInvalid, "GAk": client.CodeInvalid, oldest: client.CodeNotFound} {
		if _, err := s.Backups().ReadBackupRows(ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor}); client.CodeOf(err) != want {
			t.Errorf("the cursor %q: %v", cursor, err)
		}
	}
	for _, req := range []*recantpb.ReadBackupHistoryRequest{{}, {Group: 4, UpTo: 1}, {After: 2, UpTo: 1}, {UpTo: 1 << 62}} {
		if _, err := s.Backups().ReadBackupHistory(ctx, req); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("%v: %v", req, err)
		}
	}
}

func TestALongHistoryIsCutIntoPieces(t *testing.T) {
	slow.Test(t)
	original := start(t, 1)
	original.putNoise(45)
	b, _ := original.take(folderShelf(t.TempDir()))
	if runs := b.Groups[0].History; len(runs) != 2 {
		t.Errorf("41 MiB of history are in %d pieces", len(runs))
	}
	restore(t, b, 1).wantCopyOf(original, b)
}
