package cli

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestACancelledStatusDoesNotTakeTheDecidedKeysForAll(t *testing.T) {
	var out strings.Builder
	a := &app{stdout: bufio.NewWriter(&out), stderr: io.Discard}
	a.printStatus(&recantpb.Rollback{
		State: recantpb.RollbackState_ROLLBACK_STATE_CANCELLED, StartedBy: "ann", Select: &recantpb.Selector{}, Shards: 32,
		Counts: &recantpb.RollbackCounts{Targets: 800, Keys: 38, Reverted: 38},
	})
	if err := a.stdout.Flush(); err != nil || strings.Contains(out.String(), "to 38 keys") || !strings.Contains(out.String(), "only 38 keys decided") {
		t.Errorf("%s%v", &out, err)
	}
}
