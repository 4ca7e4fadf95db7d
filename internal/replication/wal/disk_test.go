package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Only the system's own files are written directly, and only once they are reused. Readers go through its cache.
func TestReusedFilesOnTheDiskAreReadAndReplayedWhole(t *testing.T) {
	o := Options{FS: vfs.Default, Dir: t.TempDir(), MarkFS: vfs.NewMem(), MarkPath: "/mark", FileBytes: 8 * pageBytes}
	l, _, err := Open(o)
	must(0, err)
	const entries, kept = 100, 10
	r, want := rand.New(rand.NewPCG(1, 0)), map[uint64][]byte{}
	for index := uint64(1); index <= entries; index++ {
		want[index] = bytes.Repeat([]byte{byte(index)}, 1+r.IntN(2*pageBytes))
		must(0, l.Append([]*wire.LogRecord{{Group: 7, Entries: []*wire.LogEntry{{Index: index, Term: 1, Data: want[index]}}, State: &wire.VoterState{Term: 1, LastIndex: index}}}))
		must(0, l.Release(func(cluster.GroupID) uint64 { return index - min(index, kept) }, Keep{}))
		reader := l.ReadFrom(7, index)
		got := must(reader.Next())
		must(0, reader.Close())
		if index%25 == 0 {
			must(0, l.Close())
			var groups map[cluster.GroupID]*Group
			l, groups, err = Open(o)
			if got = must(groups, err)[7].Entries; groups[7].State.Doubtful || len(got) < kept {
				t.Fatalf("after entry %d it has the state %v, and %d entries", index, groups[7].State, len(got))
			}
		}
		for i, e := range got {
			if e.Index != index-uint64(len(got)-1-i) || !bytes.Equal(e.Data, want[e.Index]) {
				t.Fatalf("after entry %d, entry %d is misplaced or altered", index, e.Index)
			}
		}
	}
	must(0, l.Close())
}

// A frame with a bad checksum has that outcome, and the node then catches up from its peers.
func TestALogWithABadSectorOpensAsOneThatHasLostSomething(t *testing.T) {
	o := onBoot("first")
	l, _, err := Open(o)
	must(0, err)
	for index := range uint64(50) {
		add(t, l, index+1, 1)
	}
	bad := l.path(l.current().number, logSuffix)
	must(0, l.Close())
	o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == bad && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		return nil
	}))
	_, groups, err := Open(o)
	if err == nil && !groups[7].State.Lost || err != nil && !errors.Is(err, syscall.EIO) {
		t.Fatalf("it holds %v, and the error is %v", groups, err)
	}
	knownbug.Shows(t, "unreadable-log-stops-node", err)
}
