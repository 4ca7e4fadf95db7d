package suite

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// standbyNames returns the members that do not serve.
func (r *rig) standbyNames() (names []string) {
	for _, n := range r.Nodes {
		if !slices.Contains(r.names, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

// playUntilRegionIsLost is playAll. Before the takeover, it ends with the loss of all nodes but the standby's.
func (r *round) playUntilRegionIsLost(ctx context.Context) []history.Window {
	windows := r.playAll(ctx)
	if r.safe.IsZero() {
		if err := r.loseRegion(); err != nil {
			r.incidentf("losing the region: %v", err)
		}
	}
	return windows
}

// loseRegion first has a node of the standby lose power and return. The serving nodes then stop one after another, so that
// the standby has more of some groups than of others.
func (r *round) loseRegion() error {
	random := rand.New(rand.NewPCG(r.options.Seed, 3))
	rebooted := pick(random, r.standbyNames()...)
	r.logf("power loss in the standby: %s", rebooted)
	if err := errors.Join(r.Kill(rebooted), r.forgetMark(rebooted), r.Start(r.ctx, rebooted, 0)); err != nil {
		return err
	}
	r.safe = time.Now()
	if err := r.AwaitStandby(r.ctx, uint64(client.VersionAt(r.safe.Add(ClockTolerance)))); err != nil {
		return err
	}
	r.logf("losing the region")
	var err error
	for _, name := range r.names {
		err = errors.Join(err, r.Signal(name, syscall.SIGKILL))
		wait.Sleep(r.ctx, time.Duration(50+random.IntN(150))*time.Millisecond)
	}
	for _, name := range r.names {
		err = errors.Join(err, r.Kill(name), r.forgetMark(name), emptyFolder(r.path(name, "data")))
	}
	return err
}

// takeOver follows the runbook, and then has the lost nodes return with empty disks, as the new standby.
func (r *round) takeOver(ctx context.Context) (next workload.Successor, err error) {
	lost, via := r.names, r.standbyNames()[0]
	var plan *pb.RecoveryPlan
	err = r.await("the takeover", func(ctx context.Context, _ string) (err error) {
		if len(plan.GetNodes()) < len(lost) {
			plan, err = askWithin(ctx, Patience, r.rig, via, pb.RecantClient.PlanRecovery, &pb.PlanRecoveryRequest{Shift: pb.ShiftTakeover})
			r.logf("the plan: %v, %v", plan, err)
			return cmp.Or(err, errors.New("no plan with every node has been applied"))
		}
		_, err = askWithin(ctx, Patience, r.rig, via, pb.RecantClient.Recover,
			&pb.RecoverRequest{Plan: plan.Id, Shift: pb.ShiftTakeover, Tokens: pb.TokensKeep, AcceptLoss: true, Reason: "a fault test"})
		if r.logf("applying it: %v", err); pb.CodeOf(err) == pb.Code_CODE_INVALID {
			plan = nil
		}
		return err
	})
	r.names = r.standbyNames()
	r.publishMembers()
	next = workload.Successor{Nodes: r.workloadNodes(), Token: r.Token, Recovery: &history.Recovery{Safe: r.safe, Done: time.Now(), Cut: plan.GetCut()}}
	for _, name := range lost {
		err = cmp.Or(err, r.Start(ctx, name, 0))
	}
	if err != nil {
		return next, err
	}
	return next, r.makeReady()
}
