package archiver_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
)

// blame notes how a log explains missing bundles.
type blame struct{ loss, mount atomic.Bool }

func (b *blame) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("has lost history")) {
		b.loss.Store(true)
	}
	if bytes.Contains(line, []byte("may only be unmounted")) {
		b.mount.Store(true)
	}
	return len(line), nil
}

func TestAnUnmountedArchiveIsNotCalledLost(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var log blame
	s, vault := start(t, 1, node.Init, func(o *node.Options) {
		o.Store.BlockBytes, o.Store.SegmentBytes = 1<<10, 8<<10
		o.Log = slog.New(slog.NewTextHandler(&log, nil))
	}), filepath.Join(t.TempDir(), "vault")
	disk := t.TempDir()
	must(0, os.Symlink(disk, vault))
	mount := func(dir string) { // in one step, as a real one is
		must(0, os.Symlink(dir, vault+".next"))
		must(0, os.Rename(vault+".next", vault))
	}
	advises := func(words string) bool { return strings.Contains(strings.Join(s.status().Advice, ""), words) }
	s.fill()
	s.archiveTo(vault, "data-000000-*")

	mount(t.TempDir())
	s.await("the log", func() bool { return log.loss.Load() || log.mount.Load() })
	if log.loss.Load() {
		t.Fatal("the log says that history is lost")
	}
	s.await("advice of both", func() bool { return advises("is missing or altered") && advises("is not the one that was set") })

	mount(disk)
	s.await("the advice to end", func() bool { return !advises("is missing or altered") })
	must(0, os.Rename(filepath.Join(disk, "bundles"), filepath.Join(disk, "gone")))
	s.await("a real loss to be logged", log.loss.Load)
}
