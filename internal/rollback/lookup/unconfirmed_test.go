package lookup

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func TestAMemberIsUnconfirmedOnlyIfItsDecisionIs(t *testing.T) {
	layout := &cluster.Layout{Shards: 1, Recoveries: []cluster.Recovery{{Epoch: 1, At: 200}}, Gaps: []cluster.Gap{{Epoch: 1, After: 100, UpTo: 200}}}
	for c, want := range map[*change.Change]bool{
		{Key: "finished since", Version: 250, Txn: change.TxnID{Commit: 150}}:              true,
		{Key: "decided before", Version: 150, Txn: change.TxnID{Commit: 90}}:               false,
		{Key: "decided elsewhere", Version: 160, Txn: change.TxnID{Commit: 150, Shard: 1}}: false,
	} {
		if listed := PossibleLosses(layout).ReadBy(c, nil).Version != 0; listed != want {
			t.Errorf("%s: listed is %v", c.Key, listed)
		}
	}
}
