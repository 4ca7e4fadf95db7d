package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

// regionDelay is the round trip between the regions of a cluster that the drill starts.
const regionDelay = 80 * time.Millisecond

// region is the loss of the first region, which happens once at most.
type region struct {
	// mu is held from the decision to lose it until the standby has taken over.
	mu sync.Mutex
	// undoing says that no status has yet shown the rollback of the moment to be over.
	undoing bool
	// lost is set before the kill, and takenOver after the takeover.
	lost      atomic.Bool
	killedAt  atomic.Pointer[time.Time]
	takenOver check.Tick
	cut       check.Version
	epoch     uint64
}

// loseRegion waits until the standby has a revert, kills the other nodes, and has it take over. It returns nil if the rollback
// was over first. amid ends with that, and seen must be called once the victim need be hindered no more.
func (d *drill) loseRegion(ctx, amid context.Context, seen func() error) (*FaultReport, error) {
	g, processes := &d.region, d.cluster.processes
	if err := processes.AwaitStandby(amid, uint64(client.VersionAt(time.Now()))); amid.Err() != nil || err != nil {
		if amid.Err() != nil {
			err = nil
		}
		return nil, errors.Join(err, seen())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := seen(); err != nil || !g.undoing {
		return nil, err
	}
	fault := &FaultReport{Kind: LoseRegion}
	g.lost.Store(true)
	for _, node := range processes.Nodes {
		if !processes.Far(node.Name) {
			if err := processes.Signal(node.Name, syscall.SIGKILL); err != nil {
				return nil, err
			}
			fault.Nodes = append(fault.Nodes, node.Name)
		}
	}
	fault.at, d.cluster.lost = time.Now(), fault.Nodes
	g.killedAt.Store(&fault.at)
	d.story.say("The first reverts are in. The region is lost: kill -9 %s", strings.Join(fault.Nodes, ", "))

	ctx, cancel := d.cluster.allow(ctx, patience)
	defer cancel()
	plan, err := d.cluster.admin.Service().PlanRecovery(ctx, &recantpb.PlanRecoveryRequest{Shift: recantpb.ShiftTakeover})
	if err != nil {
		return nil, fmt.Errorf("planning the takeover: %w", err)
	}
	reply, err := d.cluster.admin.Recover(ctx, &recantpb.RecoverRequest{
		Plan: plan.Id, Shift: recantpb.ShiftTakeover, Tokens: recantpb.TokensKeep, AcceptLoss: true, Reason: "drill",
	})
	if err != nil {
		return nil, fmt.Errorf("taking over: %w", err)
	}
	g.takenOver, g.cut, g.epoch = d.log.Now(), check.Version(reply.Plan.Cut), reply.Plan.Epoch
	if err := waitFor(ctx, func() bool { return client.Version(d.log.Acknowledged()).Time().After(fault.at) }); err != nil {
		return nil, fmt.Errorf("waiting for a write after the takeover: %w", err)
	}
	d.report.LostS, d.report.TakeoverS = new(fault.at.Sub(client.Version(g.cut).Time()).Seconds()), new(time.Since(fault.at).Seconds())
	fault.AtS, fault.BackS = fault.at.Sub(d.start).Seconds(), time.Since(d.start).Seconds()
	d.story.say("%s take over in %.2f s. The last %.2f s are lost", strings.Join(reply.Plan.Nodes, ", "), *d.report.TakeoverS, *d.report.LostS)
	return fault, d.serverCPU.sample(ctx, d.cluster) // the new servers count from here
}

// spans reports whether the region has been lost since a time. A version may then be the newest again, and an export's cursor be refused.
func (g *region) spans(since time.Time) bool {
	if g == nil || !g.lost.Load() {
		return false
	}
	at := g.killedAt.Load()
	return at == nil || since.Before(*at)
}

func (g *region) beginUndo() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.undoing = !g.lost.Load()
}

// endUndo reports whether the region was lost amid the rollback, so that what it last said of that may no longer hold.
func (g *region) endUndo() (lost bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	lost, g.undoing = g.undoing && g.lost.Load(), false
	return lost
}

// followToEnd is follow for a rollback that a takeover may pause, or set back.
func (d *drill) followToEnd(ctx context.Context, status *recantpb.Rollback) (_ *recantpb.Rollback, err error) {
	if d.Fault != LoseRegion {
		return d.follow(ctx, status, complete, planning, running)
	}
	id := status.Id
	if status, err = d.follow(ctx, status, complete, planning, running); !d.region.endUndo() {
		return status, err
	}
	if status, err = d.cluster.operator.Rollback(ctx, id); err == nil && status.State == recantpb.RollbackState_ROLLBACK_STATE_PAUSED {
		d.story.say("The takeover has paused the rollback, and %s resumes it", operatorName)
		status, err = d.cluster.operator.ControlRollback(ctx, id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME)
	}
	if err != nil {
		return nil, fmt.Errorf("after the takeover: %w", err)
	}
	return d.follow(ctx, status, complete, planning, running)
}

// noteLoss tells the log what the takeover has lost, and has it check that the cluster flags what was built on that.
func (d *drill) noteLoss(ctx context.Context) error {
	g := &d.region
	if !g.lost.Load() {
		return nil
	}
	ctx, cancel := d.cluster.allow(ctx, d.undoPatience())
	defer cancel()
	page, err := d.cluster.operator.AuditPage(ctx, &recantpb.AuditRequest{From: uint64(g.cut) + 1, Limit: 1})
	if err != nil {
		return fmt.Errorf("asking for the gap: %w", err)
	}
	i := slices.IndexFunc(page.Gaps, func(gap *recantpb.Gap) bool { return gap.Epoch == g.epoch && gap.After <= uint64(g.cut) })
	if i < 0 {
		return fmt.Errorf("wrong answer: an audit from the takeover's cut on names the gaps %v", page.Gaps)
	}
	loss := d.log.Lose(g.cut, check.Version(page.Gaps[i].UpTo), g.takenOver)
	id := fmt.Sprint("rb-recovery-", g.epoch)
	var listed []check.Key
	if _, err = d.cluster.operator.WaitRollback(ctx, id, nil); err == nil {
		lists := make([]check.ConflictList, 1)
		err = d.readConflicts(ctx, id, lists)
		for _, c := range lists[0].Conflicts {
			listed = append(listed, c.Key)
		}
	}
	if err != nil {
		return fmt.Errorf("asking what is built on lost writes: %w", err)
	}
	d.log.RequireFlagged(loss, listed)
	d.report.Lost = &LossReport{Writes: loss.Writes, Answers: loss.Answers, BuiltOn: len(loss.BuiltOn), Flagged: len(listed)}
	return nil
}

// LossReport is what went with the first region.
type LossReport struct {
	// Writes had been acknowledged. Answers showed a lost change, and could not be judged.
	Writes  int `json:"writes"`
	Answers int `json:"answers"`
	// BuiltOn records declared a lost version after the takeover. The cluster has Flagged those, and what was built on them.
	BuiltOn int `json:"built_on"`
	Flagged int `json:"flagged"`
}
