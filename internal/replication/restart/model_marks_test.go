package restart

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// In the other runs the model decides which nodes know their disks to be old. In these, a real log and mark do.

// logOn opens a log beside a machine's mark, reports whether it counts as lost, and then has it hold some disks in turn.
func logOn(t *testing.T, files, marks vfs.FS, disks ...modelDisk) (lost bool) {
	log, groups, err := wal.Open(wal.Options{FS: files, Dir: "/log", MarkFS: marks, MarkPath: "/mark", FileBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	for _, disk := range disks {
		record := &wire.LogRecord{Clear: true, State: disk.Logged(disk.log.end().Index)}
		for i, e := range disk.log {
			record.Entries = append(record.Entries, &wire.LogEntry{Term: e.term, Index: uint64(i + 1)})
		}
		if err := log.Append([]*wire.LogRecord{record}); err != nil {
			t.Fatal(err)
		}
	}
	return groups[0] != nil && groups[0].State.Lost
}

// runSwaps gives a bare majority empty disks and any that they have had, between spells of work. No machine reboots.
func runSwaps(t *testing.T, size int, seed uint64) *model {
	m := newModel(setup{size: size}, seed)
	m.changes = false
	all := m.nodes[:size:size]
	writers := slices.Clip(all[:size/2+1])
	files, marks := map[*modelNode]vfs.FS{}, map[*modelNode]vfs.FS{}
	for _, n := range writers {
		files[n], marks[n], m.images[n.id] = vfs.NewMem(), vfs.NewMem(), []modelDisk{emptyModelDisk()}
	}
	m.serves(all...)
	for range 4 {
		for _, n := range writers {
			m.images[n.id] = append(m.images[n.id], n.disk())
		}
		m.serves(writers...)
		for _, n := range slices.Repeat(writers, 1+m.IntN(2)) {
			logOn(t, files[n], marks[n], n.disk())
			disk := m.images[n.id][m.IntN(len(m.images[n.id]))]
			files[n] = vfs.NewMem()
			logOn(t, files[n], vfs.NewMem(), slices.Repeat([]modelDisk{disk}, 1+m.IntN(8))...)
			disk.Lost = logOn(t, files[n], marks[n])
			m.note("swap", n.id, disk.log.end(), "lost", disk.Lost)
			if m.startInDoubt(n, disk); m.IntN(3) == 0 {
				m.serves(all...)
			}
		}
		m.serves(all...)
	}
	return m
}

func TestNoSwapOfDisksLosesAnEntryWhileTheMarksLast(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{3, 5} {
		for seed := range *modelSeeds / 10 { // each opens many logs
			if m := runSwaps(t, size, seed); m.violation != "" {
				t.Fatalf("of %d, seed %d: %s\n%s", size, seed, m.violation, strings.Join(m.trace(), "\n"))
			}
		}
	}
}
