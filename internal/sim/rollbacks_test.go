package sim

import (
	"context"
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
