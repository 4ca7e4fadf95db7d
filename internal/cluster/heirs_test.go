package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/cluster"
)

func TestEveryKeyStaysAmongItsGroupsHeirs(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		shards := 1 + dice.IntN(cluster.MaxShards>>dice.IntN(9))
		withGroups := func(groups int) *cluster.Layout {
			return &cluster.Layout{Shards: uint32(shards), Groups: make([][]cluster.NodeID, groups)}
		}
		few := 1 + dice.IntN(min(shards, 100))
		for _, groups := range []int{few, few * (1 + dice.IntN(shards/few)), shards, 1 + dice.IntN(shards)} {
			before, after := withGroups(few), withGroups(groups)
			heirs, ok := after.Heirs(few)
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
