package durable

import (
	"io"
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
