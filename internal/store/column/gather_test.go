package column

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// openOnDisk returns a column that bypasses the system's cache, with fewer open files than it will have segments.
func openOnDisk(t *testing.T) *Column {
	bypass := new(atomic.Bool)
	bypass.Store(true)
	c, err := Open(Options{
		Name: "test", Dir: t.TempDir(), BlockBytes: 1024, SegmentBytes: 700 << 10,
		Cache: NewCache(64<<10, 1024), Files: NewFiles(vfs.Default, 2), Bypass: bypass,
	}, State{})
	check(t, err)
	t.Cleanup(func() { check(t, c.Close()) })
	return c
}

// gatherSome returns how many of the records that it asked for were found, and how many exist.
func gatherSome(t *testing.T, c *Column, r *rand.Rand, last hlc.Timestamp) (found, exist int) {
	asked := map[hlc.Timestamp]bool{}
	var versions []hlc.Timestamp
	from := r.Uint64N(uint64(last))
	for range 100 {
		version := hlc.Timestamp(1 + (from+r.Uint64N(1<<r.IntN(17)))%uint64(last))
		if version%2 == 0 && !asked[version] {
			exist++
		}
		asked[version], versions = true, append(versions, version)
	}
	c.Gather(versions, func(version hlc.Timestamp, record []byte) {
		if found++; !asked[version] || !bytes.Equal(record, recordOf(version)) {
			t.Errorf("Gather gave %x for %d", record, version)
		}
	})
	return found, exist
}

func scanAll(t *testing.T, c *Column, last hlc.Timestamp) error {
	cur, want := c.Scan(0), hlc.Timestamp(2)
	for ; cur.Next(); want += 2 {
		if cur.Version() != want || !bytes.Equal(cur.Record(), recordOf(want)) {
			t.Errorf("a scan gave %d, want %d", cur.Version(), want)
			return nil
		}
	}
	if cur.Err() == nil && want <= last {
		t.Errorf("a scan stopped before %d", want)
	}
	return cur.Err()
}

func TestReadsPastTheSystemsCacheBesideAppends(t *testing.T) {
	const last = 60_000
	c := openOnDisk(t)
	fill(t, c, 0, last)
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		readers.Go(func() {
			r := rand.New(rand.NewPCG(seed, 0))
			for range 50 {
				gatherSome(t, c, r, 2*last)
			}
			if err := scanAll(t, c, last); err != nil {
				t.Error(err)
			}
		})
	}
	for after := hlc.Timestamp(last); after < 2*last; after += last / 10 {
		fill(t, c, after, after+last/10)
	}
	readers.Wait()

	c.opts.Files.limit = 100 // so that no file is closed under it
	for seed := range uint64(20) {
		if found, exist := gatherSome(t, c, rand.New(rand.NewPCG(seed, 1)), last); found != exist {
			t.Errorf("Gather found %d of %d", found, exist)
		}
	}
}

func TestReadsPastTheSystemsCacheNoticeDamage(t *testing.T) {
	const last = 30_000
	c := openOnDisk(t)
	state := fill(t, c, 0, last)
	file, err := os.OpenFile(c.segments[0].path, os.O_WRONLY, 0)
	check(t, err)
	for at := int64(400 << 10); at < 600<<10; at += 3000 {
		_, err = file.WriteAt([]byte("bad"), at)
		check(t, err)
	}
	check(t, file.Close())
	for seed := range uint64(50) {
		gatherSome(t, c, rand.New(rand.NewPCG(seed, 0)), last)
	}
	for _, err := range []error{scanAll(t, c, last), c.Check(state, 0, func() error { return nil })} {
		if !errors.Is(err, codec.ErrDamaged) {
			t.Errorf("got %v, want ErrDamaged", err)
		}
	}
}
