package column

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

// rememberingFS stands in for the system's cache: plain reads give what a file held when it was remembered.
type rememberingFS struct {
	vfs.FS
	remembered map[string][]byte
}

func (fs rememberingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if data := fs.remembered[name]; err == nil && data != nil {
		return rememberedFile{file, data}, nil
	}
	return file, err
}

type rememberedFile struct {
	vfs.File
	data []byte
}

func (f rememberedFile) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func TestCheckReadsTheDiskAndNotTheCache(t *testing.T) {
	fs := rememberingFS{vfs.Default, map[string][]byte{}}
	c, err := Open(Options{Name: "test", Dir: t.TempDir(), BlockBytes: 128, SegmentBytes: 1024, Cache: NewCache(1024, 128), Files: NewFiles(fs, 2)}, State{})
	check(t, err)
	defer c.Close()
	state := fill(t, c, 0, 60)
	path := c.segments[0].path
	file := direct.Open(vfs.Default, path)
	if file == nil || !direct.ReadOnlyDirectly(direct.Range{Direct: file, End: 1}, make([]byte, 1)) {
		t.Skip("this file system has no direct reads")
	}
	check(t, file.Close())

	good, err := os.ReadFile(path)
	check(t, err)
	fs.remembered[path] = good
	bad := bytes.Clone(good)
	bad[len(bad)/2] ^= 1
	check(t, os.WriteFile(path, bad, 0o600))
	if err := c.Check(state, 0, func() error { return nil }); !errors.Is(err, codec.ErrDamaged) {
		t.Errorf("Check gave %v", err)
	}
}
