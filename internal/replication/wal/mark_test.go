package wal

import (
	"cmp"
	"encoding/binary"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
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

// run is a start on a new disk, which then logs some frames. They bring each group to an index, or leave it in doubt if that is zero.
type run struct {
	frames int
	ends   []uint64
}

func (r run) on(o Options) vfs.FS {
	o.FS = vfs.NewMem()
	l, _, err := Open(o)
	must(0, err)
	var records []*wire.LogRecord
	for id, index := range r.ends {
		records = append(records, &wire.LogRecord{Group: uint32(id), State: &wire.VoterState{Term: 5, LastIndex: index, Doubtful: index == 0}})
		if index > 0 {
			records[id].Entries = []*wire.LogEntry{{Term: 5, Index: index}}
		}
	}
	for range r.frames {
		must(0, l.Append(records))
	}
	return o.FS
}

func lostGroups(o Options) (lost []bool) {
	_, groups, err := Open(o)
	for id := range len(must(groups, err)) {
		lost = append(lost, groups[cluster.GroupID(id)].State.Lost)
	}
	return lost
}

func TestAMarkTellsAnOlderCopyFromASuccessor(t *testing.T) {
	for index, want := range map[uint64]bool{4: true, 5: false, 6: false} {
		for _, frames := range []int{1, 20} {
			o := onBoot("first")
			run{10, []uint64{5}}.on(o)
			if o.FS = (run{frames, []uint64{index}}).on(onBoot("elsewhere")); lostGroups(o)[0] != want {
				t.Errorf("for a log of %d frames that ends at %d, lost is %v", frames, index, !want)
			}
		}
	}
}

func TestAMarkOutlastsAStartOnAnEmptyDisk(t *testing.T) {
	for name, c := range map[string]struct {
		between, last []uint64
		lost          []bool
	}{
		"an older copy":                          {[]uint64{0, 0}, []uint64{4, 4}, []bool{true, true}},
		"the right disk":                         {[]uint64{0, 0}, []uint64{5, 5}, []bool{false, false}},
		"the last disk, after a refill":          {[]uint64{6, 6}, []uint64{5, 5}, []bool{true, true}},
		"the last disk, after one group refills": {[]uint64{6, 0}, []uint64{5, 5}, []bool{true, false}},
		"a copy from before a split":             {[]uint64{0, 0}, []uint64{5}, []bool{true}},
		"a successor that has left a group":      {[]uint64{0, 0}, []uint64{6}, []bool{false}},
	} {
		o := onBoot("first")
		run{10, []uint64{5, 5}}.on(o)
		run{1, c.between}.on(o)
		o.FS = run{5, c.last}.on(onBoot("elsewhere"))
		if lost := lostGroups(o); !slices.Equal(lost, c.lost) {
			t.Errorf("%s: lost is %v", name, lost)
		}
	}
}

func TestAnEarlierReleasesMarkOutlastsAStartOnAnEmptyDisk(t *testing.T) {
	for frames, want := range map[int]bool{5: true, 10: false} {
		o := onBoot("first")
		run{10, []uint64{5}}.on(o)
		old := must(readUpTo(o.MarkFS, o.MarkPath, 0, 24))
		must(must(o.MarkFS.Create(o.MarkPath, vfs.WriteCategoryUnspecified)).Write(old))
		for range 2 {
			run{1, []uint64{0}}.on(o)
		}
		if o.FS = (run{frames, []uint64{5}}).on(onBoot("elsewhere")); lostGroups(o)[0] != want {
			t.Errorf("for a log of %d frames, lost is %v", frames, !want)
		}
	}
}

// The earlier release may have run after this one, and left slots that say too little.
func TestAnEarlierReleasesMarkOutlastsTheRefillOfSomeGroups(t *testing.T) {
	for _, slotted := range []bool{false, true} {
		for name, c := range map[string]struct {
			refilled []uint64
			frames   int
			lost     bool
		}{
			"an older copy":             {[]uint64{5, 0}, 5, true},
			"the right disk":            {[]uint64{5, 0}, 10, false},
			"a successor, once all are": {[]uint64{5, 5}, 5, false},
		} {
			o := onBoot("first")
			run{1, []uint64{1, 1}}.on(o)
			elsewhere := onBoot("first")
			run{10, []uint64{5, 5}}.on(elsewhere)
			if !slotted {
				must(0, o.MarkFS.Remove(o.MarkPath))
			}
			old := must(readUpTo(elsewhere.MarkFS, o.MarkPath, 0, 24))
			must(must(o.MarkFS.OpenReadWrite(o.MarkPath, vfs.WriteCategoryUnspecified)).WriteAt(old, 0))
			run{1, c.refilled}.on(o)
			if o.FS = (run{c.frames, []uint64{5, 5}}).on(onBoot("elsewhere")); lostGroups(o)[1] != c.lost {
				t.Errorf("%s, with slots %v: lost is %v", name, slotted, !c.lost)
			}
		}
	}
}

// The mark keeps the slot of a group that has split or moved, and a disk that was filled later has never heard of that.
func TestTheLastDiskNeedNotHaveAGroupThatTheNodeHasLeft(t *testing.T) {
	o := onBoot("first")
	run{10, []uint64{5, 5}}.on(o)
	right := run{3, []uint64{6}}.on(o)
	for range 2 { // the second time it has another lineage, and has yet to take part
		run{1, []uint64{0, 0}}.on(o)
		if o.FS = right; lostGroups(o)[0] {
			t.Fatal("it counts as lost")
		}
	}
}

func TestACopyOfTheLastDiskFromBeforeASplitIsLost(t *testing.T) {
	o := onBoot("first")
	o.FS = run{3, []uint64{5}}.on(o)
	l, _, err := Open(o)
	must(0, err)
	before := vfs.NewMem()
	must(vfs.Clone(o.FS, before, o.Dir, o.Dir))
	must(0, l.Append([]*wire.LogRecord{{Group: 1, State: &wire.VoterState{Term: 5, LastIndex: 6}, Entries: []*wire.LogEntry{{Term: 5, Index: 6}}}}))
	run{1, []uint64{0, 0}}.on(o)
	if o.FS = before; !lostGroups(o)[0] {
		t.Error("it passes for the last disk")
	}
}

func TestAMarkComparesTermsBeforeIndexes(t *testing.T) {
	for end, want := range map[reach]bool{{term: 4, index: 9}: true, {term: 6, index: 2}: false} {
		o, other := onBoot("first"), onBoot("elsewhere")
		run{10, []uint64{5}}.on(o)
		l, _, err := Open(other)
		must(0, err)
		must(0, l.Append([]*wire.LogRecord{{State: &wire.VoterState{Term: end.term, LastIndex: end.index}, Entries: []*wire.LogEntry{{Term: end.term, Index: end.index}}}}))
		if o.FS = other.FS; lostGroups(o)[0] != want {
			t.Errorf("for a log that ends at %v, lost is %v", end, !want)
		}
	}
}
