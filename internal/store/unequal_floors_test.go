package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

// undoBelowFollowersFloor has a leader with no floor restore a record whose deletion a follower has let go of.
func undoBelowFollowersFloor(a *archived, then func(follower *member)) {
	t, value := a.t, fmt.Appendf(nil, `"%0900d"`, 7)
	a.grow(20)
	put := change.Change{Key: "purged", Op: change.Put}
	a.commit(func(w *Writer) error { return w.Append(&put, Content{Value: value}) })
	a.commit(func(w *Writer) error { return w.Append(&change.Change{Key: put.Key, Op: change.Delete}, Content{}) })
	follower, floor := a.evicted()
	revert := change.Change{Key: put.Key, Op: change.Revert, Restores: put.Version}
	a.commit(func(w *Writer) error {
		w.Raise(floor.Add(time.Hour))
		return w.Append(&revert, Content{})
	})
	a.catchUp(follower)
	then(follower)
	check(t, follower.store.Checkpoint())
	a.shelf.Set(archivetest.Down)
	restarted := a.open(follower.fs.CrashClone(vfs.CrashCloneCfg{}))
	a.catchUp(restarted)
	same(t, "the value", string(must(restarted.Value(revert.Version))(t)), string(value))
}

func TestALeaderStoresWholeARevertThatAFollowersFloorMayHavePassed(t *testing.T) {
	a := newArchived(t, 1)
	opts := catalogued()
	opts.Archive = archive.New(archive.Options{Open: a.shelf.Open, CacheBytes: 8 << 10, Settings: func() cluster.Archive {
		return cluster.Archive{Locations: []string{"/mnt/vault"}, KeepLocal: time.Hour}
	}})
	a.author = openStore(t, newDisk(t), opts).Group(testGroups[0])
	a.writer = a.author.NewWriter()
	undoBelowFollowersFloor(a, func(*member) {})
}

func TestAFollowerCopiesWhatARevertRestsOnBelowItsFloor(t *testing.T) {
	undoBelowFollowersFloor(newArchived(t, 1), func(follower *member) { must(follower.MendFloor(0, noStep))(t) })
}
