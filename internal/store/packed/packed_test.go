package packed

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/store/delta"
)

func onHeap(int) []byte { return nil }

func pack(t testing.TB, base string, deltas ...delta.Delta) (Value, error) {
	block, err := minlz.Encode(nil, []byte(base), minlz.LevelFastest)
	if err != nil {
		t.Fatal(err)
	}
	return Pack(onHeap, block, deltas)
}

var (
	long                  = strings.Repeat("premium ", 100)
	replace, insert, drop = delta.Delta{0, 1 << 1, 'P'}, delta.Delta{7, 1<<1 | 1, 0, 's'}, delta.Delta{1, 1, 2}
)

func TestValuesComeBackWholeAndShareNoMemory(t *testing.T) {
	var u Unpacker
	var got [][]byte
	deltas, wants := []delta.Delta{replace, insert, drop}, []string{"premium", "Premium", "Premiums", "Pmiums"}
	for n := range wants {
		v, err := pack(t, long, deltas[:n]...)
		value, unpackErr := u.Unpack(v)
		if err != nil || unpackErr != nil || len(v) > len(long)/4 {
			t.Fatal(len(v), err, unpackErr)
		}
		clear(v)
		got = append(got, value)
	}
	for n, want := range wants {
		if string(got[n]) != want+long[7:] {
			t.Errorf("after %d deltas: %.20q", n, got[n])
		}
	}
}

func TestAValueThatHasShrunkIsNotPacked(t *testing.T) {
	var base []byte
	for b := range byte(120) {
		base = append(base, b)
	}
	if v, err := pack(t, string(base), delta.Delta{1, 1, 118}); v != nil || err != nil {
		t.Error(v, err)
	}
}

func TestDamageIsReported(t *testing.T) {
	if _, err := pack(t, "short", insert); !errors.Is(err, delta.ErrShortBase) {
		t.Error(err)
	}
	v, _ := pack(t, long, insert)
	for end := range v {
		if _, err := new(Unpacker).Unpack(v[:end]); !errors.Is(err, ErrMalformed) {
			t.Errorf("the first %d bytes gave %v", end, err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	v, _ := pack(f, long, replace, insert, drop)
	f.Add([]byte(v))
	f.Fuzz(func(t *testing.T, data []byte) {
		var u Unpacker
		first, err := u.Unpack(data)
		if again, _ := u.Unpack(data); err == nil && len(first) != Value(data).Len() || !bytes.Equal(first, again) {
			t.Errorf("%q, and then %q", first, again)
		}
	})
}
