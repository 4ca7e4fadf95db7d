// Package index is each group's conflict index: its part of a rollback's trace, which has its own keys.
//
// With it a group filters, counts and resolves its conflicts, and marks reads of them, without asking any
// other node. A View reads it as of any moment up to which the trace has been saved.
package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Index is one node's part in the conflict indexes.
type Index struct {
	rt        *route.Router
	budget    *budget.Budget
	rollbacks *record.Store
	merges    func(*pb.Scope) Merges

	setMarks *route.Method[*pb.MarkOrder, *pb.Stamp]
	// These stand for setMarks before format 6.
	markPlan, unmarkPlan *route.Method[*pb.Pass, *pb.Stamp]

	keeper *keeper
	states term.Local[state]
	// lookingUp holds a token for each read that is looking up marks that found no room. That can go on
	// for a whole term, and reads do not queue, so they must be kept from taking every core.
	lookingUp chan struct{}
	lookedUp  atomic.Uint64
}

// state is what a group's leader keeps in memory. All of it can be read back from the store, or traced again.
type state struct {
	lead *term.Term
	over <-chan struct{}
	kept *kept
	// stored are the rollbacks that may have had marks when the term began. listed is closed once they are
	// known, and marksLoaded once the replica has their marks. Their saves wait for that.
	stored              []string
	listed, marksLoaded chan struct{}
	// level says that the replica's marks have had all that earlier leaders wrote. This one's own saves and resolves see to the rest.
	level atomic.Bool
	// lookedUp has the saved index of each of those that a read has needed.
	lookedUp sync.Map
	// began is the stamp that the group had applied when the term began.
	began    hlc.Timestamp
	outdated outdated
	profiles review.Cache
	heads    review.Heads
	places   placesByField
	// goals has what marker.goal has found, by rollback.
	goals         sync.Map
	goalsRecalled atomic.Bool
	// overlays has each pass's *trace.Overlay, by its rows' prefix.
	overlays sync.Map
}

// New has the node's reads marked, with markBytes of memory for all its replicas. Run must run beside the host.
func New(rt *route.Router, host *replica.Host, recs *records.Records, rollbacks *record.Store, terms *term.Runner, markBytes int64) *Index {
	b := host.Budget
	s := &Index{rt: rt, budget: b, rollbacks: rollbacks, keeper: newKeeper(host, markBytes), lookingUp: make(chan struct{}, b.Slots())}
	s.states = term.NewLocal(terms, func(lead *term.Term) *state {
		st := &state{lead: lead, over: lead.Ctx.Done(), kept: s.keeper.of(lead.Replica), listed: make(chan struct{}), marksLoaded: make(chan struct{})}
		st.began = lead.Replica.Store().Applied().Stamp
		lead.Go(func() {
			const what = "reading open conflicts"
			if terms.Persist(lead.Ctx, what, st.listStored) {
				terms.Persist(lead.Ctx, what, func() error { return s.takeOverMarks(st) })
			}
		})
		return st
	})
	s.setMarks = route.Register(rt, "marks.Set", route.Leader, s.handleSetMarks)
	s.markPlan = route.Register(rt, "marks.MarkPlan", route.Leader, s.handleMarkPlan)
	s.unmarkPlan = route.Register(rt, "marks.UnmarkPlan", route.Leader, s.handleUnmarkPlan)
	recs.MarkWith(s)
	return s
}

// MarksFor returns what a real pass tells of its conflicts, in a group that this node leads.
func (s *Index) MarksFor(lead *term.Term, p *pb.Pass) trace.Marks {
	return marker{s.states.In(lead), p.GetId(), p.GetRepairs()}
}

type marker struct {
	*state
	id      string
	repairs bool
}

// superseded reports whether the trace goes by rules that no longer hold, as for a job that was reviewed by those.
func (m marker) superseded() bool { return !m.repairs && !table.AsBeforeFormat4 }

// Expect notes how far a new leader must read the index.
func (m marker) Expect(ctx context.Context, through hlc.Timestamp) error {
	if _, err := m.goal(); err != nil { // so that it is among those that are catching up
		return err
	}
	if err := m.awaitLoaded(ctx); err != nil {
		return err
	}
	return m.lead.Replica.Update(ctx, replica.Derived, func(w *store.Writer) error {
		saved, err := table.ReadVersion(w, table.IndexList+m.id)
		if err == nil && saved < through {
			w.SetRow(store.Rollbacks, table.IndexList+m.id, binary.BigEndian.AppendUint64(nil, uint64(through)))
		}
		return cmp.Or(err, marked.Add(w, m.id))
	})
}

// awaitLoaded returns once a new leader has read back the rollback's marks.
func (m marker) awaitLoaded(ctx context.Context) error {
	if err := m.await(ctx, m.listed); err != nil || !slices.Contains(m.stored, m.id) {
		return err
	}
	return m.await(ctx, m.marksLoaded)
}

