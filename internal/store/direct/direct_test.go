package direct

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// More readers than there are queues ask for ranges of any size and alignment, some past the file's end.
func TestReadAllGivesEachRangeOnce(t *testing.T) {
	content := make([]byte, 3<<20+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // it cannot fail
	for name, fs := range map[string]vfs.FS{"disk": vfs.Default, "memory": vfs.NewMem()} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			if err := fs.MkdirAll(filepath.Dir(path), 0o700); err != nil {
				t.Fatal(err)
			}
			if err := durable.Write(fs, path, bytes.Clone(content)); err != nil { // a vfs.File may change what it is given
				t.Fatal(err)
			}
			file, err := fs.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			bypass := Open(fs, path)
			if bypass != nil {
				defer bypass.Close()
			}
			t.Logf("direct reads on %s: %v", runtime.GOOS, bypass != nil)
			var readers sync.WaitGroup
			for seed := range uint64(64) {
				readers.Go(func() { readAtRandom(t, rand.New(rand.NewPCG(seed, 0)), file, bypass, content) })
			}
			readers.Wait()
		})
	}
}

func readAtRandom(t *testing.T, r *rand.Rand, file, bypass vfs.File, content []byte) {
	size := int64(len(content))
	ranges := []Range{{file, bypass, size - 5, size}, {file, bypass, size - 5, size + 1}, {file, bypass, 1, 1 + MaxBytes}}
	for range r.IntN(200) {
		offset := r.Int64N(size + 5000)
		ranges = append(ranges, Range{file, []vfs.File{nil, bypass, bypass, bypass}[r.IntN(4)], offset, offset + 1 + r.Int64N(1<<r.IntN(20))})
	}
	visits := make([]int, len(ranges))
	ReadAll(ranges, func(i int, data []byte) {
		if visits[i]++; ranges[i].End > size || !bytes.Equal(data, content[ranges[i].Offset:ranges[i].End]) {
			t.Errorf("wrong bytes from %d to %d", ranges[i].Offset, ranges[i].End)
		}
	})
	for i, n := range visits {
		if n != 1 && ranges[i].End <= size {
			t.Errorf("the bytes from %d to %d came %d times", ranges[i].Offset, ranges[i].End, n)
		}
	}
}
