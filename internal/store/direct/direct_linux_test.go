package direct

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// ReadAll would hide a wrong layout of the kernel's structures, by reading through the cache instead.
func TestDirectReadsNeedNoFallback(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := durable.Write(vfs.Default, path, []byte("some bytes")); err != nil {
		t.Fatal(err)
	}
	file, q := Open(vfs.Default, path), takeQueue()
	if file == nil || q == nil {
		t.Skip("this system or folder has no direct reads")
	}
	defer file.Close()
	idleQueues <- q
	var got string
	if rest := readDirectly([]Range{{Direct: file, Offset: 5, End: 10}}, func(_ int, data []byte) { got = string(data) }); len(rest) > 0 || got != "bytes" {
		t.Errorf("read %q, and left %v", got, rest)
	}
}
