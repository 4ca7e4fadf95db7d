// Package replica keeps a node's replicas in step with their peers, by Raft.
//
// One goroutine, the loop, drives every group's Raft state and applies what is committed. A second
// writes the shared log. Only a leader judges writes: Update runs a transaction in the caller's
// goroutine and proposes its effects, and followers apply those without reading anything.
//
// It promises that Update returns nil only once the effects are durable on a majority, that
// Confirm succeeds only on the real leader, and that a replica whose disk may have forgotten
// something takes no part until it has learned what it might have acknowledged (package restart).
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/canvass"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// Config is what a Host needs.
type Config struct {
	Self   cluster.NodeID
	View   *cluster.View
	Clock  *hlc.Clock
	Peers  *peer.Transport
	Store  *store.Store
	Budget *budget.Budget
	Log    *slog.Logger
	// CPUTime is what the process has used so far of its Cores.
	CPUTime func() time.Duration
	Cores   int
	// WAL.FileBytes also sets how much log gathers between checkpoints.
	WAL wal.Options
	// RetainBytes of applied entries stay in memory, over all groups, for followers that lag.
	// One that lags by more is served from the disk, where at most KeptLogBytes stay for it.
	RetainBytes  int
	KeptLogBytes int64
	// DivideRows shares a group's tables among its heirs.
	DivideRows store.NewRowDivider
	// JustMade says that the cluster was created a moment ago, so none of its groups can have moved.
	JustMade bool
	// Frozen has the host start as Freeze leaves it.
	Frozen bool
}

// Companion keeps something in memory beside each replica of some shards, which a leader needs. The loop calls it, so it must not wait.
type Companion interface {
	// Divided is called for an heir that was made from its parent's store, before it applies anything.
	Divided(parent, heir *Replica)
	// Ready reports whether a replica may ask to lead. It can be elected anyway.
	Ready(*Replica) bool
}

// Host runs all of a node's replicas.
type Host struct {
	// Equip, if it is set before Run, is given each term's Writer before its first use, and a context that ends with the term. It must not wait.
	Equip func(context.Context, *Replica, *store.Writer)

	Config
	// FencedSources may be set before Run.
	FencedSources FencedSources
	// Companion may be too.
	Companion Companion
	// Missed counts the leaders that its replicas have given up on, and Handovers those that they have begun.
	Missed, Handovers Reasons
	// Canvasser lets its voters answer reads without their leaders.
	Canvasser *canvass.Canvasser
	// Mirror must be, unless the node is never in a standby. It runs while the node is, until its context ends.
	Mirror func(context.Context, Mirrors) error

	holding               atomic.Pointer[holding]
	onLead, onLeadControl []func(context.Context, *Replica)

	// tasks and ctx belong to Run. The first task to fail stops the node.
	tasks *errgroup.Group
	ctx   context.Context

	inbox     mailbox[func()]
	journal   *journal
	probes    probes
	beats     beats
	spare     spareTime
	lingering lingering
	watch     loopWatch
	opened    time.Time
	disk      diskSpace
	stopping  atomic.Bool
	frozen    atomic.Bool
	// stopMirroring ends the last call of Mirror.
	stopMirroring atomic.Pointer[context.CancelFunc]
	// arranger is the lock that arranging takes.
	arranger       chan struct{}
	contradictions chan string
	// proposedBytes counts the fragments that are proposed and not yet applied.
	proposedBytes atomic.Int64
	epoch         atomic.Uint64
	elections     atomic.Uint64
	// mayDivide says that a sealed replica may now be able to start its heirs.
	mayDivide chan struct{}
	splitRoom splitRoom
	exports   exports
	// firstCopies counts the empty replicas that are fetching a copy.
	firstCopies atomic.Int32
	// healTurn admits one request for history at a time, of the replicas that have run out of room.
	healTurn chan struct{}
	// copyTurns holds a token for each copy of shards that is being fetched.
	copyTurns chan struct{}
	// adding times the creation of a new replica's files, and probing a write to the store's volume.
	adding, probing stopwatch

	// The rest belongs to the loop.
	ticks      int
	touched    []*Replica
	applyTasks chan *applyTask
	// reluctantUntil is the tick before which this node, being new, asks for no leadership.
	reluctantUntil int
	aside          aside
	// cold says that it started with much data and has yet to prepare its caches. While it does, it waits for preparingUntil.
	cold           bool
	preparingUntil int
	// warm has the replicas that need no warming, and warming says that one is under way.
	warm    map[*Replica]bool
	warming bool
	// confirming says that the control group's nodes are being asked about the layout, and confirmed that most have answered.
	confirming, confirmed bool
	// heardTick has when each node was last present, and missedTick when it was last not.
	heardTick, missedTick map[cluster.NodeID]int
	// tombstones has what each replica that was dropped last knew.
	tombstones map[cluster.GroupID]restart.Record
}

