package shelf_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/shelf"
)

// fromDisk returns how many bytes read had the system fetch.
func fromDisk(t *testing.T, read func() error) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	if err := errors.Join(unix.Getrusage(unix.RUSAGE_THREAD, &before), read(), unix.Getrusage(unix.RUSAGE_THREAD, &after)); err != nil {
		t.Fatal(err)
	}
	return 512 * int(after.Inblock-before.Inblock)
}

func TestAWholeObjectIsReadFromTheDisk(t *testing.T) {
	const name, size = "pieces/a", 1 << 20
	dir, buf := t.TempDir(), make([]byte, size)
	s, err := shelf.Open(dir, shelf.S3Config{})
	if err == nil {
		err = s.Put(t.Context(), name, buf)
	}
	if err != nil {
		t.Fatal(err)
	}
	uncached := fromDisk(t, func() error {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		durable.Forget(file.Fd(), 0, 0)
		_, err = file.ReadAt(buf, 0)
		return errors.Join(err, file.Close())
	})
	if uncached < size/2 {
		t.Skip("the temporary folder has no disk whose reads are counted")
	}
	for how, read := range map[string]func() error{
		"Get":      func() error { _, err := s.Get(t.Context(), name, size); return err },
		"ReadPart": func() error { return s.ReadPart(t.Context(), name, 0, size, io.Discard) },
	} {
		// The system may keep a few pages that it has only just read.
		if got := fromDisk(t, read); got < size/4 {
			t.Errorf("%s took %d of %d bytes from the disk", how, got, size)
		}
	}
}
