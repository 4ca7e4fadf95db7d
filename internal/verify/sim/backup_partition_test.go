package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A backup's cut is a tenth of a second after it begins, so these put it at each step of the declaration.
func TestABackupAmidADeclarationKeepsTheRefusals(t *testing.T) {
	for delay := 70 * time.Millisecond; delay <= 105*time.Millisecond; delay += 3 * time.Millisecond {
		simulate(t, withGroups(oneGroup(1), 1, 2), func(w *world) {
			s, batch := &scenario{world: w}, &recantpb.WriteRequest{}
			for i := range 20 {
				write := jobsWrites(fmt.Sprintf("account/{c%d}", i))[0]
				write.IdempotencyKey, batch.Writes = []byte("open"), append(batch.Writes, write)
			}
			answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
			answer(s, api.Write, batch)
			answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job"})
			declared := make(chan error, 1)
			time.AfterFunc(delay, func() { declared <- declare(s.machines[0], "account/") })
			taken := s.backUpVia(s.machines[0])
			s.must(<-declared)
			s.restoreAll(taken, 0)
			for i, result := range answer(s, api.Write, batch).Results {
				if result.Error.GetCode() != recantpb.Code_CODE_ACTOR_SUSPENDED {
					t.Fatalf("with the declaration %v into the backup, the repeat of write %d gave %v", delay, i, result)
				}
			}
		})
	}
}
