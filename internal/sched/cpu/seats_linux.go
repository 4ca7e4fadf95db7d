package cpu

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// When most cores are busy, Linux often wakes a thread behind another and leaves it there for milliseconds, though a core
// has fallen idle meanwhile. So on a busy node each Go processor has a seat: a core to which its thread is bound.
//
// Nobody hands the cores out. A processor takes the one on which Linux has put it, and gives it up if it has to wait there, as
// for another node or program. So neighbours soon sit apart, and on a crowded machine threads are nearly always free.
// See journal/idle-cores.md.
const (
	reviewEvery = 40 * time.Millisecond
	// A node that uses under busyPart of its processors has no seats.
	busyPart = 0.5
	// A seat is crowded if its threads wait for the core for that part of the time. Helpers and the kernel take about 5%.
	crowdedPart = 0.25
	// A seat outlasts as many bad reviews as it has had good ones, up to mostCredit. So of two on one core, the newer leaves.
	mostCredit = 3
	// A processor that has left a seat waits for up to twice as many reviews each time, until it has kept one.
	longestRest = 64
)

// kernel is what seats need of Linux.
type kernel interface {
	// allowed returns the process's cores, or none if they are unknown.
	allowed() unix.CPUSet
	threads() []int
	// waited returns the time for which one of the process's threads has been runnable and had no core.
	waited(thread int) (_ time.Duration, ok bool)
	bind(thread int, cores unix.CPUSet)
}

type seat struct {
	// thread is zero while the processor has no seat.
	thread, core int
	// waited is the wait on this core since the last review, once the present thread's total is added.
	waited                time.Duration
	credit, rest, backoff int
}

// seating is for one goroutine at a time.
type seating struct {
	kernel
	seats []seat // by processor
	cores unix.CPUSet
	busy  bool
}

// take seats the thread that now has a processor, and is on some core. Go passes processors between threads at will.
func (g *seating) take(processor, thread, core int) {
	s := &g.seats[processor]
	if had := g.seatOf(thread); had >= 0 {
		*s, g.seats[had] = g.seats[had], *s
		return
	}
	if s.thread == 0 {
		taken := slices.ContainsFunc(g.seats, func(other seat) bool { return other.thread != 0 && other.core == core })
		if taken || !g.busy || s.rest > 0 || !g.cores.IsSet(core) {
			return
		}
		s.core, s.waited, s.credit = core, 0, 0
	}
	g.vacate(s)
	if waited, ok := g.waited(thread); ok { // or else it could not tell when to leave
		var one unix.CPUSet
		one.Set(s.core)
		s.thread, s.waited = thread, s.waited-waited
		g.bind(thread, one)
	}
}

func (g *seating) seatOf(thread int) int {
	return slices.IndexFunc(g.seats, func(s seat) bool { return s.thread == thread })
}

func (g *seating) anySeated() bool {
	return slices.ContainsFunc(g.seats, func(s seat) bool { return s.thread != 0 })
}

func (g *seating) vacate(s *seat) {
	if s.thread == 0 {
		return
	}
	if waited, ok := g.waited(s.thread); ok {
		s.waited += waited
		g.bind(s.thread, g.cores)
	}
	s.thread = 0
}

// review ends the seats that have not paid in a period, in which the process used so much CPU time.
func (g *seating) review(period, used time.Duration) {
	g.followCores()
	g.busy = float64(used) > busyPart*float64(period)*float64(len(g.seats))
	for i := range g.seats {
		s := &g.seats[i]
		if s.thread == 0 {
			s.rest = max(s.rest-1, 0)
			continue
		}
		waited, ok := g.waited(s.thread)
		crowded := float64(s.waited+waited) > crowdedPart*float64(period)
		if s.waited = -waited; ok && g.busy && !crowded {
			if s.credit = min(s.credit+1, mostCredit); s.credit == mostCredit {
				s.backoff = 0
			}
		} else if s.credit--; s.credit < 0 {
			g.vacate(s)
			s.backoff = min(max(2*s.backoff, 2), longestRest)
			s.rest = 1 + rand.IntN(s.backoff)
		}
	}
}

// followCores gives every thread the process's cores, if those have changed. Linux does not widen the set of one that was ever bound.
func (g *seating) followCores() {
	cores := g.allowed()
	if cores == g.cores {
		return
	}
	g.cores = cores
	for i := range g.seats {
		g.vacate(&g.seats[i])
	}
	g.freeOthers()
}

// freeOthers is for new threads, which begin with the cores of the one that made them.
func (g *seating) freeOthers() {
	for _, thread := range g.threads() {
		if g.seatOf(thread) < 0 {
			g.bind(thread, g.cores)
		}
	}
}
