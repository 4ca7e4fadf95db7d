package column

import (
	"errors"
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

func TestAnHeirInheritsABadSectorAsDamage(t *testing.T) {
	const last, heir = 20, "/heir"
	for _, seal := range []bool{false, true} {
		disk, bad := vfs.NewMem(), ""
		c := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == bad && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				return syscall.EIO
			}
			return nil
		})), State{})
		legacy, err := c.Legacy(fill(t, c, 0, last), seal)
		check(t, errors.Join(err, disk.MkdirAll(heir, 0o700)))
		bad = c.pathOf(0, 0)
		check(t, legacy.Share([]string{heir}))
		check(t, disk.Rename(path.Join(heir, path.Base(bad)), bad))
		if err := verify(t, open(t, disk, legacy.State), last); !errors.Is(err, codec.ErrDamaged) {
			t.Errorf("reading the heir's segment gave %v", err)
		}
	}
}

// The system reads a page before it changes part of it, so a bad sector fails appends too, until the file is replaced.
func TestACatalogGrowsPastABadSector(t *testing.T) {
	bad := ""
	c := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			bad = ""
		} else if op.Path == bad && (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.EIO
		}
		return nil
	})), State{})
	c.opts.RecentSegments = 2
	before := fill(t, c, 0, 1000).Listed
	bad = c.catalogPath(0)
	after := fill(t, c, 1000, 2000).Listed
	if before == 0 || after == before {
		t.Fatalf("the catalog went from %d entries to %d", before, after)
	}
	check(t, c.catalog().each(before, after, func(Entry) {}))
	if !c.Damaged() {
		t.Error("the entries that were lost will not be mended")
	}
}