// Saved implements trace.Marks.
func (m marker) Saved(ctx context.Context, through hlc.Timestamp) error {
	if m.superseded() {
		return nil
	}
	if err := m.catchUp(ctx, through); err != nil {
		return err
	}
	m.kept.current(ctx) // so that no list shows a conflict before reads do
	return cmp.Or(ctx.Err(), m.notePresent(through))
}

func (st *state) ended() bool { return isClosed(st.over) }

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (st *state) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-st.over:
		return replica.ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Update is replica.Update for a transaction that writes resolves. Before it returns nil, mark has taken their marks off.
func (s *Index) Update(ctx context.Context, r *replica.Replica, priority replica.Priority, write func(*store.Writer) error, mark func(*marks.Marks)) error {
	if _, err := s.states.Of(r); err != nil {
		return err
	}
	p, err := r.Propose(ctx, priority, write)
	if err != nil {
		return err
	}
	return s.awaitAndMark(ctx, r, p, mark)
}

// AwaitSettled is the end of Update, for callers' own writes.
func (s *Index) AwaitSettled(ctx context.Context, r *replica.Replica, p *replica.Proposal, settled []records.Settled) error {
	return s.awaitAndMark(ctx, r, p, func(m *marks.Marks) {
		for _, c := range settled {
			// It may have settled nothing, so an index that has reached it has the last word.
			m.Set(c.Rollback, c.Version-1, marks.SettledHere, c.Key)
		}
	})
}

func (s *Index) awaitAndMark(ctx context.Context, r *replica.Replica, p *replica.Proposal, mark func(*marks.Marks)) error {
	err := p.Wait(ctx)
	// The feed does the same, even if ctx has ended, but perhaps only after the caller's next read.
	if f := s.keeper.of(r).serving.Load(); f != nil && err == nil {
		mark(f.marks)
	}
	return err
}

// marked has the rollbacks that may have an open conflict in a group.
const marked term.Roster = "marks"

// storedIn returns those rollbacks.
func storedIn(r *replica.Replica) ([]string, error) {
	ids, whole, err := marked.Read(r.Store())
	if err != nil || whole {
		return ids, err
	}
	ids = nil
	for row, err := range table.SpaceOf(r, table.IndexList).Scan("", "") {
		if err != nil {
			return nil, err
		}
		ids = append(ids, row.Key)
	}
	return ids, nil
}

func (st *state) listStored() (err error) {
	if st.stored, err = storedIn(st.lead.Replica); err == nil {
		close(st.listed)
	}
	return err
}

// takeOverMarks waits for the replica's marks, and takes the rollbacks that have none off the roster.
func (s *Index) takeOverMarks(st *state) error {
	ctx := st.lead.Ctx
	f := st.kept.current(ctx)
	for ; f == nil; f = st.kept.current(ctx) {
		if s.keeper.awaitAttempt(ctx, st.kept); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	st.level.Store(true)
	job := s.budget.Start(budget.Trace, "")
	defer job.Pause()
	open, closed := f.marks.Rollbacks(), map[string]bool{}
	for _, id := range st.stored {
		if open[id] {
			continue
		}
		index, err := savedIn(st.lead.Replica, id)
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return err
		}
		if index.through == 0 {
			st.outdated.set(id, true)
		} else {
			closed[id] = true
		}
	}
	if job.Pause(); len(closed) > 0 {
		// No save of theirs can come between. This only spares the next leader some reading, so it may fail.
		_ = st.lead.Replica.Update(st.lead.Ctx, replica.Bulk, func(w *store.Writer) error {
			return cmp.Or(st.lead.Ctx.Err(), marked.Prune(w, st.stored, func(id string) (bool, error) { return closed[id], nil }))
		})
	}
	close(st.marksLoaded)
	return nil
}

// saved is one real pass's conflict index, as a replica finds it. It lacks nothing up to whole. The last save
// was to reach through, and may have been cut short.
type saved struct {
	prefix         string
	rows           table.Space
	packs          trace.Packs
	whole, through hlc.Timestamp
}

// savedIn returns an index with nothing in it if no save has been finished.
func savedIn(r *replica.Replica, id string) (s saved, err error) {
	if id, isPlan := marks.CutPlan(id); isPlan {
		return savedPlanIn(r, id)
	}
	goal, err := toCatchUp(r, id)
	if err != nil {
		return s, err
	}
	s.prefix = table.IndexRows(&pb.Pass{Id: id, Repairs: goal == 0 && !table.AsBeforeFormat4})
	s.rows = table.SpaceOf(r, s.prefix)
	if s.whole, err = trace.WholeThrough(s.rows); err == nil && s.whole != 0 {
		s.through, err = table.ReadVersion(r.Store(), table.IndexList+id)
	}
	if err == nil {
		s.packs, err = trace.PacksOf(s.rows)
	}
	return s, err
}
