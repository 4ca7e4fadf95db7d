package archive_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

const linkedSize = 16 << 20

// overLink returns a bundle that is 30 ms away over a link of some bytes a second, and a cache of the default size.
func overLink(t *testing.T, rate int64) (*fixture, *archivetest.Memory) {
	f, vault := &fixture{file: make([]byte, linkedSize)}, &archivetest.Memory{Latency: 30 * time.Millisecond}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.file)
	b, object := pack(t, string(f.file))
	vault.Replace(b.Name(), object)
	vault.Throttle(rate)
	f.bundle, f.Archive = b, archive.New(archive.Options{Settings: func() cluster.Archive { return cluster.Archive{Locations: []string{"new"}} }, Open: vault.Open})
	t.Cleanup(f.Close)
	return f, vault
}

func TestAReadThatMovesIsNeverGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := overLink(t, 32<<10)
		if err := f.read(t, 0, 2<<20); err != nil {
			t.Error(err)
		}
		if _, err := f.Get(t.Context(), job, f.bundle); err != nil {
			t.Error(err)
		}
	})
}

func TestReadAheadLeavesANarrowLinkToTheWantedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, vault := overLink(t, 512<<10)
		for offset := int64(0); offset < linkedSize; offset += 128 << 10 {
			f.Remote(f.bundle).Prefetch(offset, offset+100)
		}
		began := time.Now()
		if err := f.read(t, linkedSize-128<<10, 100); err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("the last that was asked for ahead took %v: %v", time.Since(began), err)
		}
		if time.Sleep(time.Minute); vault.Sent() > linkedSize/4 {
			t.Errorf("%d bytes were read for a reader who had gone", vault.Sent())
		}
	})
}

func TestReadAheadFillsAWideLinkInTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := overLink(t, 0)
		f.Remote(f.bundle).Prefetch(0, linkedSize)
		if time.Sleep(61 * time.Millisecond); !f.Remote(f.bundle).Has(0, linkedSize) {
			t.Error("some of it has not come")
		}
	})
}
