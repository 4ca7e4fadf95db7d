package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/tools/backup"
)

func wantSoundNewest(t *testing.T, s shelf.Shelf) {
	t.Helper()
	if err := must(backup.Open(t.Context(), s, 0, "")).Check(t.Context(), &backup.Progress{}); err != nil {
		t.Errorf("the newest backup: %v", err)
	}
}

func TestHistoryIsSentAgainIfAListOfItsPiecesIsLost(t *testing.T) {
	backup.SetRunsInAList(t, 2)
	for _, harm := range []func(path string){func(path string) { must(0, os.Remove(path)) }, func(path string) { flipABit(t, path) }} {
		original, dir := start(t, 1), t.TempDir()
		var b *backup.Backup
		for range 5 {
			original.put("job", 100)
			b, _ = original.take(folderShelf(dir))
		}
		var stored struct {
			Groups []struct{ Older []struct{ SHA256 string } }
		}
		must(0, json.Unmarshal(must(os.ReadFile(manifestPath(dir, b))), &stored))
		harm(filepath.Join(dir, "pieces", stored.Groups[0].Older[1].SHA256+".zst"))
		if next, _ := original.take(folderShelf(dir)); next.Series != b.Series {
			t.Error("the next backup began a new series")
		}
		wantSoundNewest(t, folderShelf(dir))
	}
}

func TestOfTwoClustersFirstBackupsAtOnceOnlyOneIsKept(t *testing.T) {
	one, other, to := start(t, 1), start(t, 1), folderShelf(t.TempDir())
	meanwhile := sync.OnceFunc(func() { other.take(to) })
	_, err := backup.Take(t.Context(), troubled{one.Backups(), meanwhile, func() {}}, to, false, &backup.Progress{})
	if client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("the second to end: %v", err)
	}
	other.take(to)
}

// slowToList calls a function before it lists the pieces.
type slowToList struct {
	shelf.Shelf
	meanwhile func()
}

func (s slowToList) List(ctx context.Context, section string) (map[string]int64, error) {
	if section == "pieces" {
		s.meanwhile()
	}
	return s.Shelf.List(ctx, section)
}

func TestABackupThatIsSlowToListDoesNotUndoAFullOne(t *testing.T) {
	original, dir := start(t, 1), t.TempDir()
	to := folderShelf(dir)
	original.put("loader", 500)
	first, _ := original.take(to)
	flipABit(t, filepath.Join(dir, "pieces", first.Groups[0].History[0].Piece.SHA256.String()+".zst"))
	original.take(slowToList{to, sync.OnceFunc(func() { must(backup.Take(t.Context(), original.Backups(), to, true, &backup.Progress{})) })})
	wantSoundNewest(t, to)
}

// unmounting becomes another shelf just before the first write to a section.
type unmounting struct {
	shelf.Shelf
	under   shelf.Shelf
	section string
	gone    atomic.Bool
}

func (u *unmounting) now() shelf.Shelf {
	if u.gone.Load() {
		return u.under
	}
	return u.Shelf
}

func (u *unmounting) Put(ctx context.Context, name string, content []byte) error {
	if strings.HasPrefix(name, u.section+"/") {
		u.gone.Store(true)
	}
	return u.now().Put(ctx, name, content)
}

func (u *unmounting) List(ctx context.Context, section string) (map[string]int64, error) {
	return u.now().List(ctx, section)
}

func TestABackupFailsIfItsFolderGoesFromUnderIt(t *testing.T) {
	original, dir := start(t, 1), t.TempDir()
	to := folderShelf(dir)
	original.put("loader", 100)
	first, _ := original.take(to)
	for _, section := range []string{"pieces", filepath.Base(filepath.Dir(manifestPath(dir, first)))} {
		original.put("job", 100)
		place := &unmounting{Shelf: to, under: folderShelf(t.TempDir()), section: section}
		if _, err := backup.Take(t.Context(), original.Backups(), place, false, &backup.Progress{}); err == nil || !place.gone.Load() {
			t.Errorf("gone before the %s: %v, and the backup gave %v", section, place.gone.Load(), err)
		}
	}
	original.take(to)
	wantSoundNewest(t, to)
}

// blinking is a folder that is unmounted from just before the write to a section until just before the pieces are next listed.
type blinking struct {
	shelf.Shelf
	name, mounted, under, section string
}

func (b blinking) leadTo(dir string) {
	must(0, errors.Join(os.RemoveAll(b.name), os.Symlink(dir, b.name)))
}

func (b blinking) Put(ctx context.Context, name string, content []byte) error {
	if strings.HasPrefix(name, b.section+"/") {
		b.leadTo(b.under)
	}
	return b.Shelf.Put(ctx, name, content)
}

func (b blinking) List(ctx context.Context, section string) (map[string]int64, error) {
	if section == "pieces" {
		b.leadTo(b.mounted)
	}
	return b.Shelf.List(ctx, section)
}

func (b blinking) ListBeside(witness, section string) ([]string, error) {
	b.leadTo(b.mounted)
	return b.Shelf.(shelf.Mounted).ListBeside(witness, section)
}

func (b blinking) ReadBeside(witness, name string, length int64, w io.Writer) error {
	return b.Shelf.(shelf.Mounted).ReadBeside(witness, name, length, w)
}

func TestABackupFailsIfItsFolderIsGoneForJustTheLastWrites(t *testing.T) {
	original := start(t, 1)
	original.put("loader", 100)
	for _, section := range []string{"backups", "series", "none"} {
		name := filepath.Join(t.TempDir(), "place")
		place := blinking{folderShelf(name), name, t.TempDir(), t.TempDir(), section}
		place.leadTo(place.mounted)
		if _, err := backup.Take(t.Context(), original.Backups(), place, false, &backup.Progress{}); (err == nil) != (section == "none") {
			t.Errorf("gone for the write to %s, the backup gives %v", section, err)
		}
	}
}
