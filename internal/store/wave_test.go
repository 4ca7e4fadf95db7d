package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestAWaveWaitsOnceForAllGroupsKitsAndOnceForTheirCopies(t *testing.T) {
	t.Parallel()
	testWaitsOfAWave(t, true, map[int]int{120: 1, 2000: 1, 20_000: 2})
}

// These revisions are so few that the first wait brings them all.
func TestGroupsWithNoKitsShareAWavesWaits(t *testing.T) {
	t.Parallel()
	testWaitsOfAWave(t, false, map[int]int{20_000: 2})
}

func testWaitsOfAWave(t *testing.T, withKits bool, waitsByValueBytes map[int]int) {
	const keys = 200
	var batch []string
	for k := 0; k < keys; k += 25 {
		batch = append(batch, fmt.Sprint("k", k))
	}
	for valueBytes, waits := range waitsByValueBytes {
		disk := &coldDisk{FS: vfs.NewMem(), asked: map[coldPage]bool{}, present: map[coldPage]bool{}}
		s := openStore(t, disk, roomy)
		var data []*scattered
		for i, g := range s.Groups() {
			data = append(data, newDice(uint64(i)).scatter(t, g, keys, valueBytes))
			data[i].run(t, 3*keys)
			if withKits {
				followAll(t, g)
			}
		}
		check(t, errors.Join(s.Checkpoint(), s.Close()))
		s = openStore(t, disk, roomy)
		same(t, "there are several groups", len(s.Groups()) > 1, true)
		for _, g := range s.Groups() {
			g.headsOf(batch, g.hashKeys(batch))
			must(g.Record("k1", hlc.Max))(t) // reads the files' indexes
			for copies := g.columns[copyColumn].Scan(0); copies.Next(); {
				must(g.columns[copyColumn].BlockOf(copies.Version()))(t)
			}
		}
		clear(disk.asked)
		clear(disk.present)
		disk.waits = 0

		var wave Wave
		for _, g := range s.Groups() {
			wave.ToRead(g.Batch(batch))
		}
		wave.Read()
		for i, g := range s.Groups() {
			for n, key := range batch {
				same(t, "the value", must(g.Record(key, hlc.Max))(t).Value, data[i].values[25*n])
			}
		}
		same(t, fmt.Sprint("the waits for values of ", valueBytes), disk.waits, waits)
	}
}

func TestACopyIsReadOnceForAValueWithNoKitAndTheKitOfItsEdit(t *testing.T) {
	t.Parallel()
	const keys = 100
	disk := watch(newDisk(t))
	g := openStore(t, disk, roomy).Group(testGroups[0])
	s := newDice(1).scatter(t, g, keys, 20_000)
	check(t, g.store.Checkpoint())
	must(g.claim(g.Applied().Stamp))(t) // leaves a gap
	g.store.values.forget()
	var names []string
	for k := range keys {
		names = append(names, fmt.Sprint("k", k))
	}
	g.Prefetch(names)
	s.run(t, keys)
	before := disk.reads.Load()
	for _, path := range filesOf(t, g, "copy-") {
		disk.forbidden.Store(path, true)
	}
	followAll(t, g)
	if reads := disk.reads.Load() - before; reads > 10 {
		t.Errorf("the kits of %d edits took %d reads", keys, reads)
	}
}
