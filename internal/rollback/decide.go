package rollback

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// chunkKeys keeps the group's write lock for about a millisecond.
	chunkKeys = 200
	// chunkCandidates moves the cursor on even through a stretch of history with no new key to decide.
	chunkCandidates = 50_000
	// lockedSteps is how many racing changes a chunk's first attempt will read under the lock.
	lockedSteps = 256
)

var (
	errSuperseded = errors.New("another call has decided this chunk")
	errOutrun     = errors.New("too many racing changes to judge under the lock")
)

// worker decides one group's keys, on its leader, for the length of one call. It judges a key when
// it meets the key's first target.
type worker struct {
	replica *replica.Replica
	req     *pb.DecideRequest
	set     *target.Set
	job     *budget.Job

	tally *pb.Tally     // as stored
	first hlc.Timestamp // the group's oldest target, once met
	met   *keyFilter    // every key with a target at or below the cursor, or in the chunk
	// The chunk being gathered:
	cases   []*target.Case
	keys    map[string]bool
	targets uint64
}

// handleDecide works for a short while, and replies with the group's progress.
func (s *Rollbacks) handleDecide(ctx context.Context, r *replica.Replica, req *pb.DecideRequest) (*pb.Tally, error) {
	tally, err := readTally(r.Store(), req.GetPass())
	if err != nil || tally.GetDone() {
		return tally, err
	}
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetTargets().GetCut())); err != nil {
		return nil, err
	}
	w := &worker{
		replica: r, req: req, set: targetSet(req.GetTargets()), job: s.budget.Start(budget.Rollback, req.GetPass().GetId()),
		tally: tally, first: hlc.Timestamp(tally.GetFirst()), keys: map[string]bool{},
	}
	defer w.job.Pause()
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	if w.met, err = h.takeFilter(ctx, w.job, req.GetPass(), tally); err != nil {
		return nil, err
	}
	s.decidedAt.Store(time.Now().UnixNano())
	err = w.run(ctx, w.set.Candidates(ctx, w.job, r.Store(), s.heldBy(r), hlc.Timestamp(tally.GetCursor())))
	if err == nil && !w.tally.GetDone() {
		h.keepFilter(req.GetPass(), w.met, w.tally)
	}
	if !errors.Is(err, errSuperseded) {
		return w.tally, err
	}
	// The other call's chunk may still be in flight. Until it is applied, each new call would repeat this one.
	if err := r.Update(ctx, replica.Bulk, func(*store.Writer) error { return nil }); err != nil {
		return nil, err
	}
	return readTally(r.Store(), req.GetPass())
}

func (s *Rollbacks) heldBy(r *replica.Replica) func(key string) bool {
	return func(key string) bool { return s.rt.Layout().GroupOf(key) == r.ID() }
}

func (w *worker) run(ctx context.Context, candidates iter.Seq2[*change.Change, error]) error {
	began, looked := time.Now(), 0
	for c, err := range candidates {
		if err != nil {
			return err
		}
		if err := w.gather(ctx, c); err != nil {
			return err
		}
		if looked++; len(w.cases) < chunkKeys && looked < chunkCandidates {
			continue
		}
		looked = 0
		if err := w.commit(ctx, c.Version, false); err != nil || time.Since(began) > callWork {
			return err
		}
	}
	return w.commit(ctx, hlc.Timestamp(w.req.GetTargets().GetCut()), true)
}

func (w *worker) gather(ctx context.Context, c *change.Change) error {
	if !w.set.Contains(c) {
		return nil
	}
	w.targets++
	if w.keys[c.Key] {
		return nil
	}
	w.keys[c.Key] = true
	w.first = cmp.Or(w.first, c.Version)
	if w.met.add(c.Key) {
		if decided, err := w.set.Follows(c, w.first, w.lookup(ctx)); decided || err != nil {
			return err
		}
	}
	opened, err := w.set.Open(c, w.replica.Store().Change)
	w.cases = append(w.cases, opened)
	return err
}

// lookup reads applied changes under the budget.
func (w *worker) lookup(ctx context.Context) target.Lookup {
	return func(version hlc.Timestamp) (*change.Change, error) {
		if err := w.job.Step(ctx); err != nil {
			return nil, err
		}
		return w.replica.Store().Change(version)
	}
}

