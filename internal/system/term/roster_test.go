package term

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store"
)

func TestARosterIsWholeOnceItHasBeenPruned(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "store", []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const r Roster = "test"
	w := s.Group(0).NewWriter()
	w.Begin(1)
	expect := func(stepErr error, wantWhole bool, want ...string) {
		t.Helper()
		if got, whole, err := r.Read(w); stepErr != nil || err != nil || whole != wantWhole || !slices.Equal(got, want) {
			t.Fatalf("got %q, %v, %v, %v; want %q, %v", got, whole, stepErr, err, want, wantWhole)
		}
	}
	is := func(done string) func(string) (bool, error) {
		return func(name string) (bool, error) { return name == done, nil }
	}
	expect(nil, false)
	expect(r.Add(w, "new"), false, "new")
	expect(r.Prune(w, []string{"old", "done"}, is("done")), true, "new", "old")
	expect(r.Add(w, "a"), true, "a", "new", "old")
	expect(r.Add(w, "a"), true, "a", "new", "old")
	expect(r.Prune(w, []string{"done"}, is("new")), true, "a", "old")
}

func FuzzRoster(f *testing.F) {
	f.Add(encodeRoster([]string{"a", "b"}, true))
	f.Fuzz(func(t *testing.T, value []byte) {
		names, whole, err := decodeRoster(value)
		if err != nil {
			return
		}
		if again, stillWhole, err := decodeRoster(encodeRoster(names, whole)); err != nil || stillWhole != whole || !slices.Equal(again, names) {
			t.Errorf("%q came back as %q, %v", names, again, err)
		}
	})
}
