package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A logged state's committed entry lags the log's end, and a start logs states alone.
func TestTheFirstStartAfterAnEarlierReleaseMarksTheLogsEnd(t *testing.T) {
	for name, c := range map[string]struct{ steppedBack, doubted, released bool }{
		"an upgrade":                 {},
		"a second upgrade":           {steppedBack: true},
		"a doubt that ends later":    {doubted: true},
		"entries that left this log": {released: true},
	} {
		t.Run(name, func(t *testing.T) {
			o := onBoot("first")
			start := func(disk vfs.FS) (*Log, *Group) { return open(t, disk, o.MarkFS) }
			state := func(last uint64) *wire.VoterState {
				return &wire.VoterState{Term: 1, LastIndex: last, CommittedTerm: 1, CommittedIndex: last - 1}
			}
			write := func(l *Log, index uint64) {
				must(0, l.Append([]*wire.LogRecord{{Group: 7, State: state(index), Entries: []*wire.LogEntry{{Term: 1, Index: index}}}}))
			}
			readMark := func() []byte { return must(readUpTo(o.MarkFS, o.MarkPath, 0, maxMarkBytes)) }

			right := vfs.NewCrashableMem()
			l, _ := start(right)
			write(l, 1)
			write(l, 2)
			older, found := right.CrashClone(vfs.CrashCloneCfg{}), readMark()
			write(l, 3)
			if c.released {
				must(0, l.startFile(l.current().number+1))
				must(0, right.Remove(l.path(1, logSuffix)))
			}
			must(0, l.Close())

			// The earlier release writes the mark's start, and leaves the rest as it found it.
			mark := readMark()[:repeatAt]
			if c.steppedBack {
				mark = append(mark, found[repeatAt:]...)
			}
			if c.doubted {
				mark[bootAt] = 1
			}
			must(must(o.MarkFS.Create(o.MarkPath, vfs.WriteCategoryUnspecified)).Write(mark))

			l, g := start(right)
			if g.State.Doubtful != c.doubted {
				t.Fatalf("doubtful is %v", g.State.Doubtful)
			}
			if c.doubted {
				must(0, l.Append([]*wire.LogRecord{{Group: 7, State: state(3)}}))
			}
			start(vfs.NewMem())
			if _, g := start(older); !g.State.Lost {
				t.Error("a copy that lacks the last entry is not lost")
			}
			if _, g := start(right); g.State.Lost {
				t.Error("the right disk is lost")
			}
		})
	}
}

func TestAFloorThatCameDownInDoubtIsNotMarked(t *testing.T) {
	disk, marks := vfs.NewMem(), vfs.NewMem()
	l, _ := open(t, disk, marks)
	add(t, l, 1, 1)
	for _, s := range []*wire.VoterState{{Term: 1, LastIndex: 1, Doubtful: true, FloorTerm: 1, FloorIndex: 9}, {Term: 1, LastIndex: 1}} {
		must(0, l.Append([]*wire.LogRecord{{Group: 7, State: s}}))
	}
	open(t, vfs.NewMem(), marks)
	if _, g := open(t, disk, marks); g.State.Lost {
		t.Error("the right disk is lost")
	}
}

// The logged state has the last entry's index, but only the term of an earlier one.
func TestTheMarkTakesTheTermOfAReleasedEntryFromTheStore(t *testing.T) {
	o := onBoot("first")
	o.Applied = func(cluster.GroupID) (term, index uint64) { return 5, 8 }
	l, _, err := Open(o)
	must(0, err)
	must(0, l.Append([]*wire.LogRecord{{State: &wire.VoterState{Term: 5, LastIndex: 8, CommittedTerm: 4, CommittedIndex: 6}}}))
	earlier := must(readUpTo(o.MarkFS, o.MarkPath, 0, repeatAt)) // all that an earlier release writes
	must(must(o.MarkFS.Create(o.MarkPath, vfs.WriteCategoryUnspecified)).Write(earlier))
	if lostGroups(o)[0] {
		t.Fatal("the first start is lost")
	}
	o.Applied = nil
	for _, index := range []uint64{7, 8} {
		if o.FS = (run{10, []uint64{index}}).on(onBoot("elsewhere")); lostGroups(o)[0] != (index < 8) {
			t.Errorf("for a log that ends at %d in the same term, lost is %v", index, index >= 8)
		}
	}
}
