package cursor

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func FuzzCursor(f *testing.F) {
	f.Add(uint64(7), uint64(3), "policy/1", "scan policy/")
	f.Fuzz(func(t *testing.T, asOf, version uint64, key, query string) {
		want := Cursor{hlc.Timestamp(asOf), hlc.Timestamp(version), key, ""}
		among := Cursor{want.AsOf, want.Version, "shared", key}
		if got, err := Decode(Encode(among, nil), nil); err != nil || got != among {
			t.Fatalf("got %v, %v; want %v", got, err, among)
		}
		text := Encode(want, []byte(query))
		if got, err := Decode(text, []byte(query)); err != nil || got != want {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
		if _, err := Decode(text, []byte(query+"x")); err == nil {
			t.Fatal("it works with another query")
		}
		if got, err := Decode(key, []byte(query)); err == nil && len(key) < headerBytes {
			t.Fatalf("%q is too short to be a cursor, and gives %v", key, got)
		}
	})
}
