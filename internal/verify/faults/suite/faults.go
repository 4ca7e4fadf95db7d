package suite

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
)

const year = 365 * 24 * time.Hour

// A fault is one thing that can go wrong.
type fault struct {
	name string
	// An episode has at most one fault of each family, and they begin in the families' order.
	family family
	// alone lists the windows that apply while it is the only fault.
	alone []history.WindowKind
	// inject makes it happen, to the victim if it takes one node. It registers its own healing.
	inject func(e *episode, victim string) error
	needs  func(Options) bool
}

type family int

const (
	memberFamily family = iota
	diskFamily
	archiveFamily
	clockFamily
	networkFamily
	processFamily
)

// needsWhole says that a fault of the family comes only as an episode's main one, on a whole cluster.
func (f family) needsWhole() bool { return f <= diskFamily }

func moving(o Options) bool     { return o.Moving }
func fixed(o Options) bool      { return !o.Moving }
func privileged(o Options) bool { return o.Privileged }
func smallDisks(o Options) bool { return o.SmallDisks }

func archiving(o Options) bool { return o.Archive }

func sealing(o Options) bool { return (o.SmallSegments || o.Archive) && !o.Moving }

func fiveReplicas(o Options) bool { return o.Replicas == 5 && !o.Moving }

func allFaults() []fault {
	failover := []history.WindowKind{history.Failover}
	cutOff := []history.WindowKind{history.Failover, history.Minority}
	badClock := []history.WindowKind{history.BadClock}
	return []fault{
		{"kill", processFamily, failover, killing(1, false), nil},
		{"kill two", processFamily, nil, killing(2, false), nil},
		{"kill all", processFamily, nil, killing(everyNode, false), nil},
		{"power loss", processFamily, failover, killing(1, true), nil},
		{"power loss of two", processFamily, nil, killing(2, true), nil},
		{"power loss of all", processFamily, nil, killing(everyNode, true), nil},
		{"kill during recovery", processFamily, nil, (*episode).killRepeatedly, nil},
		{"clean stop", processFamily, []history.WindowKind{history.CleanStop}, (*episode).stopCleanly, nil},
		{"rolling restart", processFamily, nil, (*episode).restartInTurn, fixed},
		{"pause", processFamily, failover, (*episode).pause, nil},
		{"slow node", processFamily, failover, (*episode).stutter, nil},
		{"weak node", processFamily, nil, (*episode).weaken, smallNodes},
		{"crowd", processFamily, nil, (*episode).crowd, smallNodes},

		{"isolation", networkFamily, cutOff, cutting(bothWays), nil},
		{"one-way cut, outward", networkFamily, cutOff, cutting(between), nil},
		{"one-way cut, inward", networkFamily, cutOff, cutting(func(a, b []string) []direction { return between(b, a) }), nil},
		{"partial partition", networkFamily, failover, (*episode).cutOneLink, nil},
		{"split", networkFamily, nil, (*episode).split, nil},
		{"flapping links", networkFamily, nil, (*episode).flap, nil},
		{"delay", networkFamily, failover, (*episode).delay, nil},
		{"connection resets", networkFamily, nil, (*episode).resetConnections, nil},
		{"packet loss", networkFamily, nil, mangling("drop"), privileged},
		{"duplicate packets", networkFamily, nil, mangling("dup to 127.0.0.1 device lo"), privileged},

		{"archive unmounted", archiveFamily, nil, (*episode).unmountArchive, archiving},
		{"archive garbled", archiveFamily, nil, (*episode).garbleArchive, archiving},

		{"clock skew", clockFamily, badClock, (*episode).skewClock, nil},
		{"clock steps", clockFamily, badClock, (*episode).stepClock, nil},
		{"start with a wrong clock", clockFamily, nil, (*episode).startWithWrongClock, nil},

		{"old disk", diskFamily, nil, (*episode).restoreOldDisk, nil},
		{"old disk that could outvote", diskFamily, nil, (*episode).temptOldDisk, fixed},
		{"old machine", diskFamily, nil, (*episode).temptOldMachine, fixed},
		{"power cut and a vouch", diskFamily, nil, (*episode).cutPowerAndVouch, fixed},
		{"reboots beside a dead node", diskFamily, nil, (*episode).rebootInTurn, fiveReplicas},
		{"emptied disk", diskFamily, nil, (*episode).emptyDisk, nil},
		{"crash while healing", diskFamily, nil, (*episode).crashWhileHealing, sealing},
		{"disks replaced in turn", diskFamily, nil, (*episode).replaceDisksInTurn, sealing},
		{"damaged log", diskFamily, nil, damaging("log/*.log"), fixed},
		{"damaged history", diskFamily, nil, damaging("store/history/*/*.seg"), fixed},
		{"damaged rows", diskFamily, nil, damaging("store/rows/*.sst", "store/rows/MANIFEST-*"), fixed},
		{"nearly full disk", diskFamily, failover, filling(1, nearlyFullPercents), smallDisks},
		{"all disks nearly full", diskFamily, nil, filling(everyNode, nearlyFullPercents), smallDisks},
		{"full disk", diskFamily, nil, filling(1, []int64{0}), smallDisks},

		{"join", memberFamily, nil, (*episode).join, moving},
		{"drain", memberFamily, nil, (*episode).drain, moving},
		{"drain called off", memberFamily, nil, (*episode).drainBriefly, moving},
		{"removal", memberFamily, nil, (*episode).remove, moving},
		{"node lost for good", memberFamily, failover, (*episode).loseNode, moving},
		{"zone lost for good", memberFamily, failover, (*episode).loseZone, moving},
	}
}

