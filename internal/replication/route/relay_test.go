package route

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func firstHop(nodes int, from, to cluster.NodeID) cluster.NodeID {
	for id := range relays(nodes, from, to) {
		return id
	}
	return to
}

func TestAnyNodeReachesAllOthersInTwoHopsThroughFewConnections(t *testing.T) {
	for nodes, most := range map[int]int{65: 16, 200: 27, 1000: 62} {
		for from := cluster.NodeID(1); int(from) <= nodes; from++ {
			called := map[cluster.NodeID]bool{}
			for to := cluster.NodeID(1); int(to) <= nodes; to++ {
				via := firstHop(nodes, from, to)
				if called[via] = true; int(via) > nodes || firstHop(nodes, via, to) != to {
					t.Fatalf("of %d nodes, %d goes to %d through %d, which does not call it itself", nodes, from, to, via)
				}
			}
			if delete(called, from); len(called) > most {
				t.Fatalf("of %d nodes, %d calls %d", nodes, from, len(called))
			}
		}
	}
}
