package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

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
		for run, want := range map[string]recantpb.Code{"fits": 0, "values": recantpb.Code_CODE_INVALID} {
			if detail, err := s.restoreAfterEdit(run, run); recantpb.AsError(err, 0).GetCode() != want {
				t.Errorf("%s: the detail says %q, and a restore %v", run, detail.NoRestore, err)
			}
		}
	})
}

// noise returns a string of so many bytes, as JSON, that hardly compresses.
func noise(rng *rand.Rand, size int) string {
	text := make([]byte, size)
	for i := range text {
		text[i] = byte('a' + rng.IntN(26))
	}
	return `"` + string(text) + `"`
}

func TestAUnitIsUndoneHoweverMuchItReadsOfTheArchive(t *testing.T) {
	slow.Test(t)
	sh := archiveShape()
	sh.groups = 1
	runScenario(t, sh, func(s *scenario) {
		keys, kept := keysUnder("doc/", 24), noise(rand.New(rand.NewPCG(1, 1)), 2000)
		s.chained("large", "total", keys, 2, fmt.Sprintf(`{"kept":%s,"cut":%s}`, kept, noise(rand.New(rand.NewPCG(1, 2)), 900_000)))
		for _, key := range keys { // each is then a small delta on a large value
			answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PATCH, Key: key, Value: []byte(`{"cut":null}`), Unconditional: true}}})
		}
		s.chained("bad", "total", keys, 2, "1")
		s.age(30 * time.Second)
		s.emptyCaches()
		s.requireSizedAs(s.carryOut(undoOfRun("bad")), len(keys)+1, 0)
	})
}
