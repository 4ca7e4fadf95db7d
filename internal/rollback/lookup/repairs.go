package lookup

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// Repairs is trace.Repairs for one rollback.
type Repairs struct {
	*Lookup
	Rollback string
}

// Written implements trace.Repairs.
func (s Repairs) Written(ctx context.Context, ids []change.TxnID) (map[change.TxnID][]string, error) {
	members, err := s.MembersOf(ctx, ids)
	written := map[change.TxnID][]string{}
	for _, m := range members {
		written[TxnOf(m)] = append(written[TxnOf(m)], m.GetKey())
	}
	for _, keys := range written {
		slices.Sort(keys)
	}
	return written, err
}

// Bygone implements trace.Repairs.
func (s Repairs) Bygone(ctx context.Context, reads []*pb.RepairRead) ([]*pb.RepairRead, error) {
	return route.Replan(func() (found []*pb.RepairRead, _ error) {
		layout, reqs := s.rt.Placement(), map[cluster.GroupID]*pb.RepairReads{}
		for _, read := range reads {
			g := layout.GroupOf(read.GetKey())
			reqs[g] = &pb.RepairReads{Rollback: s.Rollback, Reads: append(reqs[g].GetReads(), read)}
		}
		resps, err := s.bygone.CallAll(ctx, reqs)
		for _, resp := range resps {
			found = append(found, resp.GetReads()...)
		}
		return found, err
	})
}

func keysRead(req *pb.RepairReads) (keys []string) {
	for _, read := range req.GetReads() {
		keys = append(keys, read.GetKey())
	}
	return keys
}

func (s *Lookup) handleBygone(ctx context.Context, r *replica.Replica, req *pb.RepairReads) (*pb.RepairReads, error) {
	var last uint64
	for _, read := range req.GetReads() {
		last = max(last, read.GetCommit())
	}
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(last)); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Trace, "")
	defer job.Pause()
	resp := &pb.RepairReads{}
	for _, read := range req.GetReads() {
		if bygone, err := isBygone(r.Store(), req.GetRollback(), read, func() error { return job.Step(ctx) }); err != nil {
			return nil, err
		} else if bygone {
			resp.Reads = append(resp.Reads, read)
		}
	}
	return resp, nil
}

// A version that is over mostLater changes old counts as bygone, so that a trace lists too much and misses nothing.
const mostLater = 1000

func isBygone(g *store.Group, rollback string, read *pb.RepairRead, pace func() error) (bool, error) {
	version, err := g.VersionAt(read.GetKey(), hlc.Timestamp(read.GetCommit())-1)
	for later := 0; err == nil && version > hlc.Timestamp(read.GetVersion()); later++ {
		var c *change.Change
		if c, err = g.ChangeWithoutReads(version); err != nil {
			break
		}
		if later == mostLater || c.Op == change.Revert || c.Op == change.Resolve && c.Rollback == rollback {
			return true, nil
		}
		version, err = c.Prev, pace()
	}
	return false, err
}
