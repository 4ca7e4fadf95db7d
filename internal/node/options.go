package node

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/conflict/replay"
	"github.com/harbor-mutual/recant/internal/node/callertls"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// JustMadeVariable sets Options.JustMade, if it is in a node's environment.
const JustMadeVariable = "RECANT_JUST_MADE"

// Options says how to run a node. Only Dir is needed.
type Options struct {
	// Dir is the folder that Init made for this node.
	Dir string
	// ClockOffset makes the node's wall clock wrong, for drills. A file named clock-offset in Dir
	// that holds a duration takes its place while the node runs.
	ClockOffset time.Duration
	// RegionDelay is added to each round trip between a standby and the other region, for drills on one machine.
	RegionDelay time.Duration
	// TrustClock lets the node's clock start the cluster's time alone. It is for a start with most nodes lost.
	TrustClock bool
	// Cores sizes the budget for batches and background work. Zero means all.
	Cores      int
	CacheBytes int64
	// MarkDir is where the node notes that it has not rebooted. It must outlast the process, and never be copied or restored with Dir.
	MarkDir string
	// Interface is the IP address that the node's three ports are bound to, in place of the one that others call.
	Interface string
	// RequireIdempotencyKeys refuses HTTP writes that have none. It is for a node behind a proxy that repeats requests, and
	// is off by default as it breaks plain callers. See journal/bugs/repeat-meets-lasting-refusal.md.
	RequireIdempotencyKeys bool
	// Certificate, if it is set, is shown to callers who come by another name than the node's own.
	Certificate *callertls.Files
	// StopNotice, if it is set, is how long the node serves on after it has said that it is about to stop.
	StopNotice *time.Duration
	// SlowCall, if it is set, is how long a call may take before it is logged.
	SlowCall time.Duration
	// Rescue makes the node write an operator's token for itself in Dir.
	Rescue bool
	// JustMade is the word of whoever has created the cluster a moment ago, and now starts it. Any other first start
	// may be of folders that have been deployed before, and waits for news of a later layout.
	JustMade bool
	// Upgrade lets the node take its cluster out of a format that this build only reads. That cannot be undone.
	Upgrade bool
	// UpgradeWithout names the members that it need not hear from before that.
	UpgradeWithout []string
	// Fetch loads the store of a node that comes of a direct restore. Without it, such a node does not start.
	Fetch FetchFunc
	Log   *slog.Logger

	// The rest replace the machine and its sizes, for tests.
	FS vfs.FS
	// MarkFS must lose its files at a reboot, and keep them when a process ends.
	MarkFS vfs.FS
	Listen func(address string) (net.Listener, error)
	Dial   peer.DialFunc
	// OpenShelf opens an archive.
	OpenShelf func(location string) (shelf.Shelf, error)
	// Wall is the machine's wall clock.
	Wall func() time.Time
	// CPUTime is what the process has used so far.
	CPUTime func() time.Duration
	// NewBudget makes the scheduler.
	NewBudget func(cores int) *budget.Budget
	// BatchesWaited, unless it is nil, replaces the scheduler's count in what the node says of its speed.
	BatchesWaited func() time.Duration
	// Crash ends the node at once, with no handover, when it is closed.
	Crash        <-chan struct{}
	Store        store.Options
	LogFileBytes int64
	RetainBytes  int
	KeptLogBytes int64
	// ConflictMarkBytes bounds what the node holds in memory to mark reads of open conflicts.
	ConflictMarkBytes int64
	// OpenFiles is the process's limit on them.
	OpenFiles int
	// DirectUpTo is the largest cluster in which reads of many groups use no relays.
	DirectUpTo int
	// SearchAllowance lets a trace search the indexes at up to that cost, where reading all history would be cheaper.
	SearchAllowance int64
	// FewScans is how many declared scans a search has every group judge, where the driver judges more. Zero is the default.
	FewScans int
	// ReplayPage is how many conflicts a replay takes at a time. Zero is the default.
	ReplayPage int
	// TuneReplays may be nil.
	TuneReplays func(*replay.Deps)
	// SmallNews is the most bytes of a search's news that go to each group, where more go to each node. Zero is the default.
	SmallNews int
}

func (o Options) withDefaults() Options {
	o.Log, o.Cores = cmp.Or(o.Log, slog.Default()), cmp.Or(o.Cores, runtime.GOMAXPROCS(0))
	o.FS, o.MarkFS, o.MarkDir = cmp.Or(o.FS, vfs.Default), cmp.Or(o.MarkFS, vfs.Default), cmp.Or(o.MarkDir, defaultMarkDir)
	o.LogFileBytes, o.RetainBytes = cmp.Or(o.LogFileBytes, 128<<20), cmp.Or(o.RetainBytes, 128<<20)
	o.DirectUpTo, o.KeptLogBytes = cmp.Or(o.DirectUpTo, 64), cmp.Or(o.KeptLogBytes, math.MaxInt64)
	o.Store.CacheBytes, o.Store.Log = cmp.Or(o.Store.CacheBytes, o.CacheBytes), o.Log
	o.ConflictMarkBytes = cmp.Or(o.ConflictMarkBytes, max(o.Store.CacheBytes/4, 64<<20))
	o.OpenFiles = cmp.Or(o.OpenFiles, openFileLimit())
	o.Store.OpenSegments = cmp.Or(o.Store.OpenSegments, shareFiles(o.OpenFiles).segments)
	o.Store.OpenTables = cmp.Or(o.Store.OpenTables, shareFiles(o.OpenFiles).tables)
	if o.Store.MemoryBytes == 0 {
		o.Store.MemoryBytes, _ = memoryBytes() // without it, all reads go through the system's cache
	}
	if o.Listen == nil {
		o.Listen = listenTCP(o.Interface)
	}
	if o.Dial == nil {
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	if o.OpenShelf == nil {
		o.OpenShelf = openShelf
	}
	if o.Wall == nil {
		o.Wall = time.Now
	}
	if o.NewBudget == nil {
		o.NewBudget = budget.New
	}
	if o.CPUTime == nil {
		o.CPUTime = cpuTime
	}
	return o
}

// skewedClock is the wall clock with a drill's offset.
type skewedClock struct {
	Options
	offset atomic.Int64
}

func (c *skewedClock) now() time.Time { return c.Wall().Add(time.Duration(c.offset.Load())) }

func (c *skewedClock) reload() {
	offset := c.ClockOffset
	if text, err := readFile(c.FS, c.FS.PathJoin(c.Dir, "clock-offset")); err == nil {
		if offset, err = time.ParseDuration(strings.TrimSpace(string(text))); err != nil {
			return // caught while it was being written
		}
	}
	c.offset.Store(int64(offset))
}

// stopAtCrash calls stop if Crash is closed before ctx ends.
func (o Options) stopAtCrash(ctx context.Context, stop func()) {
	if arrives(ctx, o.Crash) {
		stop()
	}
}
