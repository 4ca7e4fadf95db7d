package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

const filledRows = 5000

// filled is a DB with one table, on a disk that fails what it is told to.
type filled struct {
	*DB
	t        *testing.T
	dir      string
	table    string
	reported atomic.Bool
	fails    atomic.Pointer[func(errorfs.Op) bool]
}

func rowKey(i int) string { return fmt.Sprintf("%04d", i) }

func (f *filled) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *filled) open() (err error) {
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fails := f.fails.Load(); fails != nil && (*fails)(op) {
			return syscall.EIO
		}
		return nil
	}))
	f.DB, err = Open(disk, f.dir, Options{CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), OnDamage: func(error) { f.reported.Store(true) }})
	return err
}

func (f *filled) fail(name string, kinds ...errorfs.OpKind) {
	f.fails.Store(new(func(op errorfs.Op) bool { return strings.Contains(op.Path, name) && slices.Contains(kinds, op.Kind) }))
}

func (f *filled) commit() {
	batch, err := f.NewBatch()
	f.must(err)
	for i := range filledRows {
		f.must(batch.Set(0, rowKey(i), fmt.Sprint(uint64(i+1)*0x9e3779b97f4a7c15)))
	}
	f.must(errors.Join(batch.Finish(), batch.Commit(), batch.Close()))
}

func fill(t *testing.T, dir string) *filled {
	f := &filled{t: t, dir: dir}
	f.must(f.open())
	t.Cleanup(func() {
		if f.DB != nil {
			f.must(f.Close())
		}
	})
	f.commit()
	_, err := f.Get(0, rowKey(0))
	f.must(err)
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	f.must(err)
	f.table = tables[0]
	return f
}

func (f *filled) flip(at func(size int) int, bit byte) {
	data, err := os.ReadFile(f.table)
	f.must(err)
	data[at(len(data))] ^= bit
	f.must(os.WriteFile(f.table, data, 0o600))
}

func (f *filled) wantDamagedRead() {
	f.t.Helper()
	if _, err := f.Get(0, rowKey(filledRows/2)); !errors.Is(err, codec.ErrDamaged) || !f.reported.Load() {
		f.t.Errorf("got %v, and the damage was reported: %v", err, f.reported.Load())
	}
}

func TestATableThatIsCutShortWhileOpenIsDamage(t *testing.T) {
	f := fill(t, t.TempDir())
	f.must(os.Truncate(f.table, 100))
	f.wantDamagedRead()
}

func TestABadSectorIsDamage(t *testing.T) {
	f := fill(t, t.TempDir())
	f.fail(".sst", errorfs.OpFileReadAt)
	f.wantDamagedRead()

	f.must(f.Close())
	f.fail("MANIFEST-", errorfs.OpFileRead)
	if err := f.open(); !errors.Is(err, codec.ErrDamaged) {
		t.Errorf("with a bad sector in the manifest, Open gave %v", err)
	}
}

func TestATableThatClaimsAnOlderFormatIsDamage(t *testing.T) {
	for _, bit := range []byte{1, 4} {
		f := fill(t, t.TempDir())
		f.must(f.Close())
		f.flip(func(size int) int { return size - 12 }, bit)
		if err := f.open(); err == nil {
			f.wantDamagedRead()
		} else if !errors.Is(err, codec.ErrDamaged) {
			t.Errorf("Open gave %v", err)
		}
	}
}

func TestCheckTablesSeesPastTheCache(t *testing.T) {
	f, step := fill(t, t.TempDir()), func() error { return nil }
	f.must(f.CheckTables(0, step))
	f.flip(func(int) int { return 100 }, 1) // in the first block, which is cached
	if err := f.CheckTables(0, step); !errors.Is(err, codec.ErrDamaged) || !f.reported.Load() {
		t.Errorf("got %v, and the damage was reported: %v", err, f.reported.Load())
	}
}

func TestAFailedSyncOfTheManifestEndsTheProcessWithOneLine(t *testing.T) {
	const dirVariable = "RECANT_TEST_MANIFEST_DIR"
	if dir := os.Getenv(dirVariable); dir != "" {
		f := fill(t, dir)
		f.fail("MANIFEST-", errorfs.OpFileSync, errorfs.OpFileSyncData)
		f.commit()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), dirVariable+"="+t.TempDir())
	out, _ := child.CombinedOutput()
	if said := string(out); child.ProcessState.ExitCode() != 1 || strings.Count(said, "\n") != 1 || !strings.Contains(said, syscall.EIO.Error()) {
		t.Errorf("it exited with %d, and said: %s", child.ProcessState.ExitCode(), said)
	}
}
