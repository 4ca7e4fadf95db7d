package shelf_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/shelf"
)

func folderWith(t *testing.T, names ...string) (string, shelf.Mounted) {
	dir := t.TempDir()
	s, err := shelf.Open(dir, shelf.S3Config{})
	for _, name := range names {
		err = errors.Join(err, s.Put(t.Context(), name, []byte("0123")))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir, s.(shelf.Mounted)
}

func TestAnObjectIsReadBesideItsWitnessThroughALink(t *testing.T) {
	other, _ := folderWith(t, "a/object")
	dir, s := folderWith(t, "w/witness")
	if err := os.Symlink(filepath.Join(other, "a"), filepath.Join(dir, "a")); err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	if err := s.ReadBeside("w/witness", "a/object", 4, &got); err != nil || got.String() != "0123" {
		t.Errorf("got %q, %v", got.String(), err)
	}
}

func TestAWitnessAndAnObjectInTwoFoldersAreNeverTakenForOne(t *testing.T) {
	marked, _ := folderWith(t, "w/witness")
	bare, _ := folderWith(t, "a/object")
	link := filepath.Join(t.TempDir(), "link")
	s, err := shelf.Open(link, shelf.S3Config{})
	done := make(chan error, 1)
	go func() {
		for i := range 2000 {
			err = errors.Join(err, os.Symlink([]string{marked, bare}[i%2], link+".next"), os.Rename(link+".next", link))
		}
		done <- err
	}()
	for len(done) == 0 && !t.Failed() {
		if err := s.(shelf.Mounted).ReadBeside("w/witness", "a/object", 4, io.Discard); errors.Is(err, shelf.ErrElsewhere) == errors.Is(err, fs.ErrNotExist) {
			t.Errorf("got %v", err)
		}
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}