// commit decides the gathered keys and moves the cursor. All the long walks happen outside the
// lock. If racing changes leave too much to read inside it, the next attempt reads those outside
// and allows twice as many, so even a key that never rests cannot starve the chunk.
func (w *worker) commit(ctx context.Context, cursor hlc.Timestamp, last bool) error {
	for steps := lockedSteps; ; steps *= 2 {
		if err := w.prejudge(ctx); err != nil {
			return err
		}
		w.job.Pause()
		var next *pb.Tally
		err := w.replica.Update(ctx, replica.Bulk, func(sw *store.Writer) (err error) {
			if next, err = w.recheck(sw); err != nil {
				return err
			}
			next.Cursor, next.First, next.Done = uint64(cursor), uint64(w.first), last
			next.Targets += w.targets
			return w.write(sw, next, steps)
		})
		if err == nil {
			w.tally, w.cases, w.targets = next, w.cases[:0], 0
			clear(w.keys)
		}
		if !errors.Is(err, errOutrun) {
			return err
		}
	}
}

// prejudge brings each case up to the key's applied head.
func (w *worker) prejudge(ctx context.Context) error {
	g, lookup := w.replica.Store(), w.lookup(ctx)
	keys := make([]string, len(w.cases))
	for i, c := range w.cases {
		keys[i] = c.Key
	}
	for i, c := range w.cases {
		if err := w.job.Step(ctx); err != nil {
			return err
		}
		if i == 0 {
			g.PrefetchLinks(keys)
		}
		head, err := g.VersionAt(c.Key, hlc.Max)
		if err != nil {
			return err
		}
		if _, err := c.Judge(head, lookup); err != nil {
			return err
		}
	}
	return nil
}

// recheck returns the stored tally if the chunk is still wanted and still the next one.
func (w *worker) recheck(sw *store.Writer) (*pb.Tally, error) {
	if err := passFence(sw, w.req.GetPass().GetId(), hlc.Timestamp(w.req.GetOrder())); err != nil {
		return nil, err
	}
	stored, err := readTally(sw, w.req.GetPass())
	if err == nil && (stored.GetDone() || stored.GetCursor() != w.tally.GetCursor()) {
		err = errSuperseded
	}
	return stored, err
}

// write judges each case against the newest version in the log, and writes all that follows from that.
func (w *worker) write(sw *store.Writer, tally *pb.Tally, steps int) error {
	lookup := func(version hlc.Timestamp) (*change.Change, error) {
		if steps--; steps < 0 {
			return nil, errOutrun
		}
		return sw.Change(version)
	}
	pass, decisions := w.req.GetPass(), &pb.Decisions{Reverted: make([]string, 0, len(w.cases))}
	for _, c := range w.cases {
		head, err := sw.VersionAt(c.Key, hlc.Max)
		if err != nil {
			return err
		}
		verdict, err := c.Judge(head, lookup)
		if err != nil {
			return err
		}
		switch {
		case verdict.Outcome == recantpb.Outcome_OUTCOME_REVERTED:
			tally.Reverted++
			decisions.Reverted = append(decisions.Reverted, c.Key)
			if err := w.revert(sw, c.Key, verdict.Restores); err != nil {
				return err
			}
		case verdict.Outcome == recantpb.Outcome_OUTCOME_ALREADY_UNDONE:
			tally.AlreadyUndone++
			decisions.AlreadyUndone = append(decisions.AlreadyUndone, c.Key)
		case verdict.Overtaken:
			tally.Conflict++
			decisions.Overtaken = append(decisions.Overtaken, c.Key)
		default:
			tally.Conflict++
			decisions.Edited = append(decisions.Edited, c.Key)
		}
	}
	stamp := sw.Tick()
	tally.DecidedAt = uint64(stamp)
	if err := setMessage(sw, decisionRows(pass)+stamp.String(), decisions); err != nil {
		return err
	}
	return setMessage(sw, tallyRow(pass), tally)
}

func (w *worker) revert(sw *store.Writer, key string, restores hlc.Timestamp) error {
	if w.req.GetPass().GetDry() {
		return nil
	}
	return sw.Append(&change.Change{
		Key: key, Op: change.Revert, Restores: restores, Rollback: w.req.GetPass().GetId(),
		Actor: w.req.GetAuthor().GetActor(), Via: w.req.GetAuthor().GetVia(), Reason: w.req.GetReason(),
	}, store.Content{})
}

// setMessage writes a row, unless the message is empty.
func setMessage(sw *store.Writer, row string, m interface{ MarshalVT() ([]byte, error) }) error {
	value, err := m.MarshalVT()
	if len(value) > 0 {
		sw.SetRow(store.Rollbacks, row, value)
	}
	return err
}

func (s *Rollbacks) handleTally(ctx context.Context, r *replica.Replica, req *pb.TallyRequest) (*pb.Tally, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if h, err := s.homeOf(r); err == nil && req.GetFence() != 0 {
		h.filters.Delete(passRows(req.GetPass()))
	}
	if err := obey(ctx, r, fenceRow(req.GetPass().GetId()), hlc.Timestamp(req.GetFence()), func(*store.Writer) {}); err != nil {
		return nil, err
	}
	return readTally(r.Store(), req.GetPass())
}
