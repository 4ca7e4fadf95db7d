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

	states term.Local[state]
	// lookingUp holds a token for each read that is looking up marks that found no room. That can go on
	// for a whole term, and reads do not queue, so they must be kept from taking every core.
	lookingUp chan struct{}
}

// state is what a group's leader keeps in memory. All of it can be read back from the store, or traced again.
type state struct {
	lead  *term.Term
	over  <-chan struct{}
	marks *marks.Marks
	// stored are the rollbacks whose marks this leader has to read back. listed is closed once they are
	// known, and marksLoaded once they have been read. Their saves wait for that.
	stored              []string
	listed, marksLoaded chan struct{}
	// unloaded are those of them that are still to be read. It is nil until they are known.
	unloaded atomic.Pointer[[]string]
	// lookedUp has the saved index of each of those that a read has needed.
	lookedUp sync.Map
	// began is the stamp that the group had applied when the term began.
	began    hlc.Timestamp
	outdated outdated
	hurry    *hurry
	profiles review.Cache
	heads    review.Heads
	// goals has what marker.goal has found, by rollback.
	goals         sync.Map
	goalsRecalled atomic.Bool
	// overlays has each pass's *trace.Overlay, by its rows' prefix.
	overlays sync.Map
}

// New has the node's reads marked, with markBytes of memory for all the groups that it leads.
func New(rt *route.Router, b *budget.Budget, recs *records.Records, rollbacks *record.Store, terms *term.Runner, markBytes int64) *Index {
	s, room := &Index{rt: rt, budget: b, rollbacks: rollbacks, lookingUp: make(chan struct{}, b.Slots())}, marks.NewRoom(markBytes)
	s.states = term.NewLocal(terms, func(lead *term.Term) *state {
		st := &state{lead: lead, over: lead.Ctx.Done(), marks: marks.New(room), listed: make(chan struct{}), marksLoaded: make(chan struct{})}
		st.hurry, st.began = newHurry(b.Slots()), lead.Replica.Store().Applied().Stamp
		context.AfterFunc(lead.Ctx, st.marks.Close)
		lead.Go(func() {
			const what = "reading open conflicts"
			if terms.Persist(lead.Ctx, what, st.listStored) {
				terms.Persist(lead.Ctx, what, func() error { return s.loadMarks(st) })
			}
		})
		return st
	})
	recs.MarkWith(s)
	return s
}

// MarksFor returns what a real pass tells of its conflicts, in a group that this node leads.
func (s *Index) MarksFor(lead *term.Term, p *pb.Pass) trace.Marks {
	return marker{s.states.In(lead), s.budget, p.GetId(), p.GetRepairs()}
}

type marker struct {
	*state
	budget  *budget.Budget
	id      string
	repairs bool
}

// superseded reports whether the trace goes by rules that no longer hold, as for a job that was reviewed by those.
func (m marker) superseded() bool { return !m.repairs && !table.AsBeforeFormat4 }

// Expect notes how far a new leader must read the index.
func (m marker) Expect(ctx context.Context, through hlc.Timestamp) error {
	if _, err := m.goal(); err != nil { // Set cannot fail, so it must find that known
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
	return m.notePresent(through)
}

func (st *state) ended() bool {
	select {
	case <-st.over:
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

func (m marker) Set(through hlc.Timestamp, open, closed []string) {
	if goal, _ := m.goal(); m.superseded() || through < goal {
		return
	}
	m.marks.Set(m.id, through, marks.FiledOpen, open...)
	m.marks.Set(m.id, through, marks.FiledClosed, closed...)
}

// Update is replica.Update for a transaction that writes resolves. If that commits it calls mark, even
// if ctx has ended first, so that no settled key stays marked for want of its caller.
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
	await := func(ctx context.Context) error {
		err := p.Wait(ctx)
		// The term may be a later one by now. One that has yet to begin will read the resolves back.
		if present, ok := s.states.Led(r.ID()); ok && err == nil {
			mark(present.marks)
		}
		return err
	}
	err := await(ctx)
	if st, leads := s.states.Led(r.ID()); leads && err != nil {
		st.lead.Go(func() { _ = await(st.lead.Ctx) }) // if it fails, so has the term, and the next reads its marks back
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
		st.unloaded.Store(new(st.stored))
		close(st.listed)
	}
	return err
}

// loadMarks reads their conflict indexes, and takes off those that turn out to have none.
func (s *Index) loadMarks(st *state) error {
	job := s.budget.Start(budget.Trace, "")
	defer job.Pause()
	closed := map[string]bool{}
	for i, id := range st.stored {
		anyOpen, err := loadMarksOf(st, job, id)
		if err != nil {
			return err
		}
		st.unloaded.Store(new(st.stored[i+1:]))
		if !anyOpen {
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

// saved is one real pass's conflict index, as a new leader finds it. It lacks nothing up to whole. The last save
// was to reach through, and may have been cut short.
type saved struct {
	rows           table.Space
	packs          trace.Packs
	whole, through hlc.Timestamp
}

// savedIn returns an index with nothing in it if no save has been finished.
func savedIn(r *replica.Replica, id string) (s saved, err error) {
	goal, err := toCatchUp(r, id)
	if err != nil {
		return s, err
	}
	s.rows = table.SpaceOf(r, table.IndexRows(&pb.Pass{Id: id, Repairs: goal == 0}))
	if s.whole, err = trace.WholeThrough(s.rows); err == nil && s.whole != 0 {
		s.through, err = table.ReadVersion(r.Store(), table.IndexList+id)
	}
	if err == nil {
		s.packs, err = trace.PacksOf(s.rows)
	}
	return s, err
}

// loadMarksOf reads one conflict index, and the resolves that it may lack.
func loadMarksOf(st *state, job *budget.Job, id string) (anyOpen bool, err error) {
	index, err := savedIn(st.lead.Replica, id)
	if err != nil {
		return false, err
	}
	if index.through == 0 {
		st.outdated.set(id, true)
		return true, nil
	}
	if err := loadResolves(st, job, id, index.whole); err != nil {
		return false, err
	}
	for history, err := range trace.Listed(index.rows, "", "", trace.Moment{At: index.through}) {
		if err := cmp.Or(err, st.hurry.step(st.lead.Ctx, job)); err != nil {
			return false, err
		}
		if history.Open(index.through) {
			st.marks.Set(id, max(index.whole, history.LastChanged()), marks.FiledOpen, history.Key)
			anyOpen = true
		}
	}
	return anyOpen, nil
}
