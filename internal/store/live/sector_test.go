package live

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
