package sim

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// restoreAfterEdit edits a key, undoes a run, and tries to restore the conflicts that are linked to that key.
func (s *scenario) restoreAfterEdit(run, key string) (*recantpb.ConflictDetail, error) {
	version := answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{overwriting(key, "0")}}).Results[0].Version
	id := s.carryOut(undoOfRun(run)).Id
	detail := answer(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: key})
	_, err := call(s.machines[0], api.Resolve, &recantpb.ResolveRequest{Id: id, Key: key, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: version})
	return detail, err
}

func TestALinkedRestoreIsHeldToAUnitsLimits(t *testing.T) {
	slow.Test(t)
	runScenario(t, forLargeRecords(1, 1, 2), func(s *scenario) {
		s.chained("fits", "fits", keysUnder("fits/", 12), 2, padded(0, 0, 1_000_000))
		s.chained("values", "values", keysUnder("values/", 13), 2, padded(0, 0, 1_000_000))
		s.indexFields("rows/", 64)
		keys := keysUnder("rows/"+strings.Repeat("k", 1000), 520)
		s.chained("rows", "rows", keys, 100, padded(64, 0, 0))
		for run, want := range map[string]recantpb.Code{"fits": 0, "values": recantpb.Code_CODE_INVALID, "rows": recantpb.Code_CODE_INVALID} {
			if detail, err := s.restoreAfterEdit(run, run); recantpb.AsError(err, 0).GetCode() != want || (detail.NoRestore == "") != (want == 0) {
				t.Errorf("%s: the detail says %q, and a restore %v", run, detail.NoRestore, err)
			}
		}
	})
}
