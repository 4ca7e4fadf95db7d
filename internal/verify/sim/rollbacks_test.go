package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// A status waits for the trace, and the trace for slow disks. A request that spun once its caller had gone
// would keep simulated time from passing, and this would hang.
func TestAStatusRequestEndsWithItsCaller(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, _ := s.roles()
		rollback, err := call(leader, recantpb.RecantClient.CreateRollback,
			&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		for _, m := range s.machines {
			m.disk.SetSyncTime(400 * time.Millisecond)
		}
		// This one counts as after the cut, so the trace has something to save.
		late := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "late", Value: []byte("1"), Actor: "job"}
		if _, err := call(leader, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{late}}); err != nil {
			t.Fatal(err)
		}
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
	slow.Test(t)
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

// Slow disks keep several chunks in flight when the nodes end. The first node back is alone for a while,
// and the first two may finish the rollback without the third.
func TestARollbackOutlastsNodesThatEndTogetherAndReturnOneByOne(t *testing.T) {
	slow.Test(t)
	const keys = 6000
	ends := map[string]func(*machine){"killed": (*machine).kill, "power lost": func(m *machine) { m.losePower(50) }}
	for name, end := range ends {
		for _, gap := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(name, ", ", gap, " apart"), func(t *testing.T) {
				runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
					via, writes := s.machines[0], make([]*recantpb.Write, keys)
					for i := range writes {
						writes[i] = &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("bad/", i), Value: []byte("1"), Actor: "job"}
					}
					if _, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: writes}); err != nil {
						t.Fatal(err)
					}
					for _, m := range s.machines {
						m.disk.SetSyncTime(100 * time.Millisecond)
					}
					rollback, err := call(via, recantpb.RecantClient.CreateRollback,
						&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})
					get := &recantpb.GetRollbackRequest{Id: rollback.GetId()}
					for err == nil && rollback.Counts.Keys == 0 {
						rollback, err = call(via, recantpb.RecantClient.GetRollback, get)
					}
					if err != nil {
						t.Fatal(err)
					}
					ended := hlc.Timestamp(time.Now().UnixNano())
					for _, m := range s.machines {
						m.disk.SetSyncTime(s.syncTime)
						end(m)
					}
					for _, m := range s.machines {
						time.Sleep(gap)
						m.start()
					}
					s.await(func() error {
						status, err := call(via, recantpb.RecantClient.GetRollback, get)
						if err == nil && (status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE || status.Counts.Reverted != keys) {
							err = fmt.Errorf("the rollback should be complete, with each key reverted: %v", status)
						}
						return err
					})
					page, err := call(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Rollback: get.Id, Limit: recantpb.MaxPageRows})
					reverted, later := map[string]bool{}, 0
					for _, c := range page.GetChanges() {
						if reverted[c.Key] = true; hlc.Timestamp(c.Version) > ended.Add(gap) {
							later++
						}
					}
					if t.Logf("%d reverts followed the outage", later); err != nil || len(page.Changes) != keys || len(reverted) != keys || later == 0 {
						t.Errorf("%d reverts of %d keys: %v", len(page.GetChanges()), len(reverted), err)
					}
				})
			})
		}
	}
}
