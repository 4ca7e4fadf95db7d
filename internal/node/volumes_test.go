package node_test

import (
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

var volumes = []string{"data/store", "data/log"}

func removeStamps(t *testing.T, dir string) {
	for _, part := range append(volumes, "data") {
		succeed(t, os.RemoveAll(filepath.Join(dir, part, "owner.stamp")))
	}
}

func TestAVolumeThatIsNotMountedIsRefused(t *testing.T) {
	for age, prepare := range map[string]func(*testing.T, string){"stamps": func(*testing.T, string) {}, "labels": removeStamps, "format 1": asFromFormat1} {
		t.Run(age, func(t *testing.T) {
			dir, _ := usedFolders(t)
			prepare(t, dir)
			for _, volume := range volumes {
				bare := t.TempDir()
				swap(t, filepath.Join(dir, volume), bare)
				wantRefused(t, dir, volume+" is empty")
				swap(t, filepath.Join(dir, volume), bare)
			}
			succeed(t, startAndStop(dir))
		})
	}
}

func TestOldVolumesAreRefusedUnlessTheLossIsAccepted(t *testing.T) {
	dir, _ := usedFolders(t)
	old := t.TempDir()
	succeed(t, os.CopyFS(old, os.DirFS(dir)), startAndStop(dir))
	exchange := func(volume string) { swap(t, filepath.Join(dir, volume), filepath.Join(old, volume)) }
	exchange("data/store")
	wantRefused(t, dir, "data/store is empty, or older")
	exchange("data/log")
	wantRefused(t, dir, "are older than those that this node last used")
	exchange("data/store")
	wantRefused(t, dir, "data/log is empty, or older")

	succeed(t, os.WriteFile(filepath.Join(dir, "data", "accept-loss"), nil, 0o600), startAndStop(dir), startAndStop(dir))
	exchange("data/log")
	wantRefused(t, dir, "data/log is empty, or older")

	succeed(t, os.RemoveAll(filepath.Join(dir, "data", "store")), os.RemoveAll(filepath.Join(dir, "data", "log")), startAndStop(dir))
	exchange("data/log")
	wantRefused(t, dir, "were not last used together")
}

// bench is a node of a cluster of three on a simulated disk.
type bench struct {
	*testing.T
	*simdisk.Disk
	// onlySyncs keeps strike from other operations.
	onlySyncs bool
}

func newBench(t *testing.T) bench {
	made, o := vfs.NewMem(), initOptions("/", "n1", "n2", "n3")
	o.Replicas = 3
	_, _, err := node.Init(made, o)
	succeed(t, err)
	return bench{T: t, Disk: simdisk.New(1, made, "/n1")}
}

func (b bench) start(trap func(simdisk.Op) error, log io.Writer) error {
	disk, _ := b.Mount()
	b.Trap(trap)
	return startAndStopOn(disk, "/", log)
}

const lossWarning = "a volume has been lost"

func (b bench) wantSound(when ...any) {
	b.Helper()
	log := new(sharedLog)
	if err := b.start(nil, log); err != nil || log.has(lossWarning) {
		b.Fatalf("%v: the start gave %v, and logged %s", when, err, &log.text)
	}
}

// strike starts the node, and has fault meet its nth operation on the folders and their small files. It reports whether there was one.
func (b bench) strike(n int64, fault func() error) bool {
	var seen atomic.Int64
	_ = b.start(func(op simdisk.Op) error { // it may well fail
		name := path.Base(op.Path)
		small := strings.HasPrefix(name, "owner") || name == "accept-loss" || name == "data" || name == "log" || strings.HasPrefix(name, "store")
		if small && (op.Kind == simdisk.Sync || !b.onlySyncs) && seen.Add(1) == n {
			return fault()
		}
		return nil
	}, io.Discard)
	return seen.Load() >= n
}

var pasts = map[string]func(bench){
	"seeded": func(bench) {},
	"used":   func(b bench) { b.wantSound() },
	"used with no stamps": func(b bench) {
		b.wantSound()
		for _, part := range append(volumes, "data") {
			b.Remove("/" + part + "/owner.stamp")
		}
	},
	"emptied": func(b bench) { b.wantSound(); b.Remove("/data/store"); b.Remove("/data/log") },
	"with damaged stamps": func(b bench) {
		b.wantSound()
		b.Flip("/data/store/owner.stamp")
		b.Flip("/data/log/owner.stamp")
	},
	"with damaged rows": func(b bench) {
		b.wantSound()
		for _, name := range b.Files("/data/store/rows") {
			if strings.Contains(name, "MANIFEST") {
				b.Remove(name)
			}
		}
	},
}

func TestNoCrashMakesASoundNodeRefuseItsVolumes(t *testing.T) {
	slow.Test(t)
	for past, prepare := range pasts {
		t.Run(past, func(t *testing.T) {
			t.Parallel()
			b := newBench(t)
			prepare(b)
			image := b.Snapshot()
			for how, crash := range map[string]func(){"kill": b.KillAtOnce, "power cut": func() { b.LosePower(0) }, "torn power cut": func() { b.LosePower(50) }} {
				for n := int64(1); ; n++ {
					if b.Restore(image); !b.strike(n, func() error { crash(); return nil }) {
						break
					}
					b.wantSound(how, n)
				}
			}
		})
	}
}

// A torn power cut keeps names at random, so this takes many.
func TestAStoreThatIsBeingSetAsideOutlastsAPowerCut(t *testing.T) {
	b := newBench(t)
	pasts["with damaged rows"](b)
	image := b.Snapshot()
	for try := range 30 {
		b.Restore(image)
		var replaced atomic.Bool
		_ = b.start(func(op simdisk.Op) error { // it may well fail
			if op.Kind == simdisk.Name && op.Path == "/data/store" && len(b.Files(op.Path)) == 0 {
				replaced.Store(true)
			} else if op.Path == "/data" && replaced.Load() {
				b.LosePower(50)
			}
			return nil
		}, io.Discard)
		if !replaced.Load() {
			t.Fatal("the store was not set aside")
		}
		b.wantSound(try)
	}
}

// A process that ends before a sync leaves a stamp that the next can read, and that a power cut then takes back.
func TestAStampThatWasNeverSyncedIsNotBuiltOn(t *testing.T) {
	slow.Test(t)
	b := newBench(t)
	b.onlySyncs = true
	pasts["used with no stamps"](b)
	image := b.Snapshot()
	for first := int64(1); ; first++ {
		for second := int64(1); ; second++ {
			if b.Restore(image); !b.strike(first, func() error { return syscall.EIO }) {
				return
			}
			if !b.strike(second, func() error { b.LosePower(0); return nil }) {
				break
			}
			b.wantSound(first, second)
		}
	}
}

func TestAnAcceptedLossOutlastsACrash(t *testing.T) {
	b := newBench(t)
	b.wantSound()
	b.Remove("/data/log")
	disk, _ := b.Mount()
	succeed(t, durable.Write(disk, "/data/accept-loss", nil))
	image := b.Snapshot()
	for n := int64(1); ; n++ {
		b.Restore(image)
		if !b.strike(n, func() error { b.LosePower(0); return nil }) {
			return
		}
		recorded, log := strings.Contains(strings.Join(b.Files("/data/log"), " "), ".log"), new(sharedLog)
		if err := b.start(nil, log); err != nil || !recorded && !log.has(lossWarning) {
			t.Fatalf("after a power cut at %d, the start gave %v, and logged %s", n, err, &log.text)
		}
	}
}

func TestStampsNeedNoRoom(t *testing.T) {
	for _, past := range []string{"used", "used with no stamps"} {
		for _, full := range []string{"/data", "/data/store", "/data/log"} {
			b := newBench(t)
			pasts[past](b)
			succeed(t, b.start(func(op simdisk.Op) error {
				if op.Path == full+"/owner.stamp.new" {
					return syscall.ENOSPC
				}
				return nil
			}, io.Discard))
			b.wantSound(past, full)
		}
	}
}
