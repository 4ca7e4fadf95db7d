package archive_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store/archive"
)

const blockBytes = 4000

func (f *fixture) mustRead(t *testing.T, offset, length int) {
	t.Helper()
	if err := f.read(t, offset, length); err != nil {
		t.Error(err)
	}
}

func TestScatteredReadsFetchLittleMoreThanTheirBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, readers, reads = 4<<20 + 17, 32, 200
		f := start(t, size)
		before := f.places["new"].Sent()
		var all sync.WaitGroup
		for i := range readers {
			all.Go(func() {
				rng := rand.New(rand.NewPCG(1, uint64(i)))
				for range reads {
					offset := min(rng.IntN(size), size-blockBytes)
					if i%2 == 0 {
						f.Remote(f.bundle).Prefetch(int64(offset), int64(offset+blockBytes))
					}
					f.mustRead(t, offset, blockBytes)
				}
			})
		}
		all.Wait()
		if sent, wanted := f.places["new"].Sent()-before, int64(readers*reads*blockBytes); sent > 4*wanted {
			t.Errorf("%d bytes were fetched for %d", sent, wanted)
		}
	})
}

func TestAPartOfAChunkIsChecked(t *testing.T) {
	const size, page = 2<<20 + 17, 4 << 10
	for name, c := range map[string]struct {
		offset, length int
		alter          func(object []byte)
	}{
		"a bit":                    {70_000, blockBytes, func(object []byte) { object[70_000] ^= 1 }},
		"a bit of its second page": {70_000, blockBytes, func(object []byte) { object[70_000+blockBytes-1] ^= 1 }},
		"a bit of the next chunk":  {65_000, blockBytes, func(object []byte) { object[66_000] ^= 1 }},
		"the last bit":             {size - 10, 10, func(object []byte) { object[size-1] ^= 1 }},
		"another sound page":       {0, 10, func(object []byte) { copy(object, object[page:2*page]) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := start(t, size)
				f.mustRead(t, 0, size)
				f.mustRead(t, size/4, size/2) // which is all that the cache then holds
				vault := f.places["new"]
				sound := vault.Bundles()[f.bundle.Name()]
				altered, before := bytes.Clone(sound), vault.Sent()
				c.alter(altered)
				vault.Replace(f.bundle.Name(), altered)
				if err := f.read(t, c.offset, c.length); !errors.Is(err, archive.ErrBad) || vault.Sent()-before > 2*page {
					t.Errorf("got %v from %d bytes", err, vault.Sent()-before)
				}
				f.places["old"].Replace(f.bundle.Name(), sound)
				f.mustRead(t, c.offset, c.length)
			})
		})
	}
}

func TestASecondScanDoesNotWaitForEachBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 32
		f := start(t, chunks<<16)
		for range 2 {
			before := f.Reads.Load()
			for offset := 0; offset+blockBytes < len(f.file); offset += blockBytes {
				f.mustRead(t, offset, blockBytes)
			}
			if requests := f.Reads.Load() - before; requests > 2*chunks {
				t.Errorf("%d chunks took %d requests", chunks, requests)
			}
		}
	})
}

// The cache of 4 KiB allows the tags of 16 chunks.
func TestTagsAreBoundedByTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, tagged = 64, 16
		f := start(t, chunks<<16)
		vault := f.places["new"]
		f.Archive = archive.New(archive.Options{
			Settings: func() cluster.Archive { return cluster.Archive{Locations: []string{"new"}} }, Open: vault.Open, CacheBytes: 4 << 10,
		})
		defer f.Close()
		f.mustRead(t, 0, len(f.file))
		before := vault.Sent()
		for chunk := range chunks {
			f.mustRead(t, chunk<<16, 1)
		}
		if whole := (vault.Sent() - before) >> 16; whole < chunks-tagged {
			t.Errorf("only %d chunks had to be checked whole again", whole)
		}
	})
}
