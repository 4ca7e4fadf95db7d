package durable

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFileSurvivesALossOfPower(t *testing.T) {
	for name, write := range map[string]func(vfs.FS, string, []byte) error{"Write": Write, "Replace": Replace} {
		fs := vfs.NewCrashableMem()
		for _, want := range []string{"the first content", "the second"} {
			if err := write(fs, "/file", []byte(want)); err != nil {
				t.Fatal(err)
			}
			file, err := fs.CrashClone(vfs.CrashCloneCfg{}).Open("/file")
			if err != nil {
				t.Fatalf("after %s: %v", name, err)
			}
			if got, err := io.ReadAll(file); string(got) != want || err != nil {
				t.Errorf("after %s, the file holds %q (%v), want %q", name, got, err, want)
			}
		}
	}
}

func TestNewFoldersSurviveALossOfPower(t *testing.T) {
	fs := vfs.NewCrashableMem()
	if err := MakeDir(fs, "/a/b/c/"); err != nil {
		t.Fatal(err)
	}
	if _, err := fs.CrashClone(vfs.CrashCloneCfg{}).Stat("/a/b/c"); err != nil {
		t.Error(err)
	}
}

func TestASecretDoesNotInheritAnOldFilesMode(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "token")
	if err := os.WriteFile(path, []byte("old"), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := ReplacePrivate(path, []byte("secret")); err != nil {
		t.Fatal(err)
	}
	info, _ := os.Stat(path)
	text, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(dir); info.Mode() != 0o600 || string(text) != "secret" || len(entries) != 1 {
		t.Errorf("mode %v, content %q, folder %v", info.Mode(), text, entries)
	}
}
