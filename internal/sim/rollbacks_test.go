package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/recantpb"
)

// A status waits for the trace, and the trace for slow disks. A request that spun once its caller had gone
// would keep simulated time from passing, and this would hang.
func TestAStatusRequestEndsWithItsCaller(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, _ := s.roles()
		rollback, err := call(leader, recantpb.RecantClient.CreateRollback,
			&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"nobody"}, AllTime: true}})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		for _, m := range s.machines {
			m.disk.SetSyncTime(400 * time.Millisecond)
		}
		s.write(leader, 1)
		hastily := func(c recantpb.RecantClient, ctx context.Context, req *recantpb.GetRollbackRequest, _ ...grpc.CallOption) (*recantpb.Rollback, error) {
			ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
			defer cancel()
			return c.GetRollback(ctx, req)
		}
		if status, err := call(leader, hastily, &recantpb.GetRollbackRequest{Id: rollback.Id}); err == nil {
			t.Errorf("the status did not wait for the trace: %v", status)
		}
	})
}

// The driver's connection to a leader breaks while a chunk waits for slow disks, so it calls again. Calls
// take no time here: if each were answered at once with no progress, the disks would never finish and this would hang.
func TestARepeatedCallWaitsForTheChunkInFlight(t *testing.T) {
	sh := oneGroup(3)
	sh.groups, sh.latency = 3, 0
	runScenario(t, sh, func(s *scenario) {
		via := s.machines[0]
		for round := range 6 {
			job := fmt.Sprint("job-", round)
			var writes []*recantpb.Write
			for i := range 30 {
				writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint(job, "/", i), Value: []byte("1"), Actor: job})
			}
			time.Sleep(3 * time.Second) // each preferred leader takes its group
			if _, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: writes}); err != nil {
				t.Fatal(err)
			}
			for _, m := range s.machines {
				m.disk.SetSyncTime(300 * time.Millisecond)
			}
			rollback, err := call(via, recantpb.RecantClient.CreateRollback,
				&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{job}, AllTime: true}, Reason: "test"})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Duration(round+1) * 100 * time.Millisecond)
			for i, m := range s.machines {
				s.network.Reset(m.host, s.machines[(i+1)%3].host)
			}
			time.Sleep(time.Second)
			for _, m := range s.machines {
				m.disk.SetSyncTime(s.syncTime)
			}
			s.await(func() error {
				status, err := call(via, recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: rollback.Id})
				if err == nil && (status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE || status.Counts.Reverted != uint64(len(writes))) {
					err = fmt.Errorf("the rollback should be complete, with each key reverted once: %v", status)
				}
				return err
			})
		}
	})
}
