package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// hearingTime is how long a node that starts is given to hear the other clocks.
const hearingTime = time.Second

// storm starts random faults, which overlap. Each runs in a goroutine and undoes itself.
type storm struct {
	*world
	// frail machines are the only ones whose disks lose synced data. They are a minority of any group,
	// which is all that the promises cover.
	frail []*machine
	// settledAt has, for each machine, a place in the diary. It has got over every reboot and loss before that.
	settledAt sync.Map
	// adrift is the machine whose clock goes wrong.
	adrift *machine
	// busy marks the machines whose process some fault is in charge of.
	busy map[*machine]*atomic.Bool

	// inForce counts the faults that have not been undone, apart from the wrong clock.
	inForce   atomic.Int32
	lastStart atomic.Pointer[time.Time]

	firstSlightLag, firstWrongClock, firstDelay, firstBlindStart first
}

// episode is one fault, with its own random numbers.
type episode struct {
	*storm
	*rand.Rand
}

type fault struct {
	name string
	run  func(episode)
}

func (f fault) String() string { return f.name }

var allFaults = []fault{
	{"partition", episode.partition},
	{"one-way partition", episode.oneWayPartition},
	{"partial partition", episode.partialPartition},
	{"stall", episode.stall},
	{"reset", episode.reset},
	{"delay", episode.delay},
	{"clock", episode.stepClock},
	{"slow disk", episode.slowDisk},
	{"full disk", episode.fullDisk},
	{"clean stop", episode.cleanStop},
	{"crash", episode.crash},
	{"crash at a write", episode.crashAtAWrite},
	{"blackout", episode.blackout},
	{"failed write", episode.failedWrite},
	{"old disk", episode.oldDisk},
	{"empty disk", episode.emptyDisk},
	{"damage", episode.damage},
	{"old machine", episode.oldMachine},
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func shuffled[T any](rng *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func upTo(rng *rand.Rand, d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }

// rage starts faults for a while, at random times and on cue, and returns when all have been undone.
func (w *world) rage(rng *rand.Rand, faults []fault, length time.Duration, cues <-chan struct{}) []history.Window {
	s := &storm{world: w, frail: shuffled(rng, w.machines)[:w.replicas/2], adrift: pick(rng, w.machines...), busy: map[*machine]*atomic.Bool{}}
	for _, m := range w.machines {
		s.busy[m] = new(atomic.Bool)
	}
	var episodes sync.WaitGroup
	gap := pick(rng, 600*time.Millisecond, 1200*time.Millisecond, 2400*time.Millisecond)
	for end := time.Now().Add(length); time.Now().Before(end); {
		select {
		case <-time.After(upTo(rng, gap)):
		case <-cues:
			time.Sleep(upTo(rng, 10*(w.latency+w.syncTime)))
		}
		f, e := pick(rng, faults...), episode{s, rand.New(rand.NewPCG(rng.Uint64(), 0))}
		if last := s.lastStart.Load(); last != nil && time.Since(*last) < hearingTime {
			s.firstBlindStart.note()
		}
		s.inForce.Add(1)
		episodes.Go(func() { f.run(e); s.inForce.Add(-1) })
	}
	episodes.Wait()
	w.logf("healed")
	s.putOperatorOnCall()
	return s.noTrueTime()
}

// noTrueTime returns the stretch in which a node that started beside a wrong clock may have had no way
// to outvote it. Of two clocks that nearly agree, it takes the earlier. Over slow links, it cannot
// tell a wrong clock from a packet that is late. A start is blind only if another fault
// meets it, so a node that restarts alone must keep true time whatever the clocks say.
func (s *storm) noTrueTime() []history.Window {
	from := onceAll(&s.firstSlightLag, &s.firstBlindStart)
	if slow := onceAll(&s.firstWrongClock, &s.firstDelay, &s.firstBlindStart); from == nil || slow != nil && slow.Before(*from) {
		from = slow
	}
	if from == nil {
		return nil
	}
	s.awaitHealth()
	time.Sleep(3 * time.Second) // the time is stepped once most clocks have called for it for half as long
	return []history.Window{{Kind: history.NoTrueTime, From: *from, To: time.Now()}}
}

// first is when something first happened, or nil.
type first struct{ atomic.Pointer[time.Time] }

func (f *first) note() { f.CompareAndSwap(nil, new(time.Now())) }

// onceAll returns when the last of some things first happened, or nil if one never did.
func onceAll(things ...*first) (last *time.Time) {
	for _, f := range things {
		at := f.Load()
		if at == nil {
			return nil
		}
		if last == nil || at.After(*last) {
			last = at
		}
	}
	return last
}

// span is a fault's length: shorter than a heartbeat, about an election, or several.
func (e episode) span() time.Duration {
	return upTo(e.Rand, pick(e.Rand, 100*time.Millisecond, time.Second, time.Second, 3*time.Second))
}

func (e episode) last(undo func()) {
	time.Sleep(e.span())
	undo()
}

func (e episode) anyMachine() *machine { return pick(e.Rand, e.machines...) }

func (e episode) sides() (side, other []*machine) {
	machines, n := shuffled(e.Rand, e.machines), 1+e.IntN(len(e.machines)-1)
	return machines[:n], machines[n:]
}

// partition sometimes breaks the connections too. Then the majority elects at once, and a deposed
// leader has the longest time in which to do harm.
func (e episode) partition() {
	side, other := e.sides()
	heal := e.cut(side, other)
	if e.IntN(2) == 0 {
		e.resetBetween(side, other)
	}
	e.last(heal)
}

func (e episode) oneWayPartition() { e.last(e.cutOneWay(e.sides())) }

func (e episode) partialPartition() {
	side, other := e.sides()
	e.last(e.cut(side[:1], other[:1]))
}

// stall is what a paused machine looks like to everyone else, callers included.
func (e episode) stall() {
	m := e.anyMachine()
	e.last(both(e.isolate(m), both(e.network.Cut(m.host, clientHost), e.network.Cut(clientHost, m.host))))
}

func (e episode) reset() {
	side, other := e.sides()
	e.resetBetween(side, other)
	e.network.Reset(side[0].host, clientHost)
}

func (e episode) resetBetween(side, other []*machine) {
	e.logf("reset %v <-> %v", side, other)
	for _, a := range side {
		for _, b := range other {
			e.network.Reset(a.host, b.host)
		}
	}
}

func (e episode) delay() {
	side, other := e.sides()
	d := pick(e.Rand, 20*time.Millisecond, 150*time.Millisecond, 700*time.Millisecond)
	e.logf("delay %s -> %v by up to %v", side[0], other, d)
	e.firstDelay.note()
	heal := func() {}
	for _, to := range other {
		heal = both(heal, e.network.Delay(side[0].host, to.host, d))
	}
	e.last(heal)
}

// stepClock is not undone: one wrong clock must do no harm for as long as it lasts.
func (e episode) stepClock() {
	skew := pick(e.Rand, 0, 500*time.Millisecond, time.Minute, 365*24*time.Hour) * pick[time.Duration](e.Rand, -1, 1)
	e.logf("%s: the clock is off by %v", e.adrift, skew)
	e.adrift.skew.Store(int64(skew))
	if skew != 0 {
		e.firstWrongClock.note()
	}
	if -2*time.Second <= skew && skew < 0 {
		e.firstSlightLag.note()
	}
}

func (e episode) slowDisk() {
	m, t := e.anyMachine(), pick(e.Rand, 50*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	e.logf("%s: syncs take up to %v", m, t)
	m.disk.SetSyncTime(t)
	e.last(func() { m.disk.SetSyncTime(e.syncTime) })
}

func (e episode) fullDisk() {
	m, free := e.anyMachine(), pick[uint64](e.Rand, nearlyFull, quiteFull)
	e.logf("%s: %d MiB free", m, free>>20)
	m.disk.SetFree(free)
	e.last(func() { m.disk.SetFree(roomy) })
}

// takeDown has end stop a machine's process, and starts another later. It leaves a busy machine alone.
func (e episode) takeDown(m *machine, end func(*machine)) {
	if e.busy[m].Swap(true) {
		return
	}
	end(m)
	e.noteIfSettled(m)
	e.last(m.start)
	e.busy[m].Store(false)
	e.lastStart.Store(new(time.Now()))
	if e.inForce.Load() > 1 || slices.ContainsFunc(e.machines, func(other *machine) bool { return e.busy[other].Load() }) {
		e.firstBlindStart.note()
	}
}

func (e episode) cleanStop() { e.takeDown(e.anyMachine(), (*machine).stop) }

func (e episode) keptPercent() int { return pick(e.Rand, 0, 0, 50, 90) }

func (e episode) crash() {
	e.takeDown(e.anyMachine(), func(m *machine) {
		if e.IntN(2) == 0 {
			m.kill()
		} else {
			m.losePower(e.keptPercent())
		}
	})
}

// crashAtAWrite lands inside checkpoints, copies and recovery, which take no simulated time.
func (e episode) crashAtAWrite() {
	e.takeDown(e.anyMachine(), func(m *machine) {
		for e.crashSoon(m); e.IntN(3) == 0; e.crashSoon(m) {
			m.start()
		}
	})
}

func (e episode) crashSoon(m *machine) {
	kept, powerFails, dir := e.keptPercent(), e.IntN(2) == 0, pick(e.Rand, dataDir, historyDir, rowsDir)
	var left atomic.Int64
	left.Store(1 + e.Int64N(40))
	var struck atomic.Bool
	strike := func() {
		switch {
		case struck.Swap(true):
		case powerFails:
			m.losePower(kept)
		default:
			m.killAtOnce()
		}
	}
	m.disk.Trap(func(op simdisk.Op) error {
		if strings.HasPrefix(op.Path, dir) && left.Add(-1) == 0 {
			e.logf("%s: about to %s %s", m, op.Kind, op.Path)
			strike()
		}
		return nil
	})
	m.process.Load().exitsWithin(time.Second)
	strike()
}

// blackout is the only fault that shows whether an acknowledged write had been synced.
func (e episode) blackout() {
	var wg sync.WaitGroup
	for _, m := range e.machines {
		own := episode{e.storm, rand.New(rand.NewPCG(e.Uint64(), 0))}
		wg.Go(func() { own.takeDown(m, func(m *machine) { m.losePower(own.keptPercent()) }) })
	}
	wg.Wait()
}

// failedWrite spares Pebble's own files: it answers a failure there with a panic, which would end every node.
func (e episode) failedWrite() {
	e.takeDown(e.anyMachine(), func(m *machine) {
		errno, dir := pick(e.Rand, syscall.EIO, syscall.ENOSPC), pick(e.Rand, logDir, historyDir)
		kind := pick(e.Rand, simdisk.Write, simdisk.Sync)
		failed := m.failOnce(errno, func(op simdisk.Op) bool { return op.Kind == kind && strings.HasPrefix(op.Path, dir) })
		select {
		case <-time.After(time.Second):
		case <-failed:
			if dir == logDir { // a failure in history may only have spoiled a copy
				m.requireExit(errno)
			}
			m.process.Load().exitsWithin(time.Second)
		}
		m.kill()
	})
}

func (e episode) victim() *machine { return pick(e.Rand, e.frail...) }

func (e episode) oldDisk() {
	m := e.victim()
	image := m.disk.Snapshot()
	time.Sleep(e.span())
	e.takeDown(m, func(m *machine) { m.swapDisk(image) })
}

// oldMachine moves a node, and later takes it back to where a stale mark speaks for a stale disk.
func (e episode) oldMachine() {
	e.takeDown(e.victim(), func(m *machine) {
		left := m.move()
		m.start()
		time.Sleep(e.span() + e.span())
		m.goBack(left)
	})
}

func (e episode) emptyDisk() {
	e.takeDown(e.victim(), func(m *machine) {
		dir := pick(e.Rand, dataDir, dataDir, logDir, storeDir)
		if m.lose(dir); dir != dataDir {
			m.acceptLoss()
		}
	})
}

// damage flips a bit under a running node or before a restart, or deletes a file.
func (e episode) damage() {
	m := e.victim()
	files := m.disk.Files(pick(e.Rand, logDir, historyDir, rowsDir))
	if len(files) == 0 {
		return
	}
	name := pick(e.Rand, files...)
	if e.IntN(4) == 0 {
		e.takeDown(m, func(m *machine) { m.lose(name) })
		return
	}
	e.logf("%s: a bit flips in %s", m, name)
	if m.disk.Flip(name); e.IntN(2) == 0 {
		e.takeDown(m, (*machine).kill)
	}
}
