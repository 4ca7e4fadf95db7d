package sim

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/internal/verify/sim/simnet"
)

// Where a node keeps things on its disk.
const (
	dataDir    = "/data"
	logDir     = "/data/log"
	historyDir = "/data/store/history"
	rowsDir    = "/data/store/rows"
)

// exitPatience is how long a node may take to return once it is stopped or killed, or its disk has failed.
const exitPatience = 15 * time.Second

// machine runs one node, one process after another.
type machine struct {
	world *world
	name  string
	host  simnet.Host
	disk  *simdisk.Disk
	skew  atomic.Int64
	// waited is what its node takes for the time in which batches have waited. Simulated work takes none.
	waited  atomic.Int64
	process atomic.Pointer[process]
	budget  atomic.Pointer[budget.Budget]
	// joinsStandby is for a machine that has yet to join.
	joinsStandby bool
	// vault is what it finds at any archive's location.
	vault atomic.Pointer[archivetest.Memory]
}

type process struct {
	stack *simnet.Stack
	stop  context.CancelFunc
	crash chan struct{}
	ended sync.Once
	// excused says that a fault has given the process a reason to return an error.
	excused atomic.Bool
	done    chan struct{}
	err     error
}

func (m *machine) String() string  { return m.name }
func (m *machine) address() string { return string(m.host) + ":2" }

// start waits for the last process to return, and starts another.
func (m *machine) start() { m.launch(false) }

func (m *machine) launch(excused bool) {
	m.wait()
	w := m.world
	w.logf("start %s", m)
	ctx, stop := context.WithCancel(context.Background())
	p := &process{stack: w.network.Boot(m.host), stop: stop, crash: make(chan struct{}), done: make(chan struct{})}
	p.excused.Store(excused)
	options := node.Options{
		Dir: "/", MarkDir: "/", Listen: p.stack.Listen, Dial: w.throughFirewall(p.stack), Crash: p.crash, JustMade: !w.deployed && time.Since(w.began) == 0,
		Wall:         func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) },
		StopNotice:   new(time.Duration(0)),             // no balancer is simulated
		CPUTime:      func() time.Duration { return 0 }, // a real figure would vary a status's length, and so the heap, between replays
		Log:          slog.New(slog.NewTextHandler(logWriter{w}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: dropTime})),
		Store:        store.Options{CacheBytes: 1 << 20, MemoryBytes: w.memoryBytes, BlockBytes: w.blockBytes, SegmentBytes: w.segmentBytes, OpenSegments: cmp.Or(w.openSegments, 8), SettleTime: cmp.Or(w.settleTime, 4*time.Second)},
		LogFileBytes: w.logFileBytes, RetainBytes: w.retainBytes, KeptLogBytes: w.keptLogBytes, DirectUpTo: w.directUpTo,
		// These histories are too short to be worth a search. A third of the seeds always search, and a third give up halfway.
		FewScans:        []int{0, -1}[w.seed/3%2],
		ReplayPage:      []int{0, 1, 3, 8}[w.seed/2%4],
		SmallNews:       []int{1, 0}[w.seed/6%2],
		SearchAllowance: []int64{0, 1 << 40, 12_000}[w.seed%3],
	}
	options.ConflictMarkBytes, options.TuneReplays = w.markBytes, w.tuneReplays
	options.Store.RecentSegments = w.recentSegments
	options.NewBudget = func(cores int) *budget.Budget {
		m.budget.Store(budget.New(cores))
		return m.budget.Load()
	}
	if w.fullCores {
		options.CPUTime = func() time.Duration { return 1000 * time.Since(w.began) }
	} else if w.idleCores {
		options.CPUTime = func() time.Duration { return time.Since(w.began) / 100 }
	}
	options.BatchesWaited = func() time.Duration { return time.Duration(m.waited.Load()) }
	options.Fetch, options.OpenShelf = backup.Fetch, func(location string) (shelf.Shelf, error) {
		if location == backupPlace {
			return w.place, nil
		}
		return m.vault.Load(), nil
	}
	options.FS, options.MarkFS = m.disk.Mount()
	m.process.Store(p)
	go func() {
		defer close(p.done)
		p.err = node.Run(ctx, options)
		w.logf("%s has returned: %v", m, p.err)
		if p.err != nil && !p.excused.Load() {
			w.t.Errorf("%s stopped with no fault to explain it: %v", m, p.err)
		}
		p.stack.Kill()
	}()
}

