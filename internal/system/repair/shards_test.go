package repair

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestAGapCountsUntilItsRecoveryIsRepaired(t *testing.T) {
	layout, err := cluster.NewLayout([]cluster.Node{{Name: "n1", HTTP: "n1:1", GRPC: "n1:2", Peer: "n1:3"}}, 1, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	layout.Recoveries = []cluster.Recovery{{Epoch: 1, At: 100}, {Epoch: 2, At: 200}}
	layout.Gaps = []cluster.Gap{{Epoch: 1, After: 50, UpTo: 100}}
	for repaired, want := range map[hlc.Timestamp]bool{0: true, 100: false} {
		if got := (&Shards{Layout: layout, trueAfter: repaired}).HasGap(0); got != want {
			t.Errorf("with the recovery at %d repaired, HasGap is %v", repaired, got)
		}
	}
}
