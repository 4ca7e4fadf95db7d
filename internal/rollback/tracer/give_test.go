package tracer

import (
	"errors"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// giveAll has node 1 give so many entries to a cluster, and returns how many copies each node sent to others and was sent.
func giveAll(size, entries int, lost, doubted func(cluster.NodeID) bool) (sent, got map[uint32]int) {
	var mu sync.Mutex
	var nodes []cluster.NodeID
	var on func(node uint32) giver
	sent, got = map[uint32]int{}, map[uint32]int{}
	on = func(node uint32) giver {
		return giver{mayBeLost: doubted, call: func(to uint32, rows []*pb.Gift_Row) error {
			if lost(cluster.NodeID(to)) {
				return errors.New("no answer")
			}
			if to != node {
				mu.Lock()
				sent[node]++
				got[to]++
				mu.Unlock()
			}
			on(to).passOn(rows)
			return nil
		}}
	}
	for id := range size {
		nodes = append(nodes, cluster.NodeID(id+1))
	}
	for entry := range entries {
		on(1).begin(1, nodes, size, uint64(entry))
	}
	return sent, got
}

func TestEveryNodeThatAnswersIsGivenEachEntryOnce(t *testing.T) {
	none := func(cluster.NodeID) bool { return false }
	zone := func(id cluster.NodeID) bool { return id%3 == 2 }
	firstRow := func(id cluster.NodeID) bool { return id <= 9 }
	for _, size := range []int{1, 3, 5, 10, 72, 200} {
		for i, c := range [][2]func(cluster.NodeID) bool{{none, none}, {zone, none}, {zone, zone}, {none, zone}, {firstRow, none}} {
			const entries = 45
			sent, got := giveAll(size, entries, c[0], c[1])
			for id := uint32(2); id <= uint32(size); id++ {
				if !c[0](cluster.NodeID(id)) && got[id] != entries {
					t.Errorf("in case %d, node %d of %d got %d of %d entries", i, id, size, got[id], entries)
				}
			}
			for id, copies := range sent {
				if i == 0 && size >= 72 && copies > 4*entries {
					t.Errorf("node %d of %d sent %d copies of %d entries", id, size, copies, entries)
				}
			}
		}
	}
}