func (m *machine) wait() {
	if p := m.process.Load(); p != nil && !p.exitsWithin(exitPatience) {
		m.world.t.Errorf("%s is still running after %v", m, exitPatience)
		m.kill()
		<-p.done
	}
}

func (p *process) exitsWithin(d time.Duration) bool {
	select {
	case <-p.done:
		return true
	case <-time.After(d):
		return false
	}
}

// end takes the network away first, so that nothing is sent that the disk's last state does not account for.
func (m *machine) end(how string, endNetwork func(*simnet.Stack), endDisk func()) {
	p := m.process.Load()
	m.world.logf("%s: %s", m, how)
	p.excused.Store(true)
	endNetwork(p.stack)
	endDisk()
	p.ended.Do(func() { close(p.crash) })
}

func (m *machine) kill() { m.end("killed", (*simnet.Stack).Kill, m.disk.Kill) }

func (m *machine) killAtOnce() { m.end("killed at once", (*simnet.Stack).Kill, m.disk.KillAtOnce) }

func (m *machine) losePower(keepPercent int) {
	m.end("power lost", (*simnet.Stack).PowerOff, func() { m.disk.LosePower(keepPercent) })
}

// stop ends the node cleanly, and waits for it.
func (m *machine) stop() {
	m.world.logf("%s: asked to stop", m)
	m.process.Load().stop()
	m.wait()
}

// swapDisk kills the node and puts an old image of its disk back, with no reboot to give that away.
func (m *machine) swapDisk(image simdisk.Image) {
	m.kill()
	m.wait()
	m.world.logf("%s: old disk", m)
	m.disk.Restore(image)
}

// move stops the node's process, and gives it another machine, with the same address and a copy of its folder.
func (m *machine) move() simdisk.Machine {
	m.kill()
	m.wait()
	m.world.logf("%s: moves to another machine", m)
	return m.disk.Move()
}

// goBack kills the node, and returns it to a machine that it left, where the disk and the mark agree.
func (m *machine) goBack(to simdisk.Machine) {
	m.kill()
	m.wait()
	m.world.logf("%s: goes back to its old machine", m)
	m.disk.Return(to)
}

func (m *machine) restore(image simdisk.Image) {
	m.swapDisk(image)
	m.start()
}

// lose kills the node and deletes a file or folder.
func (m *machine) lose(path string) {
	m.kill()
	m.wait()
	m.world.logf("%s: %s is gone", m, path)
	m.disk.Remove(path)
}

// failOnce fails the next operation that matches. The channel is closed when that happens.
func (m *machine) failOnce(with syscall.Errno, matches func(simdisk.Op) bool) <-chan struct{} {
	p, failed, sprung := m.process.Load(), make(chan struct{}), new(atomic.Bool)
	m.disk.Trap(func(op simdisk.Op) error {
		if !matches(op) || sprung.Swap(true) {
			return nil
		}
		m.world.logf("%s: a %s of %s fails", m, op.Kind, op.Path)
		p.excused.Store(true)
		close(failed)
		return with
	})
	return failed
}

func isLogSync(op simdisk.Op) bool { return op.Kind == simdisk.Sync && op.OnLog() }

func isHistorySync(op simdisk.Op) bool {
	return op.Kind == simdisk.Sync && strings.HasPrefix(op.Path, historyDir)
}

// requireExit fails the test unless the node stops by itself, and gives the reason.
func (m *machine) requireExit(reason error) {
	select {
	case <-m.process.Load().crash:
		m.world.t.Errorf("the test ended %s, so what it returns is a matter of chance", m)
	default:
	}
	m.wait()
	if err := m.process.Load().err; !errors.Is(err, reason) {
		m.world.t.Errorf("%s returned %v, and should have returned %v", m, err, reason)
	}
}

type logWriter struct{ world *world }

func (l logWriter) Write(line []byte) (int, error) {
	l.world.logf("    %s", line)
	return len(line), nil
}

func dropTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}
