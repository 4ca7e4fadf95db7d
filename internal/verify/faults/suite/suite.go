// Package suite runs a cluster of real processes through faults under load, and judges what its
// clients saw. A seed fixes the order of the faults and their parameters, but not the timing.
//
// It stays within what the promises allow: one disk at a time loses data, and the cluster is whole
// again before the next does; one clock at a time is wrong. Only a round with Gap goes further, and then recovers.
package suite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	// ClockTolerance is how far from true time a version may be.
	ClockTolerance = 20 * time.Millisecond
	// Patience is how long a healed cluster has to recover, or to finish a rollback.
	Patience = time.Minute
	calmTime = 5 * time.Second
)

// Options describes one round: a new cluster, a stretch with no fault, and then episodes of faults.
type Options struct {
	// Dir is a new folder for the cluster, its logs, faults.log and the history's logs.
	Dir string
	// Binary is the program that nodes run. Empty means this one.
	Binary          string
	Nodes, Replicas int
	// BasePort is zero for any free ports.
	BasePort int
	Seed     uint64
	Mix      workload.Mix
	// Faults is how many to inject, drawn at random from Only, or if that is empty from all.
	Faults int
	Only   []string
	// Script, in place of those, names faults to inject in order, each alone on a whole cluster.
	Script []string
	// Privileged says that this process is root in network and mount namespaces of its own.
	Privileged bool
	// SmallDisks puts the data on file systems in memory that can be filled. It needs Privileged.
	SmallDisks bool
	// SmallCaches leaves the nodes so little memory that most heads and values come from their files.
	SmallCaches bool
	// SmallNodes budget for one core and lead several groups each, so that a crowd can overload one, and a weak one can be relieved.
	SmallNodes bool
	// DirectReads has the nodes read as they do once their stores have outgrown the memory.
	DirectReads bool
	// SmallSegments has a round seal hundreds of segments, so that a new replica has history to fetch after it votes.
	SmallSegments bool
	// Archive has history leave the nodes' disks, in small segments, a few seconds after it is written.
	Archive bool
	// Restore takes backups during the faults. It then restores the last into more groups, in the midst of
	// a rollback, and injects as many faults again. It does not go with SmallDisks.
	Restore bool
	// Direct, with Restore, gives some of the backups images, and has the nodes load the last into as many groups. It implies SmallSegments.
	Direct bool
	// Gap ends the faults by destroying all disks but one that has fallen behind. It then recovers the cluster, and
	// injects as many faults again. Every node must have every shard, and it does not go with Restore.
	Gap bool
	// Region gives the cluster a standby, 80 ms away. The faults end with the loss of all other nodes, and the standby takes over
	// and gets as many again. Its links cannot be cut. It goes with none of Restore, Gap and Moving.
	Region bool
	// Moving makes the main faults changes of membership, in a cluster of three zones. Its links cannot be cut.
	Moving bool
	// SplitInto starts the cluster with one group. Each episode then doubles the groups as its faults begin, until there are so many.
	SplitInto int
}

// Result is what came of a round.
type Result struct {
	// Faults counts the faults by name, and Aims by what they were aimed at.
	Faults, Aims map[string]int
	// Incidents are crashes, hangs and faults that could not be carried out.
	Incidents []string
	Report    *check.Report
	Changes   int
	Rollbacks int
	// Vouches counts those that the cluster needed after a lost disk had met reboots.
	Vouches int
	// Refills counts the fenced nodes that were emptied, as they had kept their data for an operator's order.
	Refills int
	// Evicted counts the segments that were missing from the nodes' disks at the end, in a round with Archive.
	Evicted int
	// Groups is how many there were at the end.
	Groups int
	Took   time.Duration
	// WorstStall is the longest that this process was kept from running. It tells a busy machine
	// from a slow cluster, and excuses nothing.
	WorstStall time.Duration
}

// Err describes the incidents and violations, or is nil if there were none.
func (r *Result) Err() error {
	var err error
	for _, incident := range r.Incidents {
		err = errors.Join(err, errors.New(incident))
	}
	return errors.Join(err, r.Report.Err())
}

// round is the state of Run. Only the goroutine that injects faults changes it.
type round struct {
	options Options
	*rig
	ctx     context.Context
	log     *log.Logger
	faults  []fault
	result  *Result
	windows []history.Window
	// unlucky is the node whose files may be damaged.
	unlucky string
	damage  hiddenDamage
	disks   suspectDisks
	// askedGroups is how many groups the cluster was last told to split into.
	askedGroups int
	// restored says that the rig is the second of a round with Restore.
	restored bool
	// withheld is the step that the first rig's traffic stopped short of.
	withheld workload.Step
	// survivor is the node whose disk a round with Gap has kept, and safe a moment up to which that has everything.
	survivor string
	safe     time.Time
	// wanted is the step at which the next fault is aimed, if any.
	wanted atomic.Pointer[wantedStep]
	// imaged says that some backup has been given images.
	imaged bool
}

