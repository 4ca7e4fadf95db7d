package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// openGroup returns an empty group, and a way to add a change to it.
func openGroup(t *testing.T) (*store.Group, func(key string, op change.Op, rollback string) hlc.Timestamp) {
	require := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := store.Open(vfs.NewMem(), "store", []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20, Unpaced: true})
	require(err)
	t.Cleanup(func() { require(s.Close()) })
	g := s.Group(0)
	return g, func(key string, op change.Op, rollback string) hlc.Timestamp {
		w, c := g.NewWriter(), &change.Change{Key: key, Op: op, Actor: "clerk", Rollback: rollback}
		w.Begin(1)
		require(w.Append(c, store.Content{Value: []byte("1")}))
		fragment, _ := w.Commit()
		require(g.Apply(g.Applied().Index+1, 1, fragment))
		return c.Version
	}
}

func TestAResolveThatWasCurrentAtTheFloorIsFound(t *testing.T) {
	g, write := openGroup(t)
	write("quiet", change.Put, "")
	write("edited", change.Put, "")
	saved := write("open", change.Put, "")
	resolve := write("quiet", change.Resolve, "rb-1")
	write("edited", change.Resolve, "rb-1")
	if err := g.RaiseFloor(write("open", change.Resolve, "rb-2"), func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	write("edited", change.Put, "")

	for key, want := range map[string]bool{"quiet": true, "edited": true, "open": false} {
		if got := changedSince(g, key, change.Resolve, "rb-1", saved); got != want {
			t.Errorf("%s counts as resolved: %t", key, got)
		}
	}
	if changedSince(g, "quiet", change.Resolve, "rb-1", resolve) {
		t.Error("a resolve that the index has already counts again")
	}
}
