package tracer

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// watcherKey is in the group whose leader is the watcher.
const watcherKey = record.Prefix

const (
	// A round takes three calls to every group, so with many it comes less often than readEvery.
	restPerGroup, longestRestForGroups = 30 * time.Millisecond, 3 * time.Second
	// settleFor lets the groups' own writes take them past a round's end. The others need a commit for that.
	settleFor = 300 * time.Millisecond
	// leastGathering lets all the nodes ask again, even while the watcher is behind.
	leastGathering = 100 * time.Millisecond
	// A round goes back over so many changes for each follower, up to a limit. One that is further behind catches up by itself.
	changesPerFollower, maxUnreadChanges = 2 << 20, 32 << 20
)

// watcher has the groups read and check new changes once for all the nodes, in rounds. A round serves the requests that
// came before it began, and needs nothing from an earlier one, so the next leader has nothing to take over.
type watcher struct {
	lead *term.Term
	// running is held for a round, and guards rested, which is zero if the last one did not reach the present.
	running chan struct{}
	rested  time.Time

	mu   sync.Mutex
	next *round // that takes requests, if there is one
}

type round struct {
	// asked is all the requests together.
	asked *pb.WatchRequest
	// done is closed once the result is set.
	done chan struct{}
	resp *pb.WatchResponse
	err  error
}

