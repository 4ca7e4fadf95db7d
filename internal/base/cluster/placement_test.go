package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func nodesIn(count, zones int) (nodes []Node) {
	for i := range count {
		host := fmt.Sprint("n", i)
		nodes = append(nodes, Node{Name: host, Zone: fmt.Sprint(i * zones / count), HTTP: host + ":1", GRPC: host + ":2", Peer: host + ":3"})
	}
	return nodes
}

func TestPlacementIsEvenAndSpreadsOverZones(t *testing.T) {
	for _, c := range []struct{ nodes, zones, replicas int }{{1, 1, 1}, {3, 3, 3}, {4, 1, 3}, {5, 5, 5}, {6, 3, 3}, {48, 3, 3}, {100, 5, 5}, {999, 3, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			l, err := NewLayout(nodesIn(c.nodes, c.zones), 0, c.replicas, 0)
			if err != nil {
				t.Fatal(err)
			}
			led := make([]int, c.nodes)
			for _, members := range l.Groups {
				led[members[0]-1]++
				zones := map[string]bool{}
				for _, id := range members {
					zones[l.Node(id).Zone] = true
				}
				if distinct := slices.Compact(slices.Sorted(slices.Values(members))); len(distinct) != c.replicas || len(zones) != min(c.zones, c.replicas) {
					t.Fatalf("a group is on nodes %v in zones %v", members, zones)
				}
			}
			if slices.Max(led)-slices.Min(led) > 1 {
				t.Errorf("groups led by each node: %v", led)
			}
			if peers := l.PeersOf(1); len(peers) > 2*c.replicas {
				t.Errorf("a node has %d peers", len(peers))
			}
		})
	}
}

func TestLeadersHaveEvenSharesOfTheShards(t *testing.T) {
	for _, nodes := range []int{3, 6, 24, 48, 96} {
		l, err := NewLayout(nodesIn(nodes, 3), 0, 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		led := make([]uint32, nodes)
		for g, members := range l.Groups {
			led[members[0]-1] += l.ShardCount(GroupID(g))
		}
		if slices.Max(led)-slices.Min(led) > 1 {
			t.Errorf("shards led by each of %d nodes: %v", nodes, led)
		}
	}
}

func TestAKeysGroupCoversItsShard(t *testing.T) {
	for _, groups := range []int{1, 7, 12, 511, 512} {
		l, err := NewLayout(nodesIn(3, 3), 512, 3, groups)
		if err != nil {
			t.Fatal(err)
		}
		for i := range 5000 {
			key := fmt.Sprint(i)
			first, last := l.ShardRange(l.GroupOf(key))
			if shard := recantpb.ShardOf(key, l.Shards); shard < first || shard > last {
				t.Fatalf("with %d groups, shard %d is in the group of %d-%d", groups, shard, first, last)
			}
		}
	}
}

func TestRefusesImpossibleLayouts(t *testing.T) {
	twins := nodesIn(3, 3)
	twins[2].Peer = twins[0].HTTP
	for name, err := range map[string]error{
		"no nodes":        second(NewLayout(nil, 0, 0, 0)),
		"too many shards": second(NewLayout(nodesIn(3, 3), MaxShards+1, 0, 0)),
		"even replicas":   second(NewLayout(nodesIn(3, 3), 0, 2, 0)),
		"too few nodes":   second(NewLayout(nodesIn(3, 3), 0, 5, 0)),
		"shared address":  second(NewLayout(twins, 0, 0, 0)),
		"path for a name": second(NewLayout([]Node{{Name: "../n", HTTP: "a:1", GRPC: "a:2", Peer: "a:3"}}, 0, 0, 0)),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func second[T any](_ T, err error) error { return err }
