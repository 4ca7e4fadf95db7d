// Package link finds the transactions among a rollback's targets, before anything is decided or traced.
//
// The driver gathers the members that the selector names, adds their siblings (gather.go), and sorts them all into units.
// Each group then stores its own keys of those, in numbered batches (rows.go). All of it follows from history
// alone, so a plan and its real pass share it. The next driver goes on from where this one has come (progress.go).
//
// Where it can, the driver leaves the transactions that share no key to the groups (spread.go).
package link

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/system/term"
)

const (
	// maxHeldBytes of the driver's memory are enough for over 20 million changes, at two to a transaction.
	maxHeldBytes = 1 << 30
	// pageMembers with the longest keys fit in a page.
	pageMembers = 4000
	// The keys get an eighth of the size of the cache, within these bounds.
	leastRoom, mostRoom = 256 << 10, 64 << 20
)

// Linker is one node's part in linking.
type Linker struct {
	rt        *route.Router
	budget    *budget.Budget
	rollbacks *record.Store
	lookup    *lookup.Lookup
	terms     *term.Runner
	// room is the memory for the keys that a driver holds at a time.
	room     int
	censuses censuses
	groups   term.Local[group]
	// shown has a *pb.LinkProgress for each rollback that the node is linking.
	shown sync.Map

	named       *route.Method[*pb.MembersRequest, *pb.Members]
	unnamed     *route.Method[*pb.Members, *pb.Members]
	store       *route.Method[*pb.LinkRows, *pb.Stamp]
	census      *route.Method[*pb.CensusRequest, *pb.Census]
	task        *route.Method[*pb.LinkTask, *pb.Linked]
	askProgress *route.Method[*pb.Pass, *pb.LinkProgress]
}

// group is a leader's work that outlasts a call.
type group struct {
	counting fanout.Long[*census]
	linking  fanout.Long[*pb.Linked]
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, terms *term.Runner, rollbacks *record.Store, history *lookup.Lookup, cacheBytes int64) *Linker {
	s := &Linker{rt: rt, budget: b, rollbacks: rollbacks, lookup: history, terms: terms, room: int(min(max(cacheBytes/8, leastRoom), mostRoom))}
	s.named = route.Register(rt, "rollback.named", route.Leader, s.handleNamed)
	s.unnamed = route.Register(rt, "rollback.unnamed", route.Leader, s.handleUnnamed).ByKeys(keysOf)
	s.store = route.Register(rt, "rollback.link", route.Leader, s.handleStore).Divided()
	s.census = route.Register(rt, "rollback.census", route.Leader, s.handleCensus)
	s.task = route.Register(rt, "rollback.linkTask", route.Leader, s.handleTask)
	s.askProgress = route.Register(rt, "rollback.linking", route.Leader, s.handleProgress)
	s.censuses.held, s.censuses.room = map[censusName]*heldCensus{}, int(max(cacheBytes/4, leastRoom))
	s.groups = term.NewLocal(terms, func(*term.Term) *group { return &group{} })
	return s
}

// Needed is false only if none of a new rollback's targets is a member of a transaction. It takes one short call.
func (s *Linker) Needed(ctx context.Context, rec *record.Record) bool {
	resps, err := record.AskTargeted(ctx, s.rollbacks, s.named, rec.Targets(), &pb.MembersRequest{Rollback: rec.ID, Targets: rec.Targets(), Limit: 1})
	for _, resp := range resps {
		if len(resp.GetMembers()) > 0 || resp.GetNext() != "" {
			return true
		}
	}
	return err != nil
}

// refusal is why a rollback cannot be carried out, for its operator.
type refusal string

func (r refusal) Error() string { return string(r) }

