package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func manifestPath(dir string, b *backup.Backup) string {
	return filepath.Join(dir, "backups", b.Cut().String()+".json")
}

func overwrite(t *testing.T, path string, content []byte) {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func flipABit(t *testing.T, path string) {
	content := must(os.ReadFile(path))
	content[len(content)/2] ^= 1
	overwrite(t, path, content)
}

// altered is a shelf whose manifests all read as the given text.
type altered struct {
	shelf.Shelf
	text []byte
}

func (a altered) Get(context.Context, string, int64) ([]byte, error) { return a.text, nil }

func TestNoFlippedBitInAManifestPasses(t *testing.T) {
	original, dir := start(t, 1), t.TempDir()
	original.put("loader", 50)
	b, _ := original.take(folderShelf(dir))
	text := must(os.ReadFile(manifestPath(dir, b)))
	for i := strings.LastIndex(string(text), `"history"`); i < len(text)-1; i++ {
		text[i] ^= 1
		if _, err := backup.Open(t.Context(), altered{text: text}, b.Cut(), ""); err == nil {
			t.Fatalf("a flip at the end of %s passes", text[i-40:i+1])
		}
		text[i] ^= 1
	}
	must(backup.Open(t.Context(), altered{text: text}, b.Cut(), ""))
}

func TestForgedRowsAreRefused(t *testing.T) {
	original, to := start(t, 1), folderShelf(t.TempDir())
	original.put("loader", 100)
	older, _ := original.take(to)
	original.put("job", 100)
	for name, forge := range map[string]func(b *backup.Backup){
		"an older backup's": func(b *backup.Backup) { b.Groups[0].Rows = older.Groups[0].Rows },
		"with their signature": func(b *backup.Backup) {
			b.Groups[0].Rows, b.Groups[0].SignedRows = older.Groups[0].Rows, older.Groups[0].SignedRows
		},
		"another group's": func(b *backup.Backup) {
			b.Groups[0].Rows, b.Groups[0].SignedRows = b.Groups[1].Rows, b.Groups[1].SignedRows
		},
		"none, as from format 1": func(b *backup.Backup) { b.Format, b.Groups[0].Rows, b.Groups[0].SignedRows = 1, nil, nil },
	} {
		b, _ := original.take(to)
		forge(b)
		b.Save(t)
		if _, err := backup.Open(t.Context(), to, b.Cut(), b.Key()); err == nil || !strings.Contains(err.Error(), "altered") {
			t.Errorf("rows that are %s: %v", name, err)
		}
		to = folderShelf(t.TempDir())
	}
}

func TestABackupBesideAFullOneDoesNotUndoIt(t *testing.T) {
	slow.Test(t)
	original, ctx, dir := start(t, 1), t.Context(), t.TempDir()
	to := folderShelf(dir)
	original.put("loader", 500)
	first, _ := original.take(to)
	flipABit(t, filepath.Join(dir, "pieces", first.Groups[0].History[0].Piece.SHA256.String()+".zst"))
	original.put("job", 500)
	scheduled := sync.OnceFunc(func() { original.take(to) })
	must(backup.Take(ctx, troubled{original.Backups(), func() {}, scheduled}, to, true, &backup.Progress{}))
	for range 2 {
		if err := must(backup.Open(ctx, to, 0, "")).Check(ctx, &backup.Progress{}); err != nil {
			t.Fatalf("the newest backup: %v", err)
		}
		original.take(to)
	}
}

func TestABackupThatOutlastsAFullOneIsNotTheNewest(t *testing.T) {
	original, ctx, to := start(t, 1), t.Context(), folderShelf(t.TempDir())
	original.take(to)
	var scheduled *backup.Backup
	var running sync.WaitGroup
	begun, fullEnded := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() {
		running.Go(func() {
			hold := sync.OnceFunc(func() { close(begun); <-fullEnded })
			scheduled = must(backup.Take(ctx, troubled{original.Backups(), func() {}, hold}, to, false, &backup.Progress{}))
		})
		<-begun
	})
	must(backup.Take(ctx, troubled{original.Backups(), func() {}, begin}, to, true, &backup.Progress{}))
	close(fullEnded)
	running.Wait()
	if newest := must(backup.Open(ctx, to, 0, "")); newest.Series == scheduled.Series {
		t.Errorf("a restore picks %v, which is of the series that the full backup was to replace", newest.Cut())
	}
}

func TestAFullBackupKeepsOutOfAPlaceThatItCannotRead(t *testing.T) {
	original, other, dir := start(t, 1), start(t, 1), t.TempDir()
	b, _ := original.take(folderShelf(dir))
	overwrite(t, manifestPath(dir, b), []byte("{"))
	full := func(s *site) error {
		_, err := backup.Take(t.Context(), s.Backups(), folderShelf(dir), true, &backup.Progress{})
		return err
	}
	if err := full(other); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("another cluster's full backup: %v", err)
	}
	// Release 0.1.0 left no label.
	if err := os.Rename(filepath.Join(dir, "series"), filepath.Join(dir, "aside")); err != nil || full(other) == nil {
		t.Errorf("with no label, another cluster's full backup is taken (%v)", err)
	}
	if err := os.Rename(filepath.Join(dir, "aside"), filepath.Join(dir, "series")); err != nil {
		t.Fatal(err)
	}
	if err := full(original); err != nil {
		t.Errorf("the cluster's own full backup: %v", err)
	}
}

