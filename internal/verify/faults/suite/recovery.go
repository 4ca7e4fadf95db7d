package suite

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// lostEntries is how far the majority's logs get ahead of the survivor's, in all, before they are lost.
const lostEntries = 500

// playUntilLoss is playAll. Before the recovery, it ends with the loss of all disks but one.
func (r *round) playUntilLoss(ctx context.Context) []history.Window {
	windows := r.playAll(ctx)
	if r.survivor == "" {
		if err := r.loseMajority(); err != nil {
			r.incidentf("losing the majority: %v", err)
		}
	}
	return windows
}

// loseMajority leaves one node behind, and destroys the others under load. Its links fail one after
// another, so that it has more of some groups than of others, and transactions are torn.
func (r *round) loseMajority() error {
	random := rand.New(rand.NewPCG(r.options.Seed, 2))
	r.survivor, r.safe = pick(random, r.names...), time.Now()
	wait.Sleep(r.ctx, reconnectTime)
	if _, err := r.recover(false); err != nil {
		return err
	}
	doomed := r.others(r.survivor)
	r.logf("losing all but %s", r.survivor)
	for _, name := range doomed {
		defer r.net.cut(bothWays([]string{r.survivor}, []string{name}))()
		wait.Sleep(r.ctx, time.Duration(50+random.IntN(150))*time.Millisecond)
	}
	err := r.awaitEntries(doomed[0], lostEntries)
	for _, name := range doomed {
		err = errors.Join(err, r.Signal(name, syscall.SIGKILL))
	}
	for _, name := range doomed {
		err = errors.Join(err, r.Kill(name), r.forgetMark(name), emptyFolder(r.path(name, "data")))
	}
	r.net.reset(bothWays(doomed, r.names)) // or what was lost would arrive late
	return err
}

// awaitEntries returns once every group has a leader, and they have together applied so many more entries.
func (r *round) awaitEntries(via string, count uint64) error {
	var goal uint64
	return r.awaitStatus("the majority's progress", via, func(s *pb.StatusResponse) bool {
		var sum uint64
		for _, g := range s.Groups {
			for _, replica := range g.Replicas {
				if replica.Node == via {
					sum += replica.AppliedIndex
				}
			}
		}
		goal = cmp.Or(goal, sum+count)
		return allServe(s) && sum >= goal
	})
}

// recoverWithGap starts the lost nodes with empty disks, and follows the runbook.
func (r *round) recoverWithGap(ctx context.Context) (_ workload.Successor, err error) {
	for _, name := range r.others(r.survivor) {
		r.disks.noteStart(name)
		if err := r.Start(ctx, name, 0); err != nil {
			return workload.Successor{}, err
		}
	}
	var plan *pb.RecoveryPlan
	err = r.await("the recovery", func(ctx context.Context, _ string) (err error) {
		if len(plan.GetNodes()) < len(r.names) {
			plan, err = askWithin(ctx, Patience, r.rig, r.survivor, pb.RecantClient.PlanRecovery, &pb.PlanRecoveryRequest{})
			r.logf("the plan: %v, %v", plan, err)
			return cmp.Or(err, errors.New("no plan with every node has been applied"))
		}
		reply, err := askWithin(ctx, Patience, r.rig, r.survivor, pb.RecantClient.Recover, &pb.RecoverRequest{Plan: plan.Id, AcceptLoss: true, Reason: "a fault test"})
		if r.logf("applying it: %v", err); pb.CodeOf(err) == pb.Code_CODE_INVALID {
			plan = nil
		}
		r.Token = cmp.Or(reply.GetToken(), r.Token)
		return err
	})
	next := workload.Successor{Nodes: r.workloadNodes(), Token: r.Token, Recovery: &history.Recovery{Safe: r.safe, Done: time.Now()}}
	if err != nil {
		return next, err
	}
	return next, r.makeReady()
}
