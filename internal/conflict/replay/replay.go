// Package replay works out what the damaged records would hold had a rollback's targets never been written, and settles them so.
//
// A step is a write or a transaction that came after the damage. If all that it read is the same without the targets, so is what it
// wrote. Otherwise its function is run again, by the caller, who alone has it. So the good value of any key at any moment follows from
// history, whichever conflicts have been settled meanwhile: nothing is stored, and a replay that is cut short only has to be run again.
//
// A session (session.go) takes the open conflicts a batch at a time. For each, a graph (graph.go) loads the keys' changes and all that those
// read (load.go, history.go), and works through the steps (steps.go, calls.go). The keys that steps have changed together form sets (sets.go),
// each settled by one transaction that is conditional on the versions that were loaded (settle.go).
//
// Only open conflicts are written, and only with values whose readers the trace has flagged. A step that would do more stays open
// (upsets.go), and so does all that depends on what it would have done (doubts.go).
//
// journal/replay.md has the reasons.
package replay

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/query"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/undone"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// Deps are what Replays are built on.
type Deps struct {
	Router    *route.Router
	Budget    *budget.Budget
	Records   *records.Records
	Indexes   *query.Indexes
	Rollbacks *record.Store
	Undone    *undone.Registry
	Lookup    *lookup.Lookup
	Trace     list.Trace
	Lists     *list.Lists
	Conflicts *index.Index
	// PageKeys conflicts are a batch, unless what they lead to is too large. Zero is the default.
	PageKeys int
	// Lend, if set, is given what a test needs to write as release 0.5.0 did.
	Lend func(*lookup.Lookup, *txn.Coordinator)
}

// Replays is one node's part in every replay. Its callers have already been authorized.
type Replays struct {
	deps        Deps
	settlements *txn.Coordinator
	turn        *route.Method[*pb.Turn, *recantpb.ReplayResponse]
	lines       *route.Method[*pb.LinesRequest, *pb.LinesResponse]
	traced      *route.Method[*pb.TracedRequest, *pb.TracedResponse]
	readers     *route.Method[*pb.ReadersRequest, *pb.ReadersResponse]
	recent      *route.Method[*pb.RecentRequest, *pb.Keys]

	mu sync.Mutex
	// resting has the sessions that wait for their callers, by run. busy counts the others.
	resting map[string]*session
	busy    int
}

// New registers the node's handlers.
func New(d Deps) *Replays {
	d.PageKeys = cmp.Or(d.PageKeys, 5000)
	s := &Replays{deps: d, resting: map[string]*session{}}
	s.settlements = d.Records.Transactions().Register("replay", settlementKind{d.Conflicts})
	s.turn = route.Register(d.Router, "replay.turn", route.Leader|route.Writes, s.handleTurn)
	s.lines = route.Register(d.Router, "replay.lines", route.Leader, s.handleLines).ByKeys(keysAsked)
	s.traced = route.Register(d.Router, "replay.traced", route.Leader, s.handleTraced)
	s.readers = route.Register(d.Router, "replay.readers", route.Leader, s.handleReaders)
	s.recent = route.Register(d.Router, "replay.recent", route.Leader, s.handleRecent)
	// A replay that release 0.5.0 runs asks for the keys that earlier ones upset, to write them again. It is given none.
	route.Register(d.Router, "replay.linked", route.Leader, func(context.Context, *replica.Replica, *rollbackpb.Scope) (*pb.Keys, error) { return &pb.Keys{}, nil })
	if d.Lend != nil {
		d.Lend(d.Lookup, s.settlements)
	}
	return s
}

