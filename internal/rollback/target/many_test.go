package target

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestManyAgreesWithEachSet(t *testing.T) {
	rng, all := rand.New(rand.NewPCG(1, 1)), map[string]*pb.Targets{}
	name := func() string { return []string{"", "", "a", "b"}[rng.IntN(4)] }
	some := func() []string { return []string{"a", "b"}[:rng.IntN(3)] }
	for i := range 200 {
		sel := []*recantpb.Selector{
			{Run: name(), Via: name(), Prefix: name(), Actors: some(), Keys: some(), AllTime: true},
			{Rollback: "a"},
			{Changes: []*recantpb.Ref{{Key: "a", Version: 1}, {Key: "b", Version: 2}}},
		}[max(2-i, 0)]
		all[fmt.Sprint(i)] = &pb.Targets{Select: sel, Cut: 2}
	}
	many, found := ManyOf(all), 0
	for range 500 {
		c := &change.Change{Key: "ab"[rng.IntN(2):][:1], Version: hlc.Timestamp(1 + rng.IntN(3)), Op: change.Put, Actor: name(), Via: name(), Run: name()}
		if c.Rollback = name(); c.Rollback != "" {
			c.Op = change.Revert
		}
		var want []string
		for id, targets := range all {
			if SetOf(targets).Contains(c) {
				want, found = append(want, id), found+1
			}
		}
		if got := many.Targeting([]*change.Change{c, c}); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Fatalf("%+v is a target of %v, want %v", c, got, want)
		}
	}
	if found == 0 {
		t.Error("no change was a target")
	}
}

// BenchmarkTargeting is what a plan pays for each key to learn whether it brings back a target of one of 1,000 rollbacks.
func BenchmarkTargeting(b *testing.B) {
	all, restored := map[string]*pb.Targets{}, []*change.Change{{Key: "policy", Version: 1, Actor: "ann", Run: "nightly"}}
	for i := range 1000 {
		all[fmt.Sprint(i)] = &pb.Targets{Select: &recantpb.Selector{Run: fmt.Sprint("run-", i)}, Cut: 2}
	}
	for many := ManyOf(all); b.Loop(); {
		many.Targeting(restored)
	}
}