const everyNode = 1 << 10

// victims returns the victim, and others up to count.
func (e *episode) victims(victim string, count int) []string {
	others := e.others(victim)
	e.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append([]string{victim}, others[:min(count-1, len(others))]...)
}

// killing with powerLoss closes no peer's connection, and takes the mark too.
func killing(count int, powerLoss bool) func(*episode, string) error {
	return func(e *episode, victim string) error {
		victims := e.victims(victim, count)
		if powerLoss && e.lostForGood {
			return errWouldWait
		}
		e.restartsAll = len(victims) == len(e.names)
		if survivors := e.others(victims...); len(survivors) <= len(e.layout.Groups[0])/2 {
			e.minority = survivors
		}
		if powerLoss {
			e.onHeal(e.net.cut(bothWays(victims, e.names)))
		}
		var err error
		for _, name := range victims {
			err = errors.Join(err, e.Signal(name, syscall.SIGKILL))
		}
		for _, name := range victims {
			if err = errors.Join(err, e.kill(name)); powerLoss {
				err = errors.Join(err, e.reboot(name))
			}
		}
		return err
	}
}

// killRepeatedly kills a rebooted node again while it is still finding its feet.
func (e *episode) killRepeatedly(victim string) error {
	if e.lostForGood {
		return errWouldWait
	}
	err := errors.Join(e.kill(victim), e.reboot(victim))
	for range 2 {
		var restart sync.WaitGroup
		restart.Go(func() { _ = e.Start(e.ctx, victim, 0) }) // it fails if the node is killed in time
		time.Sleep(e.upTo(400 * time.Millisecond))
		err = errors.Join(err, e.Kill(victim))
		restart.Wait()
		err = errors.Join(err, e.Kill(victim))
	}
	return err
}

func (e *episode) stopCleanly(victim string) error {
	e.down[victim] = true
	err := e.Stop(e.ctx, victim)
	e.damage.noteExit(e.rebuilds(), time.Now())
	return err
}

// restartInTurn follows the manual: it goes on to the next node once the cluster is whole. Callers of
// a node are excused only during its own turn.
func (e *episode) restartInTurn(victim string) error {
	if !e.measured {
		return fmt.Errorf("%w: a rolling restart is for a sound cluster", errNothingToDo)
	}
	const label = "rolling restart"
	defer e.noteCleanStop(time.Now(), e.rebuilds(), label, e.names...) // for the Go client's calls that span two turns
	for _, name := range e.victims(victim, everyNode) {
		began, rebuilt := time.Now(), e.rebuilds()
		if err := errors.Join(e.stopCleanly(name), e.start(name)); err != nil {
			return err
		}
		if _, err := e.recover(false); err != nil {
			return err
		}
		wait.Sleep(e.ctx, reconnectTime)
		e.noteCleanStop(began, rebuilt, label, name)
	}
	return nil
}