type wantedStep struct {
	name    string
	reached chan workload.Step
	// delay holds up the caller who is about to take it.
	delay time.Duration
}

// Run plays one round. An error means that it could not be set up; what went wrong in it is in the result.
func Run(ctx context.Context, o Options) (result *Result, err error) {
	r := &round{options: o, ctx: ctx, result: &Result{Faults: map[string]int{}, Aims: map[string]int{}}}
	if r.faults, err = o.usableFaults(); err != nil {
		return nil, err
	}
	groups := min(o.SplitInto, 1)
	if o.SmallNodes {
		groups = cmp.Or(groups, smallNodeGroups)
	}
	r.rig, err = newRig(ctx, o, local.Options{Dir: o.Dir, Groups: groups})
	defer func() { err = errors.Join(err, r.close()) }()
	if err != nil {
		return nil, err
	}
	logFile, err := os.Create(filepath.Join(o.Dir, "faults.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	r.log = log.New(logFile, "", log.Ltime|log.Lmicroseconds|log.LUTC)
	if err := r.makeReady(); err != nil {
		return nil, err
	}

	config := workload.Config{
		Nodes: r.workloadNodes(), Members: func() []workload.Node { return r.workloadNodes() }, Token: r.Token, Seed: o.Seed, Mix: o.Mix,
		Faults: r.playAll, OnStep: r.onStep, Patience: Patience, ClockTolerance: ClockTolerance,
	}
	if o.Restore {
		config.Faults, config.Restore = r.playWithBackups, r.restore
	}
	if o.Gap {
		config.Faults, config.Restore, config.Loses = r.playUntilLoss, r.recoverWithGap, true
	}
	if o.Region {
		config.Faults, config.Restore, config.Loses = r.playUntilRegionIsLost, r.takeOver, true
	}
	h, err := workload.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := r.findCrashes(); err != nil {
		return nil, err
	}
	if h.Unsettled != "" {
		r.dumpGoroutines()
	}
	if err := r.Down(ctx); err != nil {
		return nil, err
	}
	if o.Archive {
		r.countEvicted()
	}
	r.result.Report, r.result.Changes, r.result.Rollbacks = check.All(h), len(h.Ledger), len(h.Listed)
	return r.result, h.WriteLogs(o.Dir)
}

// makeReady waits until a new cluster has no cause left for an election.
func (r *round) makeReady() error {
	if r.options.Moving {
		if err := r.shortenDelay(); err != nil {
			return err
		}
	}
	if r.options.Archive {
		if err := r.useArchive(); err != nil {
			return err
		}
	}
	_, err := r.recover(true)
	return err
}

func (o Options) usableFaults() ([]fault, error) {
	named := slices.Concat(o.Only, o.Script)
	faults := allFaults()
	for _, name := range named {
		if !slices.ContainsFunc(faults, func(f fault) bool { return f.name == name }) {
			return nil, fmt.Errorf("there is no fault named %q", name)
		}
	}
	faults = slices.DeleteFunc(faults, func(f fault) bool {
		return f.needs != nil && !f.needs(o) || (o.Moving || o.Region) && f.family == networkFamily || len(named) > 0 && !slices.Contains(named, f.name)
	})
	if len(faults) == 0 || len(o.Script) > 0 && len(faults) < len(slices.Compact(slices.Sorted(slices.Values(named)))) {
		return nil, fmt.Errorf("the faults %q need privileges, small disks or another kind of cluster", named)
	}
	return faults, nil
}

// playAll injects the round's faults. It stops at the first from which the cluster does not recover.
func (r *round) playAll(ctx context.Context) []history.Window {
	began := time.Now()
	stopWatching := r.watchStalls()
	defer func() {
		r.result.WorstStall, r.result.Took = max(r.result.WorstStall, stopWatching()), r.result.Took+time.Since(began)
	}()
	wait.Sleep(ctx, calmTime)
	r.windows = []history.Window{{Kind: history.Calm, From: began, To: time.Now(), Label: "no fault"}}

	earlier := Total(r.result.Faults)
	seed := r.options.Seed + uint64(earlier)<<32 // a restored cluster gets other faults
	random := rand.New(rand.NewPCG(seed, 0))
	r.unlucky = pick(random, r.names...)
	mains := r.faults
	if r.options.Moving {
		mains = slices.DeleteFunc(slices.Clone(mains), func(f fault) bool { return !f.family.needsWhole() })
	}
	status, err := r.recover(false)
	for i := 0; err == nil && ctx.Err() == nil && (i < len(r.options.Script) || Total(r.result.Faults) < earlier+r.options.Faults); i++ {
		main, scripted := pick(random, mains...), i < len(r.options.Script)
		if scripted {
			main = r.faults[slices.IndexFunc(r.faults, func(f fault) bool { return f.name == r.options.Script[i] })]
		}
		if status == nil && (scripted || main.family.needsWhole()) {
			if status, err = r.recover(false); err != nil {
				break
			}
		}
		e := &episode{round: r, Rand: rand.New(rand.NewPCG(seed, uint64(i+1))), down: map[string]bool{}, mayStop: map[string]bool{}}
		status, err = e.play(main, scripted, status)
	}
	if err == nil {
		status, err = r.recover(false)
		r.result.Groups = len(status.GetGroups())
	}
	if err != nil {
		r.incidentf("%v", err)
	}
	return r.windows
}

// Total adds up counts.
func Total(counts map[string]int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

// recover waits until the cluster is whole.
func (r *round) recover(preferredLeaders bool) (*pb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(r.ctx, Patience)
	var operator sync.WaitGroup
	if r.disks.mayNeedVouch() {
		operator.Go(func() { r.vouchIfAsked(ctx) })
	}
	var refillErr error
	if r.disks.leftOut != "" {
		operator.Go(func() { refillErr = r.refillIfAsked(ctx, r.disks.leftOut) })
	}
	status, err := r.awaitWhole(ctx, preferredLeaders)
	cancel()
	operator.Wait()
	if err = errors.Join(err, refillErr); err != nil {
		return nil, fmt.Errorf("the healed cluster did not recover: %w", err)
	}
	r.disks.noteWhole()
	r.logf("whole")
	return status, nil
}

func (r *round) logf(format string, args ...any) { r.log.Printf(format, args...) }

func (r *round) incidentf(format string, args ...any) {
	r.logf("INCIDENT: "+format, args...)
	r.result.Incidents = append(r.result.Incidents, history.Clock(time.Now())+" "+fmt.Sprintf(format, args...))
}

func (r *round) onStep(step workload.Step) {
	if w := r.wanted.Load(); w != nil && w.name == step.Name && r.wanted.CompareAndSwap(w, nil) {
		w.reached <- step
		time.Sleep(w.delay)
	}
}

func (r *round) awaitStep(name string, patience, delay time.Duration) (step workload.Step, reached bool) {
	w := &wantedStep{name, make(chan workload.Step, 1), delay}
	r.wanted.Store(w)
	defer r.wanted.Store(nil)
	select {
	case step = <-w.reached:
		return step, true
	case <-time.After(patience):
		return step, false
	}
}

// findCrashes catches a panic that a later kill or restart would hide.
func (r *round) findCrashes() error {
	for _, n := range r.Nodes {
		name := n.Name
		text, err := os.ReadFile(r.LogPath(name))
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			crash := bytes.HasPrefix(line, []byte("panic:")) || bytes.HasPrefix(line, []byte("fatal error:")) || bytes.Contains(line, []byte("DATA RACE"))
			// Stopping is the right answer to a write that fails.
			if crash && !bytes.Contains(line, []byte(syscall.ENOSPC.Error())) {
				r.incidentf("%s crashed: %.300s", name, bytes.TrimSpace(line))
				break
			}
		}
	}
	return nil
}

// dumpGoroutines ends the nodes with their stacks in their logs.
func (r *round) dumpGoroutines() {
	for _, name := range r.names {
		if err := r.Signal(name, syscall.SIGQUIT); err != nil {
			r.logf("%v", err)
		}
	}
}

// watchStalls logs each time that a short sleep takes long, until stop is called.
func (r *round) watchStalls() (stop func() (worst time.Duration)) {
	const nap, notable = 5 * time.Millisecond, 100 * time.Millisecond
	ctx, cancel := context.WithCancel(r.ctx)
	result := make(chan time.Duration)
	go func() {
		var worst time.Duration
		for ctx.Err() == nil {
			began := time.Now()
			time.Sleep(nap)
			stall := time.Since(began) - nap
			if worst = max(worst, stall); stall > notable {
				r.logf("(the suite itself stalled for %v)", stall)
			}
		}
		result <- worst
	}()
	return func() time.Duration { cancel(); return <-result }
}
