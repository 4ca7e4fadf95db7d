package archive_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/recantpb"
)

var job = archive.Job{Step: func() error { return nil }, Pause: func() {}}

// fixture is an archive whose locations are "new" and "old", with one bundle in the first.
type fixture struct {
	*archive.Archive
	places map[string]*archivetest.Memory
	file   []byte
	bundle archive.Bundle
}

func start(t *testing.T, size int) *fixture {
	f := &fixture{file: make([]byte, size), places: map[string]*archivetest.Memory{"new": {Latency: 30 * time.Millisecond}, "old": {}}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.file)
	settings := cluster.Archive{Locations: []string{"new", "old"}}
	f.Archive = archive.New(archive.Options{
		Settings: func() cluster.Archive { return settings }, CacheBytes: 256 << 10,
		Open: func(location string) (shelf.Shelf, error) { return f.places[location], nil },
	})
	t.Cleanup(f.Close)
	marker, markErr := f.Mark(t.Context(), "new")
	settings.Marker = marker
	present, err := f.Present(t.Context(), job)
	if err := errors.Join(markErr, err); err != nil {
		t.Fatal(err)
	}
	entry := column.Entry{Segment: column.Segment{First: 1, Size: int64(size), IndexAt: 8}, Next: 2}
	b, object, err := archive.Pack(entry, bytes.Clone(f.file), job.Step)
	if err := errors.Join(err, present.Put(t.Context(), job, b, object)); err != nil {
		t.Fatal(err)
	}
	if f.bundle = b; !strings.HasSuffix(b.Name(), fmt.Sprintf("/%x", sha256.Sum256(object))) {
		t.Fatalf("%s is not named by its hash", b.Name())
	}
	return f
}

func (f *fixture) read(t *testing.T, offset, length int) error {
	buf := make([]byte, length)
	err := f.Remote(f.bundle).ReadAt(buf, int64(offset))
	if err == nil && !bytes.Equal(buf, f.file[offset:][:length]) {
		t.Fatalf("%d bytes at %d are wrong", length, offset)
	}
	if err != nil && (recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "archive at new") || errors.Is(err, codec.ErrDamaged)) {
		t.Fatalf("got %v, want unavailable and the archive's name", err)
	}
	return err
}

func TestAnyPartTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 3<<20 + 17
		f, rng := start(t, size), rand.New(rand.NewPCG(1, 1))
		for range 200 {
			offset, began := rng.IntN(size), time.Now()
			if err := f.read(t, offset, 1+rng.IntN(1+rng.IntN(size-offset))); err != nil || time.Since(began) > 30*time.Millisecond {
				t.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestNoAlteredByteIsReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200 << 10
		for _, at := range []int{0, 64<<10 - 1, 64 << 10, size - 1, size, size + 127} {
			for _, cut := range []bool{false, true} {
				f := start(t, size)
				object := bytes.Clone(f.places["new"].Bundles()[f.bundle.Name()])
				if object[at] ^= 1; cut {
					object = object[:at]
				}
				f.places["new"].Replace(f.bundle.Name(), object)
				_, err := f.Get(t.Context(), job, f.bundle)
				if partErr := f.read(t, 0, size); !errors.Is(err, archive.ErrBad) || !errors.Is(partErr, archive.ErrBad) {
					t.Errorf("with byte %d changed, or cut (%v): %v, and %v", at, cut, err, partErr)
				}
				time.Sleep(time.Second)
			}
		}
	})
}

func TestASilentArchiveIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := start(t, 1<<20), time.Now()
		f.places["new"].Set(archivetest.Silent)
		for i := range 100 {
			if err := f.read(t, i*10_000, 10); err == nil || errors.Is(err, archive.ErrBad) {
				t.Fatalf("got %v, want no answer and no verdict on the bundle", err)
			}
		}
		if waited := time.Since(began); waited > 6*time.Second {
			t.Errorf("100 reads took %v", waited)
		}
		f.places["new"].Set(archivetest.Sound)
		time.Sleep(time.Second)
		if err := f.read(t, 0, 10); err != nil {
			t.Error(err)
		}
	})
}

func TestABundleIsFoundWhereTheArchiveUsedToBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := start(t, 100<<10)
		name := f.bundle.Name()
		f.places["old"].Replace(name, f.places["new"].Bundles()[name])
		f.places["new"].Replace(name, nil)
		if _, err := f.Get(t.Context(), job, f.bundle); err != nil || f.read(t, 0, 100<<10) != nil {
			t.Error(err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(archive.Bundle{Entry: column.Entry{Segment: column.Segment{First: 1, Size: 100, IndexAt: 50}, Next: 2}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := archive.Decode(data); err == nil && !bytes.Equal(b.Append(nil), data) {
			t.Errorf("%x decodes as %+v", data, b)
		}
	})
}