func (e *episode) pause(victim string) error {
	e.heals = append(e.heals, func() error { return e.Signal(victim, syscall.SIGCONT) })
	return e.Signal(victim, syscall.SIGSTOP)
}

// stutter lets a node run for about a tenth of the time.
func (e *episode) stutter(victim string) error {
	stopped := 50*time.Millisecond + e.upTo(500*time.Millisecond)
	e.repeat(stopped/10, func(int) error {
		err := e.Signal(victim, syscall.SIGSTOP)
		time.Sleep(stopped)
		return errors.Join(err, e.Signal(victim, syscall.SIGCONT))
	})
	return nil
}

func cutting(directions func(victim, others []string) []direction) func(*episode, string) error {
	return func(e *episode, victim string) error {
		e.onHeal(e.net.cut(directions([]string{victim}, e.names)))
		return nil
	}
}

func (e *episode) cutOneLink(victim string) error {
	e.onHeal(e.net.cut(bothWays([]string{victim}, e.victims(victim, 2))))
	return nil
}

// split makes two sides, or cuts every link.
func (e *episode) split(victim string) error {
	side := e.victims(victim, len(e.names)/2)
	rest := e.others(side...)
	if len(side) == 1 || e.IntN(3) == 0 {
		side, rest = e.names, e.names
	}
	if len(side) <= len(e.layout.Groups[0])/2 || slices.Equal(side, rest) {
		e.minority = side
	}
	e.onHeal(e.net.cut(bothWays(side, rest)))
	return nil
}

// flap keeps cutting a different third of the directions, for about as long as an election takes.
func (e *episode) flap(string) error {
	random := e.fork()
	e.repeat(0, func(int) error {
		heal := e.net.cut(slices.DeleteFunc(between(e.names, e.names), func(direction) bool { return random.IntN(3) > 0 }))
		time.Sleep(time.Duration(200+random.IntN(900)) * time.Millisecond)
		heal()
		return nil
	})
	return nil
}

func (e *episode) delay(victim string) error {
	directions := pick(e.Rand, bothWays, between)([]string{victim}, e.names)
	delay := pick[time.Duration](e.Rand, 5, 30, 100, 250) * time.Millisecond
	e.logf("  %v on %v", delay, directions)
	e.slowLinks = true
	e.net.slow(directions, delay, delay/2)
	e.onHeal(func() { e.net.slow(directions, 0, 0) })
	return nil
}

func (e *episode) resetConnections(victim string) error {
	directions := bothWays([]string{victim}, e.names)
	e.repeat(50*time.Millisecond+e.upTo(400*time.Millisecond), func(int) error {
		e.net.reset(directions)
		return nil
	})
	return nil
}

// wrongTime returns a clock offset that is small, plausible or absurd.
func (e *episode) wrongTime() time.Duration {
	offset := pick(e.Rand, 60*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond, time.Minute, year, year) * pick[time.Duration](e.Rand, 1, -1)
	e.logf("  the offset %v", offset)
	e.slightLag = e.slightLag || -2*time.Second <= offset && offset < 0
	return offset
}

func (e *episode) skewClock(victim string) error {
	e.badClock = true
	e.heals = append(e.heals, func() error { return e.setClock(victim, 0) })
	return e.setClock(victim, e.wrongTime())
}

func (e *episode) stepClock(victim string) error {
	offsets := []time.Duration{e.wrongTime(), e.wrongTime(), 0, e.wrongTime()}
	err := e.skewClock(victim)
	e.repeat(100*time.Millisecond+e.upTo(700*time.Millisecond), func(i int) error { return e.setClock(victim, offsets[i%len(offsets)]) })
	return err
}

func (e *episode) startWithWrongClock(victim string) error {
	return errors.Join(e.kill(victim), e.skewClock(victim), e.start(victim))
}
