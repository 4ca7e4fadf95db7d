package store

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

// coldDisk counts the times that a reader of segments would wait for the disk. A wait brings in the
// page that was wanted, and all that were asked for before it.
type coldDisk struct {
	vfs.FS
	mu             sync.Mutex // groups are opened side by side
	asked, present map[coldPage]bool
	waits          int
}

const pageBytes = 4 << 10

type coldPage struct {
	file   string
	number int64
}

type coldFile struct {
	vfs.File
	name string
	disk *coldDisk
}

func (d *coldDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".seg") {
		return file, err
	}
	return coldFile{file, name, d}, nil
}

func (f coldFile) Prefetch(offset, length int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.ask(offset, length)
	return nil
}

func (f coldFile) ask(offset, length int64) {
	for number := offset / pageBytes; number <= (offset+length-1)/pageBytes; number++ {
		if page := (coldPage{f.name, number}); !f.disk.present[page] {
			f.disk.asked[page] = true
		}
	}
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for number := offset / pageBytes; number <= (offset+int64(len(p))-1)/pageBytes; number++ {
		if !f.disk.present[coldPage{f.name, number}] {
			f.ask(offset, int64(len(p)))
			maps.Copy(f.disk.present, f.disk.asked)
			f.disk.waits++
		}
	}
	return f.File.ReadAt(p, offset)
}

func TestABatchOfColdKeysWaitsOnceForEachStep(t *testing.T) {
	t.Parallel()
	const keys, edits = 1000, 3
	d, disk := newDice(1), &coldDisk{FS: vfs.NewMem(), asked: map[coldPage]bool{}, present: map[coldPage]bool{}}
	opts := Options{CacheBytes: 64 << 20}
	g := openStore(t, disk, opts).Group(testGroups[0])
	w, values := g.NewWriter(), map[string][]byte{}
	w.Begin(1)
	for n := range keys * (1 + edits) {
		key := fmt.Sprint(n % keys)
		content := Content{Value: fmt.Appendf(nil, `{"a":"%x"}`, d.text(2000))}
		if old := values[key]; old != nil {
			content.Delta = jsondoc.Patch(nil, old, fmt.Appendf(nil, `{"b":"%x"}`, d.text(100)))
			content.Value = must(delta.Apply(nil, old, content.Delta))(t)
		}
		check(t, w.Append(&change.Change{Key: key, Op: change.Put, Actor: "job"}, content))
		values[key] = content.Value
	}
	flush(t, w)
	check(t, errors.Join(g.store.Checkpoint(), g.store.Close()))
	g = openStore(t, disk, opts).Group(g.id)
	waitsOf := func(read func()) int {
		clear(disk.asked)
		clear(disk.present)
		disk.waits = 0
		read()
		return disk.waits
	}

	var batch []string
	for n := 0; n < keys; n += 25 {
		batch = append(batch, fmt.Sprint(n))
	}
	same(t, "the waits for two revisions and a copy", waitsOf(func() {
		g.Prefetch(batch)
		for _, key := range batch {
			same(t, "the value", must(g.Record(key, hlc.Max))(t).Value, values[key])
		}
	}), 3)
	same(t, "what is left uncached", len(g.Uncached(batch)), 0)

	// An edit prefetches, and then reads under its group's write lock.
	waitsOf(func() { g.Prefetch([]string{"512"}) })
	disk.waits = 0
	same(t, "a lone key's value", must(g.NewWriter().Record("512", hlc.Max))(t).Value, values["512"])
	same(t, "its waits after a prefetch", disk.waits, 0)

	check(t, g.store.Close())
	g = openStore(t, disk, opts).Group(g.id)
	waits := waitsOf(func() {
		g.PrefetchVersions(batch, Range{UpTo: hlc.Max}, 16)
		for _, key := range batch {
			same(t, "the versions", len(must(collect(g.KeyVersions(key, Range{UpTo: hlc.Max})))(t)), 1+edits)
		}
	})
	same(t, fmt.Sprint("histories are followed together; their waits: ", waits), waits <= 1+edits, true)

	scanned := 0
	waits = waitsOf(func() {
		for copies := g.columns[copyColumn].Scan(0); copies.Next(); {
			scanned++
		}
	})
	same(t, "the copies", scanned, keys)
	same(t, fmt.Sprint("a scan of some hundred blocks reads ahead; its waits: ", waits), waits < 50, true)
}

func TestApplyDoesNotWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, resume := newDice(2), make(chan struct{})
		_, log := d.lead(t, newDisk(t), 60)
		var stalling atomic.Bool
		s := openStore(t, errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".seg") && stalling.Load() {
				<-resume
			}
			return nil
		})), tiny)
		g := s.Group(testGroups[0])
		synctest.Wait()
		stalling.Store(true)
		log.catchUp(t, g)
		same(t, "the files", len(must(s.fs.List(g.dir))(t)), 0)
		d.checkAll(t, g, log.last().after)
		close(resume)
		synctest.Wait()
		same(t, "files are written before any checkpoint", len(must(s.fs.List(g.dir))(t)) > 0, true)
		d.checkAll(t, g, log.last().after)
	})
}
