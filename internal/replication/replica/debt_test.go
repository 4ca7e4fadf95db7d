package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	smallReserve = 40 << 20
	smallRoom    = 8 << 20
)

// spentNode has four followers on a small disk, which shows what they took only after a checkpoint. The test plays its loop.
type spentNode struct {
	*Host
	t      *testing.T
	random *rand.ChaCha8
	// room is for the log and the store together.
	room, logged uint64
}

func newSpentNode(t *testing.T) *spentNode {
	n := &spentNode{Host: rebooted(t, 1, 2, 3).host, t: t, random: rand.NewChaCha8([32]byte{})}
	for _, r := range n.Replicas() {
		r.log.reset(restart.At(1, 1)) // the seed
	}
	n.room = smallRoom + n.Store.StoredBytes()
	n.checkpoint()
	return n
}

func (n *spentNode) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *spentNode) checkpoint() {
	n.t.Helper()
	n.check(n.Store.Checkpoint())
	used := n.logged + n.Store.StoredBytes()
	if used+lastReserveShare*smallReserve > n.room {
		n.t.Fatalf("the followers used %d KiB of %d, and left less than a sixteenth of the reserve", used>>10, n.room>>10)
	}
	n.WAL.FS.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: n.room - used, TotalBytes: 10 * smallReserve})
	n.wait()
}

// wait passes the time in which a follower finds that it is needed.
func (n *spentNode) wait() {
	n.check(n.measureDisk())
	n.ticks += neededTicks
	for _, r := range n.Replicas() {
		r.touched = false
	}
	n.settleDebts()
}

// backlog returns the next part of an endless one. Its keys are long and random, so rows cost as much as history.
func (n *spentNode) backlog(r *Replica) *raftpb.Message {
	index, w := r.log.end().Index+1, r.store.NewWriter()
	w.Begin(hlc.Timestamp(1000 * index))
	for range 500 {
		key := make([]byte, 250)
		_, _ = n.random.Read(key) // it never fails
		n.check(w.Append(&change.Change{Key: fmt.Sprintf("%x", key), Op: change.Put, Actor: "ann"}, store.Content{Value: []byte("1")}))
	}
	data, _ := w.Commit()
	return &raftpb.Message{Entries: []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}, Commit: new(uint64(1000)), RejectHint: new(uint64(1001))}
}

// offer offers each follower its backlog until all refuse it, and returns how many parts they took.
func (n *spentNode) offer(next map[*Replica]*raftpb.Message) (taken int) {
	for idle := 0; idle < 2 && n.logged < n.room; idle++ {
		for _, r := range n.Replicas() {
			if next[r] == nil {
				next[r] = n.backlog(r)
			}
			if m := next[r]; r.takes(m) {
				r.log.append(m.Entries)
				n.check(r.apply(m.Entries))
				n.logged += uint64(len(m.Entries[0].Data))
				next[r], taken, idle = nil, taken+1, -1
			}
		}
		n.wait()
	}
	return taken
}

func TestSpentFollowersLeaveRoomToApplyTheirBacklogs(t *testing.T) {
	n, next := newSpentNode(t), map[*Replica]*raftpb.Message{}
	rounds := 0
	for ; n.offer(next) > 0; rounds++ {
		if !n.disk.exhausted() {
			t.Error("the node offers to take orders in room that it owes")
		}
		n.checkpoint()
	}
	if rounds < 2 {
		t.Errorf("the followers took their backlogs in %d rounds, but a checkpoint should let them go on", rounds)
	}
}

func TestASpentFollowerStillOwesAfterARestart(t *testing.T) {
	n, next := newSpentNode(t), map[*Replica]*raftpb.Message{}
	n.offer(next)
	for _, r := range n.Replicas() { // a start finds the same logs
		r.debt = debt{}
	}
	n.disk.owed.Store(0)
	if n.wait(); n.offer(next) > 0 {
		t.Error("the followers took more, with no checkpoint")
	}
	if n.checkpoint(); n.offer(next) == 0 {
		t.Error("a checkpoint did not let them go on")
	}
}

func TestAnAppendThatRaftDropsLeavesNoDebt(t *testing.T) {
	n := newSpentNode(t)
	r := n.Replica(0)
	m := n.backlog(r)
	r.takes(m)
	for offer := range 100 {
		if n.wait(); !r.takes(m) {
			t.Fatalf("offer %d was refused, though the follower has logged nothing", offer)
		}
	}
}

func TestOnlyUncommittedEntriesAreTakenWithLessRoomThanTheyCost(t *testing.T) {
	for commit, want := range []bool{true, true, false} { // the seed is entry 1
		n := newSpentNode(t)
		r := n.Replica(0)
		m := &raftpb.Message{Commit: new(uint64(commit)), Entries: []*raftpb.Entry{{Index: new(uint64(2)), Data: make([]byte, smallRoom/4)}, {Index: new(uint64(3))}}}
		r.takes(m)
		if n.wait(); r.takes(m) != want {
			t.Errorf("with the commit at %d, taking a large entry 2 should be %v", commit, want)
		}
	}
}
