package replica

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/replication/wire"
)

func TestFetchesIntoTheReserveShareItAndLeaveRoomForTheirCheckpoint(t *testing.T) {
	n := newSpentNode(t)
	fetchAll := func(needed bool) (batches int) {
		for _, r := range n.Replicas() {
			room := &fetchRoom{host: n.Host, needed: needed}
			defer room.settle()
			for ; n.Store.StoredBytes() < n.room; batches++ {
				entries := n.backlog(r).Entries
				err := r.applyFollowed(&wire.Entries{Entries: loggedEntries(entries)}, room)
				if LacksRoom(err) {
					break
				}
				n.check(err)
				r.log.append(entries) // the next part follows on from it
			}
		}
		n.checkpoint()
		return batches
	}
	if fetchAll(false) > 0 {
		t.Error("a follower that is not needed went into its reserve")
	}
	rounds := 0
	for fetchAll(true) > 0 {
		rounds++
	}
	if rounds < 2 || n.disk.debts() > 0 {
		t.Errorf("the followers fetched in %d rounds, and owe %d bytes", rounds, n.disk.debts())
	}
}
