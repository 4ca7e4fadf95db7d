// Package standby keeps a copy of the cluster in another region, which no write waits for.
//
// The standby's nodes are members that hold no seat (cluster/standby.go). Each mirror pulls its group's committed entries
// (pull.go) from the group's leader or from a nearer mirror (serve.go), and logs them at once (tape.go). It applies them (apply.go)
// only up to a cut that most mirrors of every group have logged, which the nodes work out together (tally.go, count.go).
// When to pull, wait, copy and apply is one function of a plain state (decide.go).
// A takeover or a switch is a recovery, before which the mirrors are brought to its cut (follow.go).
//
// It is safe because a mirror takes only committed entries, in order, and says nothing that Raft counts. base/recovery/cut.go
// says why a cut is a state to go on from. journal/standby.md has the designs that were weighed.
package standby

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// lookEvery is how soon a task acts on a change that does not wake it.
const lookEvery = 50 * time.Millisecond

// Config is what a Standby needs.
type Config struct {
	Host   *replica.Host
	Router *route.Router
	// Dir, in FS, is for the tape. It must go whenever the node's log does.
	FS        vfs.FS
	Dir       string
	FileBytes int64
	// PendingBytes of entries may wait in memory for a cut, over all groups.
	PendingBytes int
	// Fenced returns an error if the node must take no part. Meet tells a node of this one's epoch, in the background.
	Fenced func() error
	Meet   func(cluster.NodeID)
	// Began returns the plan that began the node's epoch, or nil.
	Began func() *recovery.Plan
	// SaveLayout returns the node's layout once that is durable. Lines follow no other, as a restart must find all that they have told.
	SaveLayout func() (*cluster.Layout, error)
}

// Standby is one node's part, in either region.
type Standby struct {
	Config
	tape    *tape
	codec   codec
	source  source
	hub     hub
	far     *farTime
	tallied atomic.Pointer[tallied]
	// secured is the last cut from which the standby was known to be able to go on.
	secured atomic.Uint64
	has     *route.Method[*wire.StandbyHas, *wire.StandbyHas]

	// pulling is held while entries may be added to the lines. stopPulling has its holder let go.
	pulling     chan struct{}
	stopPulling atomic.Pointer[context.CancelFunc]
	following   atomic.Bool

	mu    sync.Mutex
	lines map[cluster.GroupID]*line
}

// New reads the tape, if there is one. It must be called before the node runs, and be followed by Close.
func New(c Config) (*Standby, error) {
	s := &Standby{Config: c, codec: newCodec(c.Host.Cores), lines: map[cluster.GroupID]*line{}, pulling: make(chan struct{}, 1)}
	var err error
	if s.tape, err = openTape(c); err != nil {
		return nil, err
	}
	s.far = &farTime{fs: c.FS, path: c.Dir + ".lead", clock: c.Host.Clock}
	if err := s.far.load(); err != nil {
		c.Host.Log.Warn("could not read how far the regions' times are apart, which the next answer will tell", "error", err)
	}
	s.tallied.Store(unheard)
	s.source.heard.Store(&heard{since: time.Now(), replaced: make(chan struct{})})
	s.has = route.Register(c.Router, "standby.Has", route.Leader, s.source.awaitCut)
	wire.RegisterStandbyServer(c.Host.Peers.Services(), server{standby: s})
	c.Host.Mirror = s.applyAll
	if layout := c.Host.Layout(); layout.IsStandby(c.Host.Self) {
		s.arrange(layout, s.mirrored(layout, func(g cluster.GroupID) bool { return s.applied(g).Index > 0 }))
	}
	return s, nil
}

// mirrored returns the groups that the layout gives this node, and those that it holds until others can do without it.
// A node that returns after it was given up for dead may have the only copy in its region.
func (s *Standby) mirrored(layout *cluster.Layout, holds func(cluster.GroupID) bool) []cluster.GroupID {
	t := s.tallied.Load()
	return slices.DeleteFunc(layout.AllGroups(), func(g cluster.GroupID) bool {
		return !slices.Contains(layout.Mirrors[g], s.Host.Self) && (!slices.ContainsFunc(append(layout.Ancestors(g), g), holds) || t.relieves(layout, g))
	})
}