// Link returns what the record is to say of its units, which is nil if there are none. home is the record's group.
// ctx must end when groups are split, and before Link is called again.
func (s *Linker) Link(ctx context.Context, home *replica.Replica, rec *record.Record) (*record.Units, error) {
	l := s.begin(home, rec)
	defer l.job.Pause()
	defer s.shown.Delete(rec.ID)
	err := l.resume(ctx)
	if err == nil && !l.Done {
		err = l.run(ctx)
	}
	if errors.Is(err, errUnfit) {
		if err = l.beginAlone(ctx); err == nil {
			err = l.run(ctx)
		}
	}
	if why, refused := errors.AsType[refusal](err); refused {
		l.Found, err = record.Units{Refusal: "It has changed nothing. " + string(why)}, nil
	}
	if err != nil || l.origin() != l.Origin {
		return nil, cmp.Or(err, errOutdated)
	}
	if err := l.tidy(ctx); err != nil && !replica.LacksRoom(err) {
		return nil, err
	}
	if l.Found.Rows == "" && l.Found.Refusal == "" {
		return nil, nil
	}
	s.rt.Clock().Observe(l.Found.At)
	return &l.Found, nil
}

// linking is one driver's work.
type linking struct {
	*Linker
	rec     *record.Record
	targets *pb.Targets
	// end is the last version at which the selector finds its targets by itself.
	end  hlc.Timestamp
	home *replica.Replica
	job  *budget.Job

	progress
	// saved is its row, as of savedAt. inMemory says that no more is to be saved.
	saved    []byte
	savedAt  time.Time
	inMemory bool

	// maySpread says that nothing has been gathered yet, and that the groups can be asked to link.
	maySpread bool
	gathered
}

// gathered is what the driver holds of its list.
type gathered struct {
	graph  unit.Graph
	extras int
	// unsaved are the last pages of the list.
	unsaved        [][]byte
	unsavedMembers int
}

func (s *Linker) begin(home *replica.Replica, rec *record.Record) *linking {
	l := &linking{
		Linker: s, rec: rec, targets: rec.Targets(), end: target.SetOf(rec.Targets()).End(), home: home, job: s.budget.Start(budget.Rollback, rec.ID),
		savedAt: time.Now(), maySpread: s.rt.Layout().Has(format.SpreadUnits),
	}
	l.reset(l.origin())
	return l
}

func (l *linking) reset(origin string) {
	l.progress = progress{Origin: origin, Found: *l.rec.Units, List: table.MemberRows(l.rec.ID, rand.Uint64()), Unread: []cursor{{Span: cluster.Span{Last: l.rt.Layout().Shards - 1}}}}
	l.Found.First, l.gathered = hlc.Max, gathered{}
}

// beginAlone drops all that the groups have linked.
func (l *linking) beginAlone(ctx context.Context) error {
	dropped := l.progress
	l.reset(l.Origin)
	if l.maySpread = false; dropped.Pages == 0 {
		return nil
	}
	if err := l.saveProgress(ctx); err != nil {
		return err
	}
	return l.erase(ctx, dropped)
}

func (l *linking) run(ctx context.Context) error {
	if l.Found.Rows != "" {
		return l.save(ctx)
	}
	if l.maySpread {
		if err := l.planSpread(ctx); err != nil {
			return err
		}
	}
	if l.show(0); l.Spread != nil {
		if err := l.runSpread(ctx); err != nil {
			return err
		}
		l.Found.Rows = l.Spread.Rows
	} else if err := l.gather(ctx); err != nil {
		return err
	}
	if l.Found.Rows == "" {
		l.Found = record.Units{}
		return nil
	}
	l.Found.Extra, l.Found.Transactions = l.extras > 0, uint64(l.graph.Transactions())+l.Spread.units()
	return l.save(ctx)
}

// persist repeats a call until it succeeds or ctx ends, so that a group's fault costs none of what is in memory.
func persist[T any](ctx context.Context, l *linking, call func() (T, error)) (result T, _ error) {
	l.terms.Persist(ctx, l.rec.Key(), func() (err error) {
		result, err = call()
		return err
	})
	return result, ctx.Err()
}
