package wal

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

func upTo(index uint64) func(cluster.GroupID) uint64 {
	return func(cluster.GroupID) uint64 { return index }
}

// readTo returns the first and last index that a reader gives, which must be consecutive, before it reaches last or fails.
func readTo(t *testing.T, r *Reader, last uint64) (from, to uint64, err error) {
	for to < last && err == nil {
		var entries []*wire.LogEntry
		entries, err = r.Next()
		for _, e := range entries {
			if from == 0 {
				from = e.Index
			} else if e.Index != to+1 {
				t.Fatalf("entry %d follows %d", e.Index, to)
			}
			if to = e.Index; len(e.Data) > 0 && e.Data[0] != byte(r.group) {
				t.Fatalf("entry %d is of group %d, not %d", e.Index, e.Data[0], r.group)
			}
		}
	}
	return from, to, err
}

// sharedLog has groups 0 and 7 write entries 1 to count in the same frames. Some are longer than one read.
func sharedLog(count uint64, keep Keep) *Log {
	l, _, err := Open(Options{FS: vfs.NewMem(), Dir: "/log", MarkFS: vfs.NewMem(), MarkPath: "/mark", FileBytes: 2 << 20})
	must(0, err)
	rng := rand.New(rand.NewPCG(1, 0))
	for index := uint64(1); index <= count; index++ {
		var records []*wire.LogRecord
		for _, group := range []uint32{0, 7} {
			e := &wire.LogEntry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(group)}, rng.IntN(2<<rng.IntN(21)))}
			records = append(records, &wire.LogRecord{Group: group, Entries: []*wire.LogEntry{e}, State: &wire.VoterState{LastIndex: index}})
		}
		must(0, l.Append(records))
		must(0, l.Release(upTo(index), keep))
	}
	return l
}

func TestReleasedEntriesAreReadWhileTheyAreWanted(t *testing.T) {
	const count, wanted = 200, 50
	l := sharedLog(count, Keep{After: upTo(wanted), MaxBytes: math.MaxInt64})
	for _, group := range []cluster.GroupID{0, 7} {
		if from, to, err := readTo(t, l.ReadFrom(group, 1), count); from == 1 || from > wanted+1 || to != count || err != nil {
			t.Errorf("group %d has entries %d to %d, and %v", group, from, to, err)
		}
	}
	if _, _, err := readTo(t, l.ReadFrom(7, count), count+1); !errors.Is(err, ErrGone) {
		t.Errorf("reading past the end gave %v", err)
	}
	_, groups, err := Open(l.Options)
	if replayed := len(must(groups, err)[7].Entries); replayed > count/4 {
		t.Errorf("a restart replays %d entries", replayed)
	}
}

func TestReadersThatKeepTogetherReadTheLogOnce(t *testing.T) {
	const count = 200
	l := sharedLog(count, Keep{After: upTo(0), MaxBytes: math.MaxInt64})
	reads := 0
	l.FS = errorfs.Wrap(l.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	}))
	readsFor := func(groups ...cluster.GroupID) int {
		var readers []*Reader
		for _, group := range groups {
			readers = append(readers, l.ReadFrom(group, 1))
			defer readers[len(readers)-1].Close()
		}
		reads = 0
		for left := count * len(readers); left > 0; {
			for _, r := range readers {
				for _, e := range must(r.Next()) {
					if left--; len(e.Data) > 0 && e.Data[0] != byte(r.group) {
						t.Fatalf("group %d was given another's entry", r.group)
					}
				}
			}
		}
		return reads
	}
	if one, both := readsFor(0), readsFor(0, 7); both != one || one == 0 || l.stretches.recent != nil {
		t.Errorf("one reader made %d reads and two made %d, and %d stretches are still held", one, both, len(l.stretches.recent))
	}
}

func TestKeptFilesAreBoundedAndThenSweptAway(t *testing.T) {
	const count = 200
	l := sharedLog(count, Keep{After: upTo(0), MaxBytes: math.MaxInt64})
	overtaken := l.ReadFrom(7, 1)
	must(overtaken.Next())
	must(0, l.Release(upTo(count), Keep{After: upTo(0), MaxBytes: 2 * l.FileBytes}))
	if _, _, err := readTo(t, overtaken, count); !errors.Is(err, ErrGone) {
		t.Errorf("a reader whose file has gone gave %v", err)
	}
	for range count {
		must(0, l.Sweep())
	}
	if files := len(must(l.FS.List(l.Dir))); files != spareFiles+2+1 {
		t.Errorf("%d files are left", files)
	}
}

func TestAReaderOutlivesAFileOfWhichItHasAllItWants(t *testing.T) {
	const count = 100
	l := sharedLog(count, Keep{After: upTo(0), MaxBytes: math.MaxInt64})
	r, read := l.ReadFrom(0, 1), uint64(0)
	for read < count {
		_, to, err := readTo(t, r, read+1)
		if err != nil {
			t.Fatalf("after entry %d: %v", read, err)
		}
		read = to
		must(0, l.Release(upTo(count), Keep{After: upTo(read), MaxBytes: math.MaxInt64}))
	}
}

func FuzzReadingOneGroupOfAFrame(f *testing.F) {
	f.Add(must((&wire.LogFrame{Sequence: 3, Records: []*wire.LogRecord{{}, {Group: 7, Entries: []*wire.LogEntry{{Index: 1}}}}}).MarshalVT()))
	f.Fuzz(func(t *testing.T, frame []byte) {
		s := &stretch{records: map[cluster.GroupID][][]byte{}}
		if _ = s.add(frame); len(s.records[7]) > len(frame) {
			t.Fatalf("%d bytes gave %d records", len(frame), len(s.records[7]))
		}
	})
}
