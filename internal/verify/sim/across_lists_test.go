package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAConflictListShowsAllOfATransactionOrNone(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		bad := settingAll("1", "rate")
		bad.Writes[0].Actor = "job"
		x.request.Reads = []*recantpb.Ref{{Key: "rate", Version: mustCall(x.coordinator, api.Transact, bad).Results[0].Version}}
		id := demand(x.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}}).Id
		x.awaitRollback(id)
		x.holdAt(decided, 500*time.Millisecond)
		<-x.answered
		x.requireOnce()

		listsBoth := func(asOf uint64) error {
			var keys []string
			for _, c := range demand(x.scenario, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, AsOf: asOf}).Conflicts {
				keys = append(keys, c.Key)
			}
			if !slices.Equal(keys, []string{x.anchor, x.locked}) {
				return fmt.Errorf("one transaction tainted %s and %s, and the list as of %d has %v", x.anchor, x.locked, asOf, keys)
			}
			return nil
		}
		late, commit := x.reply.Results[0].Version, x.reply.Results[1].Version
		x.must(listsBoth(0))
		x.must(listsBoth(late))
		knownbug.Shows(x.t, "conflict-list-shows-part-of-transaction", listsBoth(commit))
	})
}