// rearrange follows a layout.
func (s *Standby) rearrange(layout *cluster.Layout) []*line {
	return s.arrange(layout, s.mirrored(layout, func(g cluster.GroupID) bool { return s.line(g) != nil && s.applied(g).Index > 0 }))
}

// Close closes the tape.
func (s *Standby) Close() error { return s.tape.close() }

// Run returns once ctx ends, or the disk fails.
func (s *Standby) Run(ctx context.Context) error {
	var knocking sync.WaitGroup
	defer knocking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	knocking.Go(func() { s.knock(ctx) })
	for ctx.Err() == nil {
		layout, newer := s.Host.View.Watch()
		if !layout.IsStandby(s.Host.Self) {
			select {
			case <-newer:
			case <-ctx.Done():
			}
		} else if err := s.pullAll(ctx); err != nil {
			return err
		} else {
			wait.Sleep(ctx, lookEvery)
		}
	}
	return nil
}

// arrange gives some present groups their lines, and ends all others. It returns the lines.
//
// A group that has no data yet comes of its parent's. Its own line begins where the parent's log ends, which may be
// well before that has been applied. If the parent's log cannot be had, the group needs a copy, and the parent is kept until then.
func (s *Standby) arrange(layout *cluster.Layout, groups []cluster.GroupID) []*line {
	s.mu.Lock()
	defer s.mu.Unlock()
	wanted := map[cluster.GroupID]*line{}
	want := func(g cluster.GroupID, from store.Position) *line {
		if wanted[g] = cmp.Or(wanted[g], s.lines[g]); wanted[g] == nil { // both heirs want their parent
			wanted[g] = newLine(g, from, s.tape.claim(g))
		}
		return wanted[g]
	}
	for _, g := range groups {
		ancestors := layout.Ancestors(g)
		nearest := slices.IndexFunc(ancestors, func(a cluster.GroupID) bool { return s.applied(a).Index > 0 })
		if own := s.applied(g); own.Index > 0 || nearest < 0 {
			want(g, own)
			continue
		}
		parent := want(ancestors[nearest], s.applied(ancestors[nearest]))
		seal, sealed := parent.seal(s.Host.Replica(parent.group))
		if s.isLost(parent) || !dividesOnce(layout, parent.group) {
			want(g, store.Position{})
		} else if sealed {
			want(g, seal)
		}
	}
	s.lines = wanted
	return slices.Collect(maps.Values(wanted))
}

// dividesOnce reports whether a group's heirs are its children.
func dividesOnce(layout *cluster.Layout, parent cluster.GroupID) bool {
	return !slices.ContainsFunc(layout.HeirsOf(parent), func(heir cluster.Range) bool { return layout.Ancestors(heir.Group)[0] != parent })
}

func (s *Standby) applied(g cluster.GroupID) store.Position {
	if r := s.Host.Replica(g); r != nil {
		return r.Store().Applied()
	}
	return store.Position{}
}

func (s *Standby) line(g cluster.GroupID) *line {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lines[g]
}

func (s *Standby) allLines() (lines []*line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range slices.Sorted(maps.Keys(s.lines)) {
		lines = append(lines, s.lines[g])
	}
	return lines
}

// FarTime returns the serving region's time, as far as a node of the standby knows it.
func (s *Standby) FarTime() hlc.Timestamp { return s.far.now() }

// crew runs one goroutine for each line.
type crew map[*line]func()

// match starts work for the lines that have none, and waits for the work on all others to end.
func (c crew) match(ctx context.Context, lines []*line, work func(context.Context, *line)) {
	for l, stop := range c {
		if !slices.Contains(lines, l) {
			stop()
			delete(c, l)
		}
	}
	for _, l := range lines {
		if c[l] == nil {
			ctx, cancel := context.WithCancel(ctx)
			done := make(chan struct{})
			c[l] = func() { cancel(); <-done }
			go func() {
				defer close(done)
				work(ctx, l)
			}()
		}
	}
}

// failure marks an error of the disk as the cause with which some work has ended. It stops the node.
type failure struct{ error }

func failureIn(ctx context.Context) error {
	if f, ok := context.Cause(ctx).(failure); ok { //nolint:errorlint // it is never wrapped
		return f.error
	}
	return nil
}
