package live

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestAListOnABadSectorCountsAsLost(t *testing.T) {
	disk := vfs.NewMem()
	d, err := Open(disk, "/")
	check(t, err)
	check(t, d.SetFloor(5, noProof))
	d, err = Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	})), "/")
	if check(t, err); d.Floor() != 0 {
		t.Errorf("the floor is %d", d.Floor())
	}
}

func TestAReadMarksAPartWithABadSector(t *testing.T) {
	d, err := Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	})), "/")
	check(t, err)
	b, err := d.Build(0, false)
	check(t, err)
	check(t, b.Add(1, []byte("kit")))
	check(t, b.Finish(1, noProof))
	d.Read([]hlc.Timestamp{1}, false, func(hlc.Timestamp, []byte) { t.Error("it was read") })
	if !d.Parts()[0].Bad {
		t.Error("the part will not be built again")
	}
}

func TestACondemnedPartIsNotReadAfterASplitOrALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	d, err := Open(disk, "/")
	check(t, err)
	b, err := d.Build(0, false)
	check(t, err)
	check(t, b.Add(1, []byte("forged")))
	check(t, b.Finish(1, noProof))
	check(t, d.Condemn(1))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	check(t, disk.MkdirAll("/heir", 0o700))
	check(t, d.Share("/heir"))
	for path, files := range map[string]vfs.FS{"/": crashed, "/heir": disk} {
		d, err := Open(files, path)
		check(t, err)
		d.Read([]hlc.Timestamp{1}, false, func(hlc.Timestamp, []byte) { t.Errorf("it was read in %s", path) })
		if !d.Parts()[0].Bad {
			t.Errorf("it will not be built again in %s", path)
		}
	}
}