// Open recovers the replicas from the log and the store.
func Open(c Config) (*Host, error) {
	for _, g := range c.Store.Groups() {
		c.WAL.Stored = append(c.WAL.Stored, g.ID())
	}
	c.WAL.Applied = func(id cluster.GroupID) (term, index uint64) {
		if g := c.Store.Group(id); g != nil {
			return g.Applied().Term, g.Applied().Index
		}
		return 0, 0
	}
	_, err := c.WAL.FS.Stat(c.WAL.FS.PathJoin(c.WAL.Dir, store.LabelFile))
	c.WAL.Unlabelled = err != nil
	log, logged, err := wal.Open(c.WAL)
	if err != nil {
		return nil, err
	}
	if err := log.MarkError(); err != nil {
		c.Log.Warn("there is no place for the mark, so each start counts as a reboot; --mark-dir names one", "error", err)
	}
	h := &Host{Config: c, opened: time.Now(), tombstones: map[cluster.GroupID]restart.Record{}, warm: map[*Replica]bool{}, inbox: newMailbox[func()]()}
	h.applyTasks, h.mayDivide = make(chan *applyTask, queuedApplyTasks), make(chan struct{}, 1)
	h.copyTurns, h.healTurn = make(chan struct{}, maxCopies), make(chan struct{}, 1)
	h.arranger, h.contradictions = make(chan struct{}, 1), make(chan string, 1)
	h.frozen.Store(c.Frozen)
	h.Canvasser = canvass.New(c.Self, canvassed{h})
	h.heardTick, h.missedTick = map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	h.journal, h.beats.timer, h.beats.halfTimer = newJournal(h, log), time.NewTimer(0), time.NewTimer(0)
	h.lingering.propose, h.lingering.sync = time.NewTimer(0), time.NewTimer(0)
	if err := h.recover(logged); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	h.replay()
	h.cold = c.Store.StoredBytes() >= leastPrepared
	c.Peers.OnCompare(h.compare)
	c.Peers.ReportHangs(h.writesHang)
	c.Peers.ReportStrain(func() bool {
		return h.Layout().Has(format.SharedStrain) && (h.beats.pressed.Load() || h.Budget.Strained())
	})
	wire.RegisterCopiesServer(c.Peers.Services(), copyServer{host: h})
	wire.RegisterLogsServer(c.Peers.Services(), logServer{host: h})
	return h, nil
}

// Layout returns the newest layout that this node knows.
func (h *Host) Layout() *cluster.Layout { return h.View.Layout() }

// Epoch changes whenever a replica here learns of another leader.
func (h *Host) Epoch() uint64 { return h.epoch.Load() }

// Elections counts the elections that this node has won, the control group's aside.
func (h *Host) Elections() uint64 { return h.elections.Load() }

// OnLead has run called in a goroutine for each term in which this node leads some shards, with a
// context that ends with the term. Call it before Run.
func (h *Host) OnLead(run func(ctx context.Context, r *Replica)) { h.onLead = append(h.onLead, run) }

// OnLeadControl is OnLead for the control group.
func (h *Host) OnLeadControl(run func(ctx context.Context, r *Replica)) {
	h.onLeadControl = append(h.onLeadControl, run)
}

// Run drives the replicas until ctx ends or the disk fails. After a failed write or sync nothing
// more is acknowledged: the kernel may have dropped the pages, and a second sync would not say so.
func (h *Host) Run(ctx context.Context) error {
	h.tasks, h.ctx = errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{h.loop, h.watchLoop, h.journal.run, h.checkpoints, h.watchDisk, h.watchRoomToSplit, h.probeStore, h.scrub, h.maintainIndexes, h.followLayout} {
		h.tasks.Go(func() error { return task(h.ctx) })
	}
	for range h.Budget.Slots() {
		h.tasks.Go(h.runApplyTasks)
	}
	defer h.exports.close()
	return errors.Join(h.tasks.Wait(), h.journal.log.Close())
}

// fail stops the node. Only a task may call it.
func (h *Host) fail(r *Replica, err error) {
	h.tasks.Go(func() error { return fmt.Errorf("%s: %w", r, err) })
}

// inLoop runs fn in the loop and waits for it.
func (h *Host) inLoop(ctx context.Context, fn func()) error {
	done := make(chan struct{})
	h.inbox.put(func() { fn(); close(done) })
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