func (s *Tracer) handleWatch(ctx context.Context, r *replica.Replica, req *pb.WatchRequest) (*pb.WatchResponse, error) {
	w, err := s.watchers.Of(r)
	if err != nil {
		return nil, err
	}
	if len(req.GetAfter()) == 0 {
		return nil, recantpb.Invalidf("a request to the watcher must say where to begin")
	}
	round := s.join(w, req)
	select {
	case <-round.done:
	case <-w.lead.Ctx.Done():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	switch {
	case w.lead.Ctx.Err() != nil:
		return nil, replica.ErrNotLeader
	case round.err != nil:
		return nil, round.err
	}
	return round.resp, nil
}

// join adds a request to the next round. That never ends if the term has.
func (s *Tracer) join(w *watcher, req *pb.WatchRequest) *round {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next == nil {
		next := &round{asked: &pb.WatchRequest{SavedBy: req.GetSavedBy()}, done: make(chan struct{})}
		w.next = next
		w.lead.Go(func() { s.runRound(w, next) })
	}
	all := w.next.asked
	all.After, all.Labels, all.KeyLengths = append(all.After, req.GetAfter()...), append(all.Labels, req.GetLabels()...), append(all.KeyLengths, req.GetKeyLengths()...)
	all.Followers, all.Awake = all.Followers+req.GetFollowers(), all.Awake+req.GetAwake()
	if min(all.SavedBy, req.GetSavedBy()) == 0 {
		all.SavedBy = 0
	} else {
		all.SavedBy = max(all.SavedBy, req.GetSavedBy())
	}
	return w.next
}

func (s *Tracer) runRound(w *watcher, r *round) {
	ctx := w.lead.Ctx
	w.running <- struct{}{}
	defer func() { <-w.running }()
	defer close(r.done)
	wait.Sleep(ctx, leastGathering)
	w.mu.Lock()
	rest := restFor(min(max(readEvery, time.Duration(len(s.rt.Layout().Ranges))*restPerGroup), longestRestForGroups), r.asked.GetAwake())
	w.mu.Unlock()
	if !w.rested.IsZero() {
		wait.Sleep(ctx, rest-settleFor-time.Since(w.rested))
	}
	w.mu.Lock()
	w.next = nil
	w.mu.Unlock()

	var behind bool
	r.resp, behind, r.err = s.readRound(ctx, r.asked)
	if w.rested = time.Now(); behind {
		w.rested = time.Time{}
	}
}

func (s *Tracer) readRound(ctx context.Context, asked *pb.WatchRequest) (resp *pb.WatchResponse, behind bool, err error) {
	unread, err := s.rangeFor(ctx, distinct(asked.GetAfter()), min(int64(asked.GetFollowers())*changesPerFollower, maxUnreadChanges))
	if resp = (&pb.WatchResponse{End: uint64(unread.After), SavedBy: asked.GetSavedBy()}); err != nil || unread.UpTo <= unread.After {
		return resp, false, err
	}
	if resp.SavedBy == 0 {
		now, err := s.system.Now(ctx, 0)
		if err != nil {
			return nil, false, err
		}
		resp.SavedBy = uint64(now)
	}
	wait.Sleep(ctx, settleFor)
	job, wanted, lengths := s.budget.Start(budget.Trace, ""), setOf(asked.GetLabels()), distinct(asked.GetKeyLengths())
	end, err := inWindows(unread, func(rest store.Range) (*trace.Prepared, error) {
		c := checking{tracer: s, wanted: wanted, keyLengths: lengths, savedBy: resp.GetSavedBy(), known: map[change.Scan]bool{}}
		w, err := trace.Share(ctx, c.call, s.Groups(), job, rest, leastBytes)
		if err == nil {
			resp.Windows = append(resp.Windows, c.result(w))
		}
		return w, err
	})
	resp.End = uint64(end)
	return resp, err == nil && end < unread.UpTo, err
}

// rangeFor returns the history above the first of some ascending times that has no more than so many changes after it.
// With no such time, or no change to a record, the range is empty and begins where the next should.
func (s *Tracer) rangeFor(ctx context.Context, after []uint64, mostChanges int64) (r store.Range, err error) {
	var present hlc.Timestamp
	isNear := func(i int) bool {
		replies, callErr := s.unread.CallEvery(ctx, &pb.Stamp{Stamp: after[i]})
		changes, applied := int64(0), hlc.Timestamp(0)
		for _, reply := range replies {
			changes, applied = changes+reply.GetAboutChanges(), max(applied, hlc.Timestamp(reply.GetApplied()))
		}
		if err, present = cmp.Or(err, callErr), max(present, applied); changes <= mostChanges {
			r = store.Range{After: hlc.Timestamp(after[i]), UpTo: applied}
		}
		return changes <= mostChanges
	}
	if !isNear(0) && sort.Search(len(after)-1, func(i int) bool { return isNear(i + 1) }) == len(after)-1 {
		r.After = present
	}
	return r, err
}

// handleUnread asks for no barrier. What a lagging replica leaves out is read in a later round.
func handleUnread(_ context.Context, r *replica.Replica, req *pb.Stamp) (*pb.Unread, error) {
	after, applied := hlc.Timestamp(req.GetStamp()), r.Store().Applied().Stamp
	if after < r.Store().EvictedUpTo() { // one rollback must not make the others wait for the archive
		return &pb.Unread{AboutChanges: maxUnreadChanges + 1, Applied: uint64(applied)}, nil
	}
	if next, err := lookup.NextChangeIn(r.Store(), after); err != nil || next == hlc.Max {
		return &pb.Unread{}, err
	}
	changes, err := r.Store().AboutChanges(store.Range{After: after, UpTo: applied})
	return &pb.Unread{AboutChanges: changes, Applied: uint64(applied)}, err
}

// checking adds the groups' check to the two calls of trace.Share.
type checking struct {
	tracer     *Tracer
	wanted     map[uint64]bool
	keyLengths []uint32
	savedBy    uint64

	scans   []*recantpb.ScanRange
	known   map[change.Scan]bool
	labels  []uint64
	touched []string
}

func (c *checking) call(ctx context.Context, steps trace.Requests) (trace.Replies, error) {
	reqs := make(map[cluster.GroupID]*pb.CheckRequest, len(steps))
	for g, step := range steps {
		reqs[g] = &pb.CheckRequest{Step: step, KeyLengths: c.keyLengths, SavedBy: c.savedBy, Scans: slices.Clip(c.scans)}
	}
	resps, err := c.tracer.check.CallAll(ctx, reqs)
	replies := make(trace.Replies, len(resps))
	for g, resp := range resps {
		replies[g], c.touched = resp.GetStep(), append(c.touched, resp.GetTouched()...)
		for _, label := range resp.GetLabels() {
			if c.wanted[label] {
				c.labels = append(c.labels, label)
			}
		}
		for _, scan := range resp.GetScans() {
			if s := change.ScanOf(scan); !c.known[s] {
				c.known[s], c.scans = true, append(c.scans, scan)
			}
		}
	}
	return replies, err
}

func (c *checking) result(w *trace.Prepared) *pb.Checked {
	checked := &pb.Checked{Id: w.ID, After: uint64(w.After), UpTo: uint64(w.UpTo), Bytes: uint64(w.Bytes), Labels: distinct(c.labels), Touched: distinct(c.touched)}
	for _, g := range w.Groups {
		checked.Groups = append(checked.Groups, uint32(g))
	}
	return checked
}
