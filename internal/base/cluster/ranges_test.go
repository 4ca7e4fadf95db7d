package cluster_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestEveryKeyStaysAmongItsGroupsHeirs(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		shards := 1 + dice.IntN(cluster.MaxShards>>dice.IntN(9))
		withGroups := func(groups int) *cluster.Layout {
			return &cluster.Layout{Shards: uint32(shards), Ranges: cluster.EvenRanges(uint32(shards), groups)}
		}
		few := 1 + dice.IntN(min(shards, 100))
		for _, groups := range []int{few, few * (1 + dice.IntN(shards/few)), shards, 1 + dice.IntN(shards)} {
			before, after := withGroups(few), withGroups(groups)
			heirs, ok := after.Ranges.Heirs(before.Ranges)
			if !ok && (groups%few == 0 || groups == shards) {
				t.Fatalf("%d shards cannot go from %d groups to %d", shards, few, groups)
			}
			if ok && !slices.Equal(slices.Concat(heirs...), after.AllGroups()) {
				t.Fatalf("the heirs of %d groups among %d: %v", few, groups, heirs)
			}
			for i := 0; ok && i < 200; i++ {
				if key := fmt.Sprint(dice.Int()); !slices.Contains(heirs[before.GroupOf(key)], after.GroupOf(key)) {
					t.Fatalf("of %d shards, from %d groups to %d, the key %s is lost", shards, few, groups, key)
				}
			}
		}
	}
}

// Format 1 stored no ranges, and put a shard in the group shard*groups/shards.
func TestEvenRangesAreThoseOfFormat1(t *testing.T) {
	for _, shards := range []uint32{1, 7, 512, cluster.MaxShards} {
		for groups := uint32(1); groups <= min(shards, 600); groups++ {
			ranges := cluster.EvenRanges(shards, int(groups))
			for shard := range shards {
				if r := ranges.Holding(shard); uint32(r.Group) != shard*groups/shards || shard < r.First || shard > r.Last {
					t.Fatalf("of %d shards in %d groups, %d is in %+v", shards, groups, shard, r)
				}
			}
		}
	}
}

func TestALayoutMustHaveEveryShardOnce(t *testing.T) {
	for ranges, want := range map[string][]cluster.GroupID{
		`null`: {0, 1},
		`[{"group":1,"last":0},{"group":0,"first":1,"last":7}]`: {1, 0},
		`[{"group":0,"last":2},{"group":1,"first":4,"last":7}]`: nil,
		`[{"group":0,"last":4},{"group":1,"first":4,"last":7}]`: nil,
		`[{"group":0,"last":3},{"group":0,"first":4,"last":7}]`: nil,
		`[{"group":0,"last":3}]`:                                nil,
		`[{"group":0,"last":7,"newer":true}]`:                   nil,
	} {
		var layout cluster.Layout
		err := json.Unmarshal([]byte(`{"shards":8,"groups":[[1],[1]],"ranges":`+ranges+`}`), &layout)
		if (err != nil) != (want == nil) || err == nil && !slices.Equal(layout.AllGroups(), want) {
			t.Errorf("%s gave the groups %v: %v", ranges, layout.AllGroups(), err)
		}
	}
}