// Turn takes a replay one turn further. The first only names its run, so that the caller knows that before anything is written.
func (s *Replays) Turn(ctx context.Context, by records.Author, req *recantpb.ReplayRequest) (*recantpb.ReplayResponse, error) {
	terms := xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %q %t %t %q", by.Subject, by.Actor, by.Prefixes, req.Id, req.DryRun, req.Merge, req.Reason))
	if req.Cursor == "" {
		rec, err := s.load(ctx, req.Id)
		if err != nil {
			return nil, err
		}
		now, err := s.deps.Trace.Now(ctx, rec, by.After)
		at := &pb.Position{Run: "replay-" + strings.ToLower(rand.Text()[:16]), AsOf: uint64(now), Terms: terms}
		return &recantpb.ReplayResponse{Run: at.Run, Cursor: cursorOf(at)}, err
	}
	turn := &pb.Turn{Request: req, Position: &pb.Position{}, Subject: by.Subject, Actor: by.Actor, Prefixes: by.Prefixes, After: uint64(by.After)}
	text, err := base64.RawURLEncoding.DecodeString(req.Cursor)
	if err != nil || strict.Unmarshal(text, turn.Position) != nil || turn.Position.Terms != terms {
		return nil, recantpb.Invalidf("the cursor is from another replay, or from one with another caller or other options")
	}
	return s.turn.CallFor(ctx, recantpb.SystemPrefix+turn.Position.Run, turn)
}

func cursorOf(at *pb.Position) string {
	text, _ := at.MarshalVT() // no field can fail
	return base64.RawURLEncoding.EncodeToString(text)
}

func (s *Replays) load(ctx context.Context, id string) (*record.Record, error) {
	rec, err := s.deps.Rollbacks.LoadEnded(ctx, id, 0)
	switch {
	case err != nil:
	case rec.State != record.Complete:
		err = recantpb.Invalidf("rollback %s was cancelled, and only a complete one can be replayed", id)
	case len(rec.Selector.GetGaps()) > 0:
		err = recantpb.Invalidf("rollback %s reviews a gap, and has no targets to replay without", id)
	default:
		err = s.checkInForce(ctx, id)
	}
	return rec, err
}

func (s *Replays) checkInForce(ctx context.Context, id string) error {
	undoers, err := s.deps.Undone.By(ctx, id)
	if names := undoers.Sorted(); err == nil && len(names) > 0 {
		return recantpb.Invalidf("rollback %s has been undone by %s, so its targets may be good; keep its conflicts in bulk, or resolve them", id, names[0].Name)
	}
	return err
}

// A node holds mostSessions. One that has failed, or has rested for yieldAfter, gives way to another, and after forgetAfter it is dropped.
const (
	mostSessions            = 4
	yieldAfter, forgetAfter = time.Minute, 10 * time.Minute
)

var errNoRoom = &recantpb.Error{Code: recantpb.Code_CODE_OVERLOADED, Message: "the node is at work on too many replays", RetryAfterMs: 1000}

func (s *Replays) handleTurn(ctx context.Context, _ *replica.Replica, turn *pb.Turn) (resp *recantpb.ReplayResponse, err error) {
	current, err := s.take(turn.Position.Run)
	if err != nil {
		return nil, err
	}
	defer func() {
		s.rest(current, resp.GetCursor() != "" || err != nil && current != nil && current.failed && records.FinalRefusal(err) == nil)
	}()
	results := turn.Request.Results
	if current == nil || current.at.Turn != turn.Position.Turn { // it or a reply has been lost, so the page begins again
		if current, err = s.resume(ctx, turn, current); err != nil {
			return nil, err
		}
		results = nil
	}
	return current.advance(ctx, results)
}

// take returns a run's session, or nil if there is only room for one.
func (s *Replays) take(run string) (*session, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.resting[run]
	for name, other := range s.resting {
		if other == found || (other.failed || time.Since(other.rested) > yieldAfter) && found == nil && len(s.resting)+s.busy >= mostSessions {
			other.expiry.Stop()
			delete(s.resting, name)
		}
	}
	if found == nil && len(s.resting)+s.busy >= mostSessions {
		return nil, errNoRoom
	}
	s.busy++
	return found, nil
}

func (s *Replays) rest(x *session, keep bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy--; !keep {
		return
	}
	run := x.at.Run
	if replaced := s.resting[run]; replaced != nil {
		replaced.expiry.Stop()
	}
	s.resting[run], x.rested = x, time.Now()
	x.expiry = time.AfterFunc(forgetAfter, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.resting[run] == x {
			delete(s.resting, run)
		}
	})
}
