package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/conflict/replay"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/internal/verify/sim/simnet"
)

var showLog = flag.Bool("sim.log", false, "print faults and the nodes' logs as they happen")

func TestMain(m *testing.M) {
	// More cores only make a bubble slower, and a node's background budget depends on their number.
	runtime.GOMAXPROCS(1)
	os.Exit(m.Run())
}

// shape is a cluster's size, and the sizes that decide how soon it seals, checkpoints and copies.
type shape struct {
	seed                       uint64
	nodes, replicas, groups    int
	latency, syncTime          time.Duration
	blockBytes, retainBytes    int
	segmentBytes, logFileBytes int64
	// keptLogBytes is 1 to have a replica that lags fetch a copy, as it does once the disks have no room for its log.
	keptLogBytes int64
	// markBytes is 1 to have reads look their marks up.
	markBytes int64
	// recentSegments is small to have the others described by catalogs.
	recentSegments int
	// openSegments is 8 unless it is set, so that files are closed and opened all the time.
	openSegments int
	// directUpTo is 1 to have reads go through relays, as in a large cluster.
	directUpTo int
	// memoryBytes is 1 to have stores read as they do once they have outgrown the memory.
	memoryBytes uint64
	// settleTime is negative to have stores keep no live state.
	settleTime time.Duration
	// tuneReplays is as in node.Options.
	tuneReplays func(*replay.Deps)
	// deployed has the first start be an operator's, at which nothing tells the nodes that their cluster is new.
	deployed bool
	// fullCores has nodes find all their cores in use.
	fullCores bool
	// idleCores has them find nearly none in use. With neither, they cannot tell.
	idleCores bool
}

// oneGroup is a cluster in which every node is a replica of the same group.
func oneGroup(replicas int) shape {
	return shape{
		nodes: replicas, replicas: replicas, groups: 1, latency: time.Millisecond, syncTime: 2 * time.Millisecond,
		blockBytes: 256, retainBytes: 16 << 10, segmentBytes: 2 << 10, logFileBytes: 4 << 10, keptLogBytes: 1,
	}
}

// clientHost is where callers are. Addresses are on loopback so that callers need no TLS; no socket is opened.
const clientHost simnet.Host = "127.0.0.100"

// world is a cluster, its machines and the network between them.
type world struct {
	shape
	t      *testing.T
	began  time.Time
	layout *cluster.Layout
	token  string
	// folders are the nodes' as they were created.
	folders  vfs.FS
	network  *simnet.Network
	callers  *simnet.Stack
	machines []*machine
	diary    diary
	// closedPorts has the addresses that nodes cannot dial.
	closedPorts sync.Map
	// place is what nodes find at backupPlace.
	place shelf.Shelf
}

var bubbles int

// simulate runs test in a bubble, on a new cluster that has a leader for every group.
func simulate(t *testing.T, s shape, test func(w *world)) {
	// Libraries pool channels, which belong to the bubble that made them. Two collections empty the pools.
	if bubbles++; bubbles > 1 {
		runtime.GC()
		runtime.GC()
	}
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, s)
		t.Cleanup(w.end)
		for _, m := range w.machines {
			m.start()
		}
		w.awaitHealth()
		test(w)
	})
}

func newWorld(t *testing.T, s shape) *world {
	w := &world{shape: s, t: t, began: time.Now(), network: simnet.New(s.seed, s.latency)}
	w.callers = w.network.Boot(clientHost)
	options, folders := node.InitOptions{Dir: "/", Shards: 64, Replicas: s.replicas, Groups: s.groups}, vfs.NewMem()
	for i := range s.nodes {
		host := fmt.Sprint("127.0.0.", i+1)
		m := &machine{world: w, name: fmt.Sprint("n", i+1), host: simnet.Host(host)}
		w.machines = append(w.machines, m)
		options.Nodes = append(options.Nodes, cluster.Node{Name: m.name, HTTP: host + ":1", GRPC: m.address(), Peer: host + ":3"})
	}
	var err error
	w.folders = folders
	if w.layout, w.token, err = node.Init(folders, options); err != nil {
		t.Fatal(err)
	}
	for i, m := range w.machines {
		m.disk = simdisk.New(s.seed+uint64(i), folders, "/"+m.name)
		m.disk.SetSyncTime(s.syncTime)
	}
	return w
}

func (w *world) end() {
	if w.t.Failed() && !*showLog {
		w.t.Log("what happened:\n" + w.diary.String())
	}
	for _, m := range w.machines {
		m.kill()
		m.wait()
	}
	w.callers.Kill()
	time.Sleep(time.Minute) // any goroutine that outlasts this has leaked, and synctest says so
}

// cut stops all traffic between two sets of machines. Callers still reach both.
func (w *world) cut(side, other []*machine) (heal func()) {
	return both(w.cutOneWay(side, other), w.cutOneWay(other, side))
}

func (w *world) cutOneWay(senders, receivers []*machine) (heal func()) {
	w.logf("cut %v -> %v", senders, receivers)
	heal = func() { w.logf("heal %v -> %v", senders, receivers) }
	for _, from := range senders {
		for _, to := range receivers {
			heal = both(heal, w.network.Cut(from.host, to.host))
		}
	}
	return heal
}

func (w *world) isolate(side ...*machine) (heal func()) { return w.cut(side, w.except(side...)) }

func (w *world) except(excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}

func both(first, second func()) func() { return func() { first(); second() } }

func set(machines ...*machine) []*machine { return machines }

func (w *world) logf(format string, args ...any) {
	line := fmt.Sprintf("%9.4f %s\n", time.Since(w.began).Seconds(), strings.TrimSpace(fmt.Sprintf(format, args...)))
	w.diary.add(line)
	if *showLog {
		print(line) // a write to os.Stderr would be a system call, in which the scheduler may take another turn
	}
}

// diary holds the faults and the nodes' logs, in order.
type diary struct {
	mu   sync.Mutex
	text strings.Builder
	// watcher, unless it is nil, sees each line. It must not wait.
	watcher func(line string)
}

func (d *diary) add(line string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.text.WriteString(line)
	if d.watcher != nil {
		d.watcher(line)
	}
}

func (d *diary) watch(watcher func(line string)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watcher = watcher
}

func (d *diary) String() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.text.String()
}
