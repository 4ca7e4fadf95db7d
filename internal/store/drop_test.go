package store

import (
	"errors"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// notingFS calls beforeNote as a scrub is about to note its place.
type notingFS struct {
	vfs.FS
	beforeNote func()
}

func (f *notingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, scrubFile) {
		f.beforeNote()
	}
	return f.FS.Create(name, category)
}

// A file that appeared while Drop emptied the folder would fail it, and with it the node.
func TestAScrubLeavesNothingInADroppedGroupsFolder(t *testing.T) {
	disk := &notingFS{FS: newDisk(t)}
	g, _ := newDice(5).lead(t, disk, 12)
	dropped := make(chan error, 1)
	disk.beforeNote = sync.OnceFunc(func() {
		go func() { dropped <- g.store.Drop(g) }()
		select {
		case err := <-dropped: // it has not waited, and a real folder might be only half gone
			dropped <- errors.Join(err, disk.MkdirAll(g.dir, 0o700))
		case <-time.After(200 * time.Millisecond):
		}
	})
	_ = g.ScrubOn(noStep, func() time.Duration { return 0 }) // it may fail or not
	check(t, <-dropped)
	if names, err := disk.List(g.dir); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the folder still has %q (%v)", names, err)
	}
}
