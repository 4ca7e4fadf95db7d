package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// downTime is long enough for the others to take over from a killed node.
	downTime = 2 * time.Second
	// watchedKeys are read over and over to catch a rollback's first reverts.
	watchedKeys = 12
	watchEvery  = time.Millisecond
	// A hindered node runs for runFor between stops of stopFor, which is too short for peers to replace it.
	runFor  = 500 * time.Microsecond
	stopFor = 20 * time.Millisecond
)

// FaultReport is one fault that the drill caused.
type FaultReport struct {
	Kind  Fault    `json:"kind"`
	Nodes []string `json:"nodes"`
	// AtS and BackS are seconds into the measured time.
	AtS   float64 `json:"at_s"`
	BackS float64 `json:"back_s"`
	// MidUndo says that the rollback made reverts both before and after the kill.
	MidUndo bool `json:"mid_undo"`

	at time.Time
}

func (d *drill) faultIsDue() bool {
	return d.Fault != NoFault && !d.region.lost.Load() && !slices.ContainsFunc(d.report.Faults, func(f FaultReport) bool { return f.MidUndo })
}

// withFault runs a rollback, kills nodes as soon as one of its reverts shows, and starts them again.
// A small rollback's groups may all finish within a millisecond of each other, and so before the kill.
// Once that has happened, each try hinders its victim, whose groups then finish last.
func (d *drill) withFault(ctx context.Context, of *undo) (*undo, error) {
	if err := d.serverCPU.sample(ctx, d.cluster); err != nil {
		return nil, err
	}
	watched, before, err := d.watchList(ctx)
	if err != nil {
		return nil, err
	}
	var u *undo
	var fault *FaultReport
	d.region.beginUndo()
	both, bothCtx := errgroup.WithContext(ctx)
	undoing, stop := context.WithCancel(bothCtx)
	both.Go(func() (err error) {
		defer stop()
		u, err = d.rollBack(bothCtx, of)
		return err
	})
	// Nodes take turns, since one that has just come back may lead nothing yet.
	nodes, try := slices.DeleteFunc(slices.Clone(d.cluster.processes.Nodes), func(n local.Node) bool { return d.cluster.processes.Far(n.Name) }), len(d.undos)
	victim := nodes[(d.report.Seed+uint64(try))%uint64(len(nodes))].Name
	watching, seen := context.WithCancel(undoing)
	defer seen()
	var hindering errgroup.Group
	if try > 0 {
		hindering.Go(func() error { return d.hinder(watching, victim) })
	}
	both.Go(func() (err error) {
		reverted := d.awaitRevert(watching, watched, before)
		if reverted && d.Fault == LoseRegion {
			fault, err = d.loseRegion(bothCtx, undoing, func() error { seen(); return hindering.Wait() })
			return err
		}
		seen()
		if err = hindering.Wait(); reverted && err == nil {
			fault, err = d.killAndRestart(bothCtx, victim)
		}
		return err
	})
	if err := both.Wait(); err != nil || fault == nil {
		return u, err
	}

	// The nodes share this machine's clock, so a revert's version says which side of the kill it is on.
	after, err := d.cluster.operator.AuditPage(ctx, &recantpb.AuditRequest{Rollback: u.id, From: uint64(client.VersionAt(fault.at)), Limit: 1})
	if err != nil {
		return nil, fmt.Errorf("looking for reverts after the kill: %w", err)
	}
	fault.MidUndo = len(after.Changes) > 0
	d.report.Faults = append(d.report.Faults, *fault)
	return u, nil
}

// watchList returns bad records that nothing else has touched, and their versions. They are the
// first that the bad job wrote, which a rollback is likeliest to reach first.
func (d *drill) watchList(ctx context.Context) ([]string, []client.Record, error) {
	var keys []check.Key
	for _, k := range d.badKeys {
		if d.mix.spread.marks[k].Load() == markDoomed|markBad && len(keys) < watchedKeys {
			keys = append(keys, k)
		}
	}
	watched := d.names.keys(keys)
	records, err := d.cluster.operator.GetMany(ctx, watched)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the records to watch: %w", err)
	}
	return watched, records, nil
}

// awaitRevert reports whether it saw a new revert before ctx ended. It reads each key by itself, so
// that no group's answer waits for another's.
func (d *drill) awaitRevert(ctx context.Context, watched []string, before []client.Record) bool {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for i, key := range watched {
		go func() {
			for sleep(ctx, watchEvery) == nil {
				// A cluster that fails will fail the rollback too.
				if record, err := d.cluster.operator.Get(ctx, key); err == nil && record.Actor == operatorName && record.Version != before[i].Version {
					stop(errReverted)
				}
			}
		}()
	}
	<-ctx.Done()
	return errors.Is(context.Cause(ctx), errReverted)
}

var errReverted = errors.New("a watched record was reverted")

// hinder stops a node for most of the time until ctx ends, and leaves it running.
func (d *drill) hinder(ctx context.Context, node string) error {
	for sleep(ctx, runFor) == nil {
		if err := d.cluster.processes.Signal(node, syscall.SIGSTOP); err != nil {
			return err
		}
		_ = sleep(ctx, stopFor)
		if err := d.cluster.processes.Signal(node, syscall.SIGCONT); err != nil {
			return err
		}
	}
	return nil
}

// killAndRestart starts the nodes again even if ctx ends, since the cluster may not be the drill's own.
func (d *drill) killAndRestart(ctx context.Context, victim string) (*FaultReport, error) {
	processes, fault := d.cluster.processes, &FaultReport{Kind: d.Fault}
	for _, node := range processes.Nodes {
		if d.Fault == KillAll || node.Name == victim {
			fault.Nodes = append(fault.Nodes, node.Name)
		}
	}
	for _, name := range fault.Nodes {
		if err := processes.Signal(name, syscall.SIGKILL); err != nil {
			return nil, err
		}
		d.serverCPU.restarted(name)
	}
	fault.at = time.Now()
	d.story.say("The first reverts are in. kill -9 %s", strings.Join(fault.Nodes, ", "))

	interrupted := sleep(ctx, downTime)
	var starts errgroup.Group // together, since a node that starts alone waits for its peers
	for _, name := range fault.Nodes {
		starts.Go(func() error { return processes.Start(context.WithoutCancel(ctx), name, 0) })
	}
	if err := starts.Wait(); err != nil {
		return nil, fmt.Errorf("after the kill: %w", err)
	}
	d.story.say("Started %s again", strings.Join(fault.Nodes, ", "))
	fault.AtS, fault.BackS = fault.at.Sub(d.start).Seconds(), time.Since(d.start).Seconds()
	return fault, interrupted
}
