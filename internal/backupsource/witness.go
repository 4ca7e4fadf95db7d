package backupsource

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/backupsource/sourcepb"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *Images) serveWitness(ctx context.Context, r *replica.Replica, q *sourcepb.ImageQuestion) (*sourcepb.ImageAnswer, error) {
	if err := s.router.ReachStamp(ctx, r, hlc.Timestamp(q.Stamp)); err != nil {
		return nil, err
	}
	pace := s.host.Budget.Start(budget.Export, budgetCaller)
	defer pace.Pause()
	sum, err := store.Witness(r.Store(), q.Question, func() error { return pace.Step(ctx) })
	return &sourcepb.ImageAnswer{Hash: sum[:]}, err
}

// witnesses confirm one image of this node's replica (see store/image_witness.go).
type witnesses struct {
	images  *Images
	replica *replica.Replica
	// failed has those that are asked last, as each might cost a wait.
	failed map[cluster.NodeID]bool
}

// confirm fails unless a majority of the group, with this replica, gives an answer. It spares the leader if it can.
func (w witnesses) confirm(ctx context.Context, at store.Place, question []byte, own store.Hash) error {
	s, g := w.images, w.replica.ID()
	voters := w.replica.Voters()
	others, needed := cluster.Without(slices.Clone(voters), s.host.Self), len(voters)/2
	if !slices.Contains(voters, s.host.Self) {
		needed++
	}
	leader, _ := s.router.LikelyLeader(g)
	cost := func(id cluster.NodeID) int {
		switch {
		case w.failed[id]:
			return 2
		case id == leader:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(others, func(a, b cluster.NodeID) int { return cost(a) - cost(b) })
	var objections []string
	for i := 0; i < len(others) && needed > 0; i++ {
		name := s.host.Layout().Node(others[i]).Name
		answer, err := s.witness.CallOn(ctx, others[i], g, &sourcepb.ImageQuestion{Stamp: uint64(at.Stamp), Question: question})
		switch w.failed[others[i]] = err != nil; {
		case err != nil:
			objections = append(objections, fmt.Sprintf("%s gives: %s", name, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message))
		case !bytes.Equal(answer.Hash, own[:]):
			s.host.Log.Error("two replicas' files differ, so one of them has been altered; run recant verify", "shards", w.replica, "other", name)
			objections = append(objections, name+" has other records, so run recant verify")
		default:
			needed--
		}
	}
	if needed > 0 {
		return fmt.Errorf("too few replicas confirm what %s has: %s", s.host.Layout().Node(s.host.Self).Name, strings.Join(objections, "; "))
	}
	return nil
}
