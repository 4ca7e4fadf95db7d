package column

import (
	"errors"
	"hash/crc32"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

func TestASegmentOfALaterFormatIsRefusedAndNotRepaired(t *testing.T) {
	for _, c := range []struct {
		version         byte
		summed, refused bool
	}{{2, true, true}, {2, false, true}, {3, true, true}, {3, false, false}, {0, false, false}} {
		fs := vfs.NewMem()
		written := open(t, fs, State{})
		state := fill(t, written, 0, 10)
		last := len(state.Segments) - 1
		file, err := fs.OpenReadWrite(written.segments[last].path, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.WriteAt([]byte{c.version}, int64(len(fileHeader)-1))
		check(t, err)
		data, err := io.ReadAll(file)
		check(t, errors.Join(err, file.Close()))
		if c.summed {
			state.Segments[last].Sum = crc32.ChecksumIEEE(data)
		}
		if c.version == 2 { // also if no checkpoint has listed it yet
			if _, err := Open(written.opts, State{Segments: state.Segments[:last]}); err == nil {
				t.Fatalf("%+v: it was deleted as a stray", c)
			}
		}
		opened, err := Open(written.opts, state)
		if err == nil {
			if c.refused || !opened.Damaged() {
				t.Errorf("%+v: it opened, and damaged is %v", c, opened.Damaged())
			}
			check(t, opened.Close())
		} else if !c.refused || errors.Is(err, codec.ErrDamaged) || !strings.Contains(err.Error(), "format version") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
