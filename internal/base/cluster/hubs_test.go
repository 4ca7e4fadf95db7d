package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func TestHubsAreFewAndSpreadOverZones(t *testing.T) {
	for _, size := range []int{3, 9, 100, 1000} {
		l := &Layout{}
		for i := range size { // listed by zone, and the first is dead
			l.Nodes = append(l.Nodes, Node{ID: NodeID(i + 1), Zone: fmt.Sprint(i * 3 / size), Dead: i == 0 && size > 3})
		}
		links, split := map[NodeID]int{}, 0
		for _, n := range l.Living(1) {
			hubs, _ := l.HubsOf(n.ID)
			if len(hubs) < 2 || slices.Contains(hubs, n.ID) || slices.ContainsFunc(hubs, func(id NodeID) bool { return l.Node(id).Dead }) {
				t.Fatalf("of %d nodes, node %d has the hubs %v", size, n.ID, hubs)
			}
			if slices.ContainsFunc(hubs, func(id NodeID) bool { return l.Node(id).Zone != l.Node(hubs[0]).Zone }) {
				split++
			}
			for _, hub := range hubs {
				links[hub]++
			}
		}
		if split < len(l.Living(1))*2/3 {
			t.Errorf("of %d nodes, only %d have hubs in two zones", size, split)
		}
		for hub, count := range links {
			if count*count > 10*size {
				t.Errorf("of %d nodes, hub %d has %d links", size, hub, count)
			}
		}
	}
}