// forgetful is a shelf that says that it has stored a section's objects.
type forgetful struct {
	shelf.Shelf
	section string
}

func (f forgetful) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, f.section) {
		return nil
	}
	return f.Shelf.Put(ctx, name, data)
}

func TestABackupThatThePlaceDoesNotListFails(t *testing.T) {
	original := start(t, 1)
	original.put("loader", 50)
	for _, section := range []string{"pieces/", "backups/"} {
		if _, err := backup.Take(t.Context(), original.Backups(), forgetful{folderShelf(t.TempDir()), section}, false, &backup.Progress{}); err == nil {
			t.Errorf("a backup with nothing in %s succeeded", section)
		}
	}
}

func TestAManifestDoesNotGrowWithTheNumberOfBackups(t *testing.T) {
	backup.SetRunsInAList(t, 2)
	original, dir := start(t, 1), t.TempDir()
	var b *backup.Backup
	for range 5 {
		original.put("job", 100)
		b, _ = original.take(folderShelf(dir))
	}
	if text := string(must(os.ReadFile(manifestPath(dir, b)))); strings.Count(text, `"changes"`) != len(b.Groups) {
		t.Errorf("after five backups, a manifest names more than one run of a group: %s", text)
	}
	restore(t, must(backup.Open(t.Context(), folderShelf(dir), 0, "")), 1).wantCopyOf(original, b)
}

// renewing lets no rows be read until every group's have been renewed.
type renewing struct {
	recantpb.BackupsClient
	left    map[string]bool
	renewed chan struct{}
}

func (r *renewing) BeginBackup(ctx context.Context, req *recantpb.BeginBackupRequest, _ ...grpc.CallOption) (*recantpb.BackupCut, error) {
	cut, err := r.BackupsClient.BeginBackup(ctx, req)
	for _, cursor := range cut.GetRowCursors() {
		r.left[cursor] = true
	}
	return cut, err
}

func (r *renewing) ReadBackupRows(ctx context.Context, req *recantpb.ReadBackupRowsRequest, _ ...grpc.CallOption) (*recantpb.BackupRows, error) {
	if !req.Renew {
		select {
		case <-r.renewed:
		case <-ctx.Done():
		}
	}
	rows, err := r.BackupsClient.ReadBackupRows(ctx, req)
	if req.Renew && err == nil && len(rows.Data) == 0 && r.left[req.Cursor] {
		if delete(r.left, req.Cursor); len(r.left) == 0 {
			close(r.renewed)
		}
	}
	return rows, err
}

func TestRowsThatWaitTheirTurnAreKeptHeld(t *testing.T) {
	backup.SetRenewEvery(t, time.Millisecond)
	original := start(t, 2) // which has more groups than are read at once
	original.put("loader", 100)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	source := &renewing{original.Backups(), map[string]bool{}, make(chan struct{})}
	if _, err := backup.Take(ctx, source, folderShelf(t.TempDir()), false, &backup.Progress{}); err != nil {
		t.Errorf("%d groups' rows were not renewed: %v", len(source.left), err)
	}
}

func TestABackupIsTakenWhileVersionsAreAheadOfTheClocks(t *testing.T) {
	offset := time.Hour
	original := startWith(t, 1, node.Init, func(o *node.Options) { o.ClockOffset = offset })
	original.put("loader", 10)
	original.Stop(0)
	offset = 0
	original.Restart(0)
	original.AwaitReady(0)
	if b, _ := original.take(folderShelf(t.TempDir())); !b.Cut().Time().After(time.Now()) {
		t.Errorf("the cut is at %v, which is not ahead", b.Cut().Time())
	}
}

// released answers as release 0.1.0 does, which knows of no signed rows.
type released struct{ recantpb.BackupsClient }

func (released) BeginBackup(context.Context, *recantpb.BeginBackupRequest, ...grpc.CallOption) (*recantpb.BackupCut, error) {
	return nil, recantpb.Invalidf("BeginBackupRequest has no field 1")
}

func TestAClusterOfTheFirstReleaseGetsNoBackupThatItCannotRestore(t *testing.T) {
	dir := t.TempDir()
	_, err := backup.Take(t.Context(), released{}, folderShelf(dir), false, &backup.Progress{})
	if left := must(os.ReadDir(dir)); err == nil || !strings.Contains(err.Error(), "0.1.0") || len(left) > 0 {
		t.Errorf("%v, leaving %v", err, left)
	}
}

// doubling has the groups double before each backup's first read of rows, until there are 16.
type doubling struct {
	recantpb.BackupsClient
	site   *site
	groups int
}

func (s *doubling) BeginBackup(ctx context.Context, req *recantpb.BeginBackupRequest, _ ...grpc.CallOption) (*recantpb.BackupCut, error) {
	cut, err := s.BackupsClient.BeginBackup(ctx, req)
	if s.groups < 16 {
		s.groups *= 2
		s.site.splitInto(s.groups)
	}
	return cut, err
}

func TestABackupOutlastsARoundOfSplits(t *testing.T) {
	slow.Test(t)
	original := startWith(t, 1, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 2
		return node.Init(fs, o)
	})
	original.put("loader", 100)
	b, err := backup.Take(t.Context(), &doubling{original.Backups(), original, 2}, folderShelf(t.TempDir()), false, &backup.Progress{})
	if err != nil {
		t.Fatal(err)
	}
	restore(t, b, 1).wantCopyOf(original, b)
}
