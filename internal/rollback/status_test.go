package rollback

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestDecidingSaysWhatIsLeftOnceThatIsKnown(t *testing.T) {
	const cut, resumed = hlc.Timestamp(1000), hlc.Timestamp(time.Hour)
	for name, c := range map[string]struct {
		state                 recantpb.RollbackState
		planned, met, lately  uint64
		tracedTo              hlc.Timestamp
		wantLeft, wantSeconds uint64
	}{
		"not yet counted":      {record.Running, 0, 100, 100, cut - 1, 0, 0},
		"counted by the plan":  {record.Running, 900, 100, 100, 0, 800, 80},
		"counted by the trace": {record.Planning, 0, 300, 300, cut, 600, 20},
		"resumed":              {record.Running, 900, 800, 10, cut, 100, 100},
		"with no rate":         {record.Running, 900, 800, 0, cut, 100, 0},
		"paused":               {record.Paused, 900, 100, 0, cut, 0, 0},
		"all decided":          {record.Running, 900, 900, 900, cut, 0, 0},
	} {
		rec := &record.Record{Document: record.Document{Totals: record.Totals{Targets: c.planned}}, State: c.state, Cut: cut, Version: resumed}
		traced := &pb.TraceResponse{Through: uint64(c.tracedTo), Counts: &recantpb.RollbackCounts{Targets: 900}}
		got := decidingOf(rec, decide.Progress{Totals: record.Totals{Targets: c.met}, Lately: c.lately}, traced, resumed.Add(10*time.Second))
		if got.GetTargetsLeft() != c.wantLeft || got.GetSecondsLeft() != c.wantSeconds || (got == nil) != (c.wantLeft == 0) {
			t.Errorf("%s: got %v, want %d targets and %d s", name, got, c.wantLeft, c.wantSeconds)
		}
	}
}
