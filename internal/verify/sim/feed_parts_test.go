package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAFeedsPartsAddUpAcrossSplits(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
		const parts = 3
		answer(s, api.DeclarePartition, &recantpb.DeclarePartitionRequest{Prefix: "client/"})
		cursors, partOf, fed := make([]string, parts), map[string]int{}, []string{}
		follow := func() {
			for part := range parts {
				for more := true; more; {
					page := answer(s, api.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Prefix: "client/", Cursor: cursors[part], Limit: 7}, Part: uint32(part + 1), Parts: parts})
					for _, change := range page.Changes {
						if was, seen := partOf[recantpb.BracedPart(change.Key)]; seen && was != part {
							t.Errorf("%s is in parts %d and %d", change.Key, was+1, part+1)
						}
						partOf[recantpb.BracedPart(change.Key)], fed = part, append(fed, fmt.Sprint(change.Key, change.Version))
					}
					cursors[part], more = page.Cursor, len(page.Changes) > 0
				}
			}
		}
		for round := range 12 {
			switch round {
			case 2:
				s.splitInto(8)
			case 10:
				s.awaitGroups(8)
			}
			var keys []string
			for i := range 20 {
				keys = append(keys, fmt.Sprintf("client/{%d}/%d", i, round%3))
			}
			answer(s, api.Transact, settingAll(fmt.Sprint(round), keys...))
			s.overwrite(s.machines[0], fmt.Sprintf("client/{%d}/own", round), "1")
			follow()
			time.Sleep(300 * time.Millisecond)
		}
		var all []string
		for _, change := range answer(s, api.Audit, &recantpb.AuditRequest{Prefix: "client/", Limit: 1000}).Changes {
			all = append(all, fmt.Sprint(change.Key, change.Version))
		}
		if slices.Sort(all); len(all) != 12*21 || !slices.Equal(all, slices.Sorted(slices.Values(fed))) {
			t.Errorf("the parts gave %d changes, which are not history's %d", len(fed), len(all))
		}
		for _, bad := range []*recantpb.FeedRequest{
			{Part: 1}, {Parts: 2}, {Part: 3, Parts: 2}, {Part: 1, Parts: s.layout.Shards + 1},
			{Part: 2, Parts: parts, Audit: &recantpb.AuditRequest{Prefix: "client/", Cursor: cursors[0]}}, {Audit: &recantpb.AuditRequest{Prefix: "client/", Cursor: cursors[0]}},
		} {
			if _, err := call(s.machines[0], api.Feed, bad); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
				t.Errorf("%v: %v", bad, err)
			}
		}
	})
}

func TestAPartOfAFeedNeedsOnlyItsOwnShards(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 5, 5), func(s *scenario) {
		dead, survivor, healthy := s.stopOneGroup(func(*machine) {})
		s.await(func() error { return s.tryWriteTo(healthy, survivor) })
		partOf := func(g cluster.GroupID) *recantpb.FeedRequest {
			return &recantpb.FeedRequest{Part: uint32(g) + 1, Parts: 5}
		}
		if page, err := call(survivor, api.Feed, partOf(healthy)); len(page.GetChanges()) == 0 {
			t.Errorf("the part of a sound group gives %v, %v", page, err)
		}
		if _, err := call(survivor, api.Feed, partOf(0)); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("the part of a stopped group gives %v", err)
		}
		for _, m := range dead {
			m.start()
		}
	})
}
