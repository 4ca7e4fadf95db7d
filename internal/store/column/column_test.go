package column

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, state State) *Column {
	c, err := Open(Options{
		Name: "test", Dir: "/", BlockBytes: 128, SegmentBytes: 1024, RecentSegments: 4, Compress: true,
		Cache: NewCache(1024, 128), Files: NewFiles(fs, 2),
	}, state)
	check(t, err)
	t.Cleanup(func() { check(t, c.Close()) })
	return c
}

// recordOf makes up the record for a version. Only even versions have one.
func recordOf(version hlc.Timestamp) []byte {
	return bytes.Repeat([]byte{byte(version)}, int(version*version%157))
}

// fill appends the even versions in (after, upTo], and returns the synced state.
func fill(t testing.TB, c *Column, after, upTo hlc.Timestamp) State {
	for version := after + 2; version <= upTo; version += 2 {
		err := c.Append(Record{Version: version, Bytes: recordOf(version)})
		check(t, err)
	}
	state := c.State()
	check(t, c.Sync())
	return state
}

// verify returns the first error, and fails the test on any wrong answer.
func verify(t testing.TB, c *Column, last hlc.Timestamp) error {
	t.Helper()
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(int(last) + 3) {
		version := hlc.Timestamp(n)
		record, found, err := c.Get(nil, version)
		if err != nil {
			return err
		}
		if want := version%2 == 0 && version > 0 && version <= last; found != want || found && !bytes.Equal(record, recordOf(version)) {
			t.Fatalf("Get(%d) = %x, %v", version, record, found)
		}
	}
	for from := hlc.Timestamp(1); from < last+3; from += 37 {
		cur, want := c.Scan(from), from+from%2
		for ; cur.Next(); want += 2 {
			if cur.Version() != want || !bytes.Equal(cur.Record(), recordOf(want)) {
				t.Fatalf("a scan from %d gave %d, want %d", from, cur.Version(), want)
			}
		}
		if cur.Err() == nil && want <= last {
			t.Fatalf("a scan from %d stopped before %d", from, want)
		} else if cur.Err() != nil {
			return cur.Err()
		}
	}
	return nil
}

func TestOpenForgetsWhatFollowedItsState(t *testing.T) {
	fs := vfs.NewMem()
	var state State
	for last := hlc.Timestamp(0); last < 300; last += 14 {
		c := open(t, fs, state)
		check(t, verify(t, c, last))
		if err := c.Append(Record{Version: last}); err == nil {
			t.Fatalf("version %d was accepted twice", last)
		}
		state = fill(t, c, last, last+14)
		for version := last + 15; version < last+99; version++ {
			err := c.Append(Record{Version: version, Bytes: []byte("a record that a crash takes away")})
			check(t, err)
		}
		check(t, errors.Join(c.Writeback(), c.Close()))
	}
}

func TestEveryByteOfASegmentIsChecked(t *testing.T) {
	fs := vfs.NewMem()
	c := open(t, fs, State{})
	state := fill(t, c, 0, 60)
	for number := range state.Segments {
		file, err := fs.OpenReadWrite(c.segments[number].path, vfs.WriteCategoryUnspecified)
		check(t, err)
		good, err := io.ReadAll(file)
		check(t, err)
		for at := range good {
			bad := bytes.Clone(good)
			bad[at] ^= 1 << (at % 8)
			_, err := file.WriteAt(bad, 0)
			check(t, err)
			c := open(t, fs, state)
			if err := verify(t, c, 60); !errors.Is(err, codec.ErrDamaged) && at >= len(fileHeader) {
				t.Fatalf("segment %d, byte %d: reads gave %v", number, at, err)
			}
			if err := c.Check(state, number, func() error { return nil }); !errors.Is(err, codec.ErrDamaged) || !c.Damaged() {
				t.Fatalf("segment %d, byte %d: Check gave %v", number, at, err)
			}
		}
		_, err = file.WriteAt(good, 0)
		check(t, errors.Join(err, file.Close()))
	}
}

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	open atomic.Int32
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err == nil {
		fs.open.Add(1)
	}
	return countedFile{file, fs}, err
}

func (f countedFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func TestOpenFilesAreBounded(t *testing.T) {
	fs := &countingFS{FS: vfs.NewMem()}
	c := open(t, fs, State{})
	state := fill(t, c, 0, 600)
	segments := state.Listed + len(state.Segments)
	check(t, verify(t, c, 600))
	reading := fs.open.Load()
	check(t, c.Close())
	if segments < 10 || reading != 2 || fs.open.Load() != 0 {
		t.Errorf("of %d segments, %d were open, and %d after Close", segments, reading, fs.open.Load())
	}
}

// FuzzSegment reads any bytes as a block and a footer, in frames with good checksums.
func FuzzSegment(f *testing.F) {
	f.Add([]byte{2, 1, 'a', 2, 0}, appendIndex(nil, []blockRef{{2, int64(len(fileHeader))}}), packedPlain, true)
	f.Add([]byte{0, 0, 2, 1, 'a'}, []byte{}, packedMinLZ, false)
	f.Fuzz(func(t *testing.T, block, footer []byte, packing byte, sealed bool) {
		data := appendFrame([]byte(fileHeader), 2, packing, block)
		desc := Segment{First: 2}
		if sealed {
			desc.IndexAt, data = int64(len(data)), appendFrame(data, 2, packedPlain, footer)
		}
		desc.Size = int64(len(data))
		fs := vfs.NewMem()
		file, err := fs.Create("/test-000000-0.seg", vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(data)
		check(t, errors.Join(err, file.Close()))

		c := open(t, fs, State{Segments: []Segment{desc}, Tail: []byte{100, 0}})
		_, _, getErr := c.Get(nil, 4)
		cur := c.Scan(0)
		for steps := 0; cur.Next(); steps++ {
			if steps > 1<<23 {
				t.Fatal("the scan does not end")
			}
		}
		for _, err := range []error{getErr, cur.Err()} {
			if err != nil && !errors.Is(err, codec.ErrDamaged) {
				t.Fatalf("got %v, want an answer or ErrDamaged", err)
			}
		}
	})
}
