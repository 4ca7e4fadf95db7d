package store

import (
	"fmt"
	"hash/fnv"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DiskBytes returns about how much of a disk a copy of the replica would take. It may read the disk.
func (g *Group) DiskBytes() int64 {
	total, _ := g.store.db.SpaceBytes(g.space()) // rows that cannot be read are reported by their readers
	for _, col := range g.columns {
		total += col.StoredBytes()
	}
	return total + g.live.files.Bytes() + int64(g.index.StoredBytes())
}

// MostlyInherited reports whether most of the history on the disk is from before the first split that the group comes
// of, as all is in a group that comes of none. Of splits in format 2, it goes by the last. It may read the disk.
func (g *Group) MostlyInherited() bool {
	s, err := g.share()
	if err != nil || s.shards == 0 {
		return err == nil
	}
	if len(s.ancestors) > 0 {
		s.upTo = s.ancestors[0].End.Stamp
	}
	var inherited, all int64
	for _, col := range g.columns {
		inherited, all = inherited+col.SealedBytesUpTo(s.upTo), all+col.StoredBytes()
	}
	return 2*inherited > all
}

// VolumeID is the same for all the stores on one filesystem of one running machine. It is zero if that cannot be told.
func (s *Store) VolumeID() uint64 {
	info, err := s.fs.Stat(s.dir)
	if err != nil || info.DeviceID() == (vfs.DeviceID{}) {
		return 0
	}
	machine, _ := os.Hostname()
	if boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil { // containers share it, unlike the name
		machine = string(boot)
	}
	id := fnv.New64a()
	_, _ = fmt.Fprint(id, machine, info.DeviceID()) // a hash takes every write
	return id.Sum64()
}
