package suite

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	// stepPatience is how long an episode waits for the step at which it is aimed.
	stepPatience = 2500 * time.Millisecond
	// reconnectTime lets clients find a recovered node before anything is measured.
	reconnectTime = 300 * time.Millisecond
	// timeRecovery is how long the agreed time may take to heal.
	timeRecovery = 5 * time.Second
)

// episode is one to three faults that are in force together, and their healing.
type episode struct {
	*round
	*rand.Rand
	heals []func() error
	// sequel, if set, runs once the other faults are healed.
	sequel func() error
	// down has the nodes that it has stopped, and mayStop those that have a right to stop themselves.
	down, mayStop map[string]bool
	// measured says that its one fault strikes a whole cluster, so that the promises of availability apply.
	measured bool
	// minority has nodes that it has left with no majority of any shard.
	minority                 []string
	restartsAll, lostForGood bool
	// slightLag says that a clock is behind by too little to make a start wait.
	badClock, slightLag, slowLinks bool
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (e *episode) upTo(limit time.Duration) time.Duration {
	return time.Duration(e.Int64N(int64(limit)))
}

// fork returns a source for another goroutine.
func (e *episode) fork() *rand.Rand { return rand.New(rand.NewPCG(e.Uint64(), 0)) }

func (e *episode) onHeal(heal func()) {
	e.heals = append(e.heals, func() error { heal(); return nil })
}

// repeat calls act, with a pause between calls, until the episode heals.
func (e *episode) repeat(pause time.Duration, act func(i int) error) {
	ctx, stop := context.WithCancel(e.ctx)
	done := make(chan error, 1)
	go func() {
		var err error
		for i := 0; err == nil && ctx.Err() == nil; i++ {
			err = act(i)
			wait.Sleep(ctx, pause)
		}
		done <- err
	}()
	e.heals = append(e.heals, func() error { stop(); return <-done })
}

func (e *episode) kill(name string) error {
	e.down[name] = true
	return e.Kill(name)
}

func (e *episode) start(name string) error {
	if e.mayStop[name] { // it waits for room
		return nil
	}
	delete(e.down, name)
	e.disks.noteStart(name)
	return e.Start(e.ctx, name, 0)
}

// play runs an episode whose main fault is given. status is from a whole cluster, or nil if the last
// episode was not waited out; it returns the same for the next.
func (e *episode) play(main fault, alone bool, status *pb.StatusResponse) (*pb.StatusResponse, error) {
	faults := e.accompany(main, alone)
	e.measured = len(faults) == 1 && status != nil && !e.splits()
	hold := 200*time.Millisecond + e.upTo(2500*time.Millisecond)
	if e.measured {
		wait.Sleep(e.ctx, reconnectTime)
		hold = max(hold, 1500*time.Millisecond)
		if slices.Contains(main.alone, history.Failover) {
			hold = check.FailoverLimit + 200*time.Millisecond + e.upTo(time.Second)
		}
	}
	hurry := e.IntN(4) == 0
	victim, aim := e.aim(status)

	began, injected, rebuilt := time.Now(), Total(e.result.Faults), e.rebuilds()
	var err error
	if e.splits() {
		err = e.doubleGroups()
	}
	for _, f := range faults {
		target := victim
		if f.name != main.name {
			target = pick(e.Rand, e.names...)
		}
		err = errors.Join(err, e.inject(f, target, aim))
		hurry = hurry && !f.family.needsWhole()
	}
	e.measured = e.measured && Total(e.result.Faults) > injected
	window := history.Window{From: time.Now(), Nodes: []string{victim}, Label: main.name}
	wait.Sleep(e.ctx, hold)
	window.To = time.Now()
	if len(e.minority) > 0 {
		e.windows = append(e.windows, history.Window{Kind: history.Minority, From: window.From, To: window.To, Nodes: e.minority, Label: main.name})
	}
	if err = errors.Join(err, e.heal()); err == nil && e.sequel != nil {
		err = e.sequel()
	}

	// With every node restarting, the first to meet take the earliest of clocks that nearly agree. Over slow
	// links they know each other's only to within a round trip.
	noTrueTime := e.restartsAll && (e.slightLag || e.badClock && e.slowLinks)
	if status = nil; err == nil && (!hurry || noTrueTime) {
		status, err = e.recover(false)
	}
	if noTrueTime {
		wait.Sleep(e.ctx, timeRecovery)
		e.windows = append(e.windows, history.Window{Kind: history.NoTrueTime, From: began, To: time.Now(), Label: main.name})
	}
	for _, window.Kind = range main.alone {
		switch {
		case !e.measured:
		case window.Kind == history.CleanStop: // the stop itself, and the return too
			e.noteCleanStop(began, rebuilt, main.name, victim)
		default:
			e.windows = append(e.windows, window)
		}
	}
	return status, err
}

// accompany returns the episode's faults, in the order in which they begin.
func (e *episode) accompany(main fault, alone bool) []fault {
	chosen := map[family]fault{main.family: main}
	n := pick(e.Rand, 0, 0, 1, 2)
	if e.options.Moving { // a move is most worth disturbing
		n *= 3
	}
	for ; n > 0 && !alone; n-- {
		if f := pick(e.Rand, e.faults...); !f.family.needsWhole() && f.family != main.family {
			chosen[f.family] = f
		}
	}
	return slices.SortedFunc(maps.Values(chosen), func(a, b fault) int { return int(a.family - b.family) })
}

// aim chooses a victim and a moment, and says how.
func (e *episode) aim(status *pb.StatusResponse) (victim, how string) {
	victim, how = pick(e.Rand, e.names...), "any node"
	group, name, lag := e.IntN(max(len(e.layout.Groups), e.askedGroups)), pick(e.Rand, workload.Steps()...), e.upTo(15*time.Millisecond)
	if name == workload.StepCancel || name == workload.StepResume { // these are rare, and running is what matters most
		name = pick(e.Rand, name, workload.StepRunning)
	}
	if atStep := e.IntN(2) == 0; status == nil {
		return victim, how
	} else if victim, how = status.Groups[group].Leader, "a leader"; !atStep {
		return victim, how
	}
	step, reached := e.awaitStep(name, stepPatience, 0)
	if !reached {
		return victim, how
	}
	if step.Rollback != "" {
		victim, how = groupOf(status, "_rollback/"+step.Rollback).Leader, "the driver"
	}
	wait.Sleep(e.ctx, lag)
	return victim, how + " at " + name
}

func (e *episode) inject(f fault, victim, aim string) error {
	e.logf("%s: %s (aimed at %s)", f.name, victim, aim)
	err := f.inject(e, victim)
	if errors.Is(err, errNothingToDo) {
		e.logf("  %v", err)
		return nil
	}
	e.result.Faults[f.name]++
	e.result.Aims[aim]++
	if err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	return nil
}

// heal ends the faults, and starts the nodes that are down, all at once.
func (e *episode) heal() error {
	e.logf("healing")
	var err error
	for _, heal := range slices.Backward(e.heals) {
		err = errors.Join(err, heal())
	}
	errs := make([]error, len(e.names))
	var starting sync.WaitGroup
	for i, name := range e.names {
		if e.mayStop[name] { // it may be on its way down
			e.down[name] = true
			err = errors.Join(err, e.Kill(name))
		}
		running, runningErr := e.Running(name)
		if err = errors.Join(err, runningErr); running {
			continue
		}
		if !e.down[name] {
			e.incidentf("%s stopped by itself", name)
		}
		e.disks.noteStart(name)
		starting.Go(func() { errs[i] = e.Start(e.ctx, name, 0) })
	}
	starting.Wait()
	return errors.Join(err, errors.Join(errs...))
}
