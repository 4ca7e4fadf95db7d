package direct

import (
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A disk whose sectors are over 4 KiB takes O_DIRECT, and then refuses each write.
func TestAWriterGoesThroughTheCacheIfDirectWritesAreRefused(t *testing.T) {
	disk, w := vfs.NewMem(), new(Writer)
	w, err := Create(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && w.direct {
			return syscall.EINVAL
		}
		return nil
	})), "part", true)
	if err != nil {
		t.Fatal(err)
	}
	w.direct = true
	text := strings.Repeat("record ", MaxBytes/3)
	if err := w.Write([]byte(text)); err != nil {
		t.Fatal(err)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	file, err := disk.Open("part")
	if err != nil {
		t.Fatal(err)
	}
	if stored, err := io.ReadAll(file); err != nil || strings.TrimRight(string(stored), "\x00") != text {
		t.Errorf("the file has %d other bytes: %v", len(stored), err)
	}
}
