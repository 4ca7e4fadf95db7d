package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// restart writes an entry, lets change have its way, and reports whether the next start is doubtful.
func restart(t *testing.T, o Options, change func(*Log, *Options)) (doubtful bool, _ *Log) {
	l, _, err := Open(o)
	must(0, err)
	add(t, l, 1, 1)
	change(l, &o)
	l, groups, err := Open(o)
	must(0, err)
	if g := cmp.Or(groups[7], Unknown()); len(g.Entries) != 1 {
		t.Fatalf("the log holds %v", g.Entries)
	}
	return groups[7].State.Doubtful, l
}

func onBoot(boot string) Options {
	return Options{FS: vfs.NewMem(), Dir: "/log", MarkFS: vfs.NewMem(), MarkPath: "/mark", Boot: boot, FileBytes: 500}
}

func TestAMarkThatOutlastsARebootIsVoid(t *testing.T) {
	for next, want := range map[string]bool{"first": false, "second": true, "": true} {
		if doubtful, _ := restart(t, onBoot("first"), func(_ *Log, o *Options) { o.Boot = next }); doubtful != want {
			t.Errorf("on the boot %q doubtful is %v", next, doubtful)
		}
	}
}

func TestAMarkOfTheFirstFormatIsUnderstood(t *testing.T) {
	doubtful, _ := restart(t, onBoot("first"), func(l *Log, o *Options) {
		old := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.position.lineage), l.position.sequence)
		must(must(o.MarkFS.Create(o.MarkPath, vfs.WriteCategoryUnspecified)).Write(old))
	})
	if doubtful {
		t.Error("it was taken for a reboot")
	}
}

func TestWithNoPlaceForTheMarkEachStartIsAReboot(t *testing.T) {
	o := onBoot("first")
	o.MarkPath = "/missing/mark"
	if doubtful, l := restart(t, o, func(*Log, *Options) {}); !doubtful || l.MarkError() == nil {
		t.Errorf("doubtful is %v, and the mark's error %v", doubtful, l.MarkError())
	}
}

// The first process may only be hung. If the mark spoke for a copy of its folder, both would run as one incarnation.
func TestAMarkSpeaksForOneProcessAtATime(t *testing.T) {
	o := Options{FS: vfs.NewMem(), Dir: "/log", MarkFS: vfs.Default, MarkPath: filepath.Join(t.TempDir(), "mark"), FileBytes: 500}
	first, _, err := Open(o)
	must(0, err)
	add(t, first, 1, 1)
	o.FS = vfs.NewMem()
	must(vfs.Clone(first.FS, o.FS, o.Dir, o.Dir))
	if _, _, err := Open(o); err == nil {
		t.Fatal("a copy of the log was opened beside it")
	}
	must(0, first.Close())
	second, groups, err := Open(o)
	must(0, err)
	if must(0, second.Close()); groups[7].State.Doubtful {
		t.Error("once the first has ended, the mark is not believed")
	}
}

func writeFrames(o Options, term uint64, frames int) Options {
	l, _, err := Open(o)
	must(0, err)
	for range frames {
		must(0, l.Append([]*wire.LogRecord{{Group: 7, State: &wire.VoterState{Term: term}}}))
	}
	return o
}

func TestAMarkTellsAnOlderCopyFromASuccessor(t *testing.T) {
	for term, want := range map[uint64]bool{4: true, 5: true, 6: false} {
		o := writeFrames(onBoot("first"), 5, 10)
		o.FS = writeFrames(onBoot("elsewhere"), term, 1).FS
		if _, groups, err := Open(o); err != nil || !groups[7].State.Doubtful || groups[7].State.Lost != want {
			t.Errorf("a shorter log in term %d is %v, %v", term, groups[7], err)
		}
	}
}

func TestAMarkOutlastsAStartOnAnEmptyDisk(t *testing.T) {
	o, older := onBoot("first"), onBoot("elsewhere")
	writeFrames(older, 5, 5)
	writeFrames(o, 5, 10)
	o.FS = vfs.NewMem()
	writeFrames(o, 0, 1)
	o.FS = older.FS
	_, groups, err := Open(o)
	var passed error
	if !must(groups, err)[7].State.Lost {
		passed = errors.New("an older disk passes for one that has only rebooted")
	}
	knownbug.Shows(t, "empty-start-erases-boot-mark", passed)
}
