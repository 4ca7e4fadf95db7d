package direct

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reused returns a file that has held something else.
func reused(t *testing.T, fs vfs.FS, path string, size int) vfs.File {
	t.Helper()
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	if _, err := file.Write(bytes.Repeat([]byte{'x'}, size)); errors.Join(err, file.Sync()) != nil {
		t.Fatal(err)
	}
	return file
}

func requireStart(t *testing.T, fs vfs.FS, path string, want []byte) {
	t.Helper()
	file, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if got, err := io.ReadAll(io.LimitReader(file, int64(len(want)))); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the file does not begin with the %d bytes that were written: %v", len(want), err)
	}
}

// nextPiece sometimes ends with a sector.
func nextPiece(r *rand.Rand, offset int) []byte {
	piece := make([]byte, []int{1 + r.IntN(100), 1 + r.IntN(5*sectorBytes), sectorBytes - offset%sectorBytes}[r.IntN(3)])
	for i := range piece {
		piece[i] = byte(r.Uint32())
	}
	return piece
}

// Each read brings the next write's sectors into the cache.
func TestReadersSeeSyncedWritesWithinTheOldFileAndPastIt(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "log"), rand.New(rand.NewPCG(1, 0))
	const size = 20*sectorBytes + 28
	s := NewSynced(reused(t, vfs.Default, path, size))
	direct := s.room > 0
	for want := []byte(nil); len(want) < 2*size; requireStart(t, vfs.Default, path, want) {
		piece := nextPiece(r, len(want))
		if err := s.WriteAt(piece, int64(len(want))); err != nil {
			t.Fatal(err)
		}
		want = append(want, piece...)
	}
	t.Logf("direct at first: %v", direct)
}

// tearing writes sectors to a file in memory. If it is to fail, only some of their 512-byte parts get there.
func tearing(t *testing.T, r *rand.Rand, failure *error) func(vfs.File, []byte, int64) error {
	return func(file vfs.File, sectors []byte, offset int64) error {
		if offset%sectorBytes != 0 || len(sectors)%sectorBytes != 0 {
			t.Fatalf("a direct write of %d bytes at %d", len(sectors), offset)
		}
		for part := range slices.Chunk(sectors, 512) {
			if *failure == nil || r.IntN(2) == 0 {
				if _, err := file.WriteAt(slices.Clone(part), offset); err != nil {
					return err
				}
			}
			offset += 512
		}
		return *failure
	}
}

func TestATornOrRefusedDirectWriteSpoilsNoEarlierOne(t *testing.T) {
	for seed := range uint64(200) {
		const size = 200 * sectorBytes
		fs, r := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		var failure error
		var want []byte
		s := &Synced{file: reused(t, fs, "log", size), room: size, writeSectors: tearing(t, r, &failure)}
		write := func() error {
			piece := nextPiece(r, len(want))
			err := s.WriteAt(piece, int64(len(want)))
			if err == nil {
				want = append(want, piece...)
			}
			return err
		}
		for range r.IntN(20) {
			if err := write(); err != nil {
				t.Fatal(err)
			}
		}
		if failure = errNotDirect; seed%2 == 0 {
			failure = errors.New("the disk has failed")
			if err := write(); !errors.Is(err, failure) {
				t.Fatalf("a failed write gave %v", err)
			}
		} else if err := errors.Join(write(), write()); err != nil {
			t.Fatalf("writes through the cache gave %v", err)
		}
		requireStart(t, fs, "log", want)
	}
}

func TestAHugeSyncedWriteLeavesOnlyItsLastSectorInMemory(t *testing.T) {
	fs := vfs.NewMem()
	s := &Synced{file: reused(t, fs, "log", 2*keptBytes), room: 2 * keptBytes, writeSectors: tearing(t, nil, new(error))}
	var want []byte
	for _, piece := range [][]byte{[]byte("before"), bytes.Repeat([]byte("huge"), keptBytes/3), []byte("after")} {
		if err := s.WriteAt(piece, int64(len(want))); err != nil || len(s.buf) > keptBytes {
			t.Fatalf("it keeps %d bytes: %v", len(s.buf), err)
		}
		want = append(want, piece...)
	}
	requireStart(t, fs, "log", want)
}
