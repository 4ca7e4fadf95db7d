// Package link finds the transactions among a rollback's targets, before anything is decided or traced.
//
// The driver gathers the members that the selector names, adds their siblings (gather.go), and sorts them all into units.
// Each group then stores its own keys of those, in numbered batches (rows.go). All of it follows from history
// alone, so a plan and its real pass share it. The next driver goes on from where this one has come (progress.go).
package link

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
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
	room int

	named   *route.Method[*pb.MembersRequest, *pb.Members]
	unnamed *route.Method[*pb.Members, *pb.Members]
	store   *route.Method[*pb.LinkRows, *pb.Stamp]
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, terms *term.Runner, rollbacks *record.Store, history *lookup.Lookup, cacheBytes int64) *Linker {
	s := &Linker{rt: rt, budget: b, rollbacks: rollbacks, lookup: history, terms: terms, room: int(min(max(cacheBytes/8, leastRoom), mostRoom))}
	s.named = route.Register(rt, "rollback.named", route.Leader, s.handleNamed)
	s.unnamed = route.Register(rt, "rollback.unnamed", route.Leader, s.handleUnnamed).ByKeys(keysOf)
	s.store = route.Register(rt, "rollback.link", route.Leader, handleStore).Divided()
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
	err := l.resume(ctx)
	if err == nil && !l.Done {
		err = l.run(ctx)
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

	graph  unit.Graph
	extras int
	// unsaved are the last pages of the list.
	unsaved        [][]byte
	unsavedMembers int
}

func (s *Linker) begin(home *replica.Replica, rec *record.Record) *linking {
	layout := s.rt.Layout()
	l := &linking{
		Linker: s, rec: rec, targets: rec.Targets(), end: target.SetOf(rec.Targets()).End(), home: home, job: s.budget.Start(budget.Rollback, rec.ID),
		savedAt: time.Now(),
	}
	l.progress = progress{Origin: l.origin(), Found: *rec.Units, List: table.MemberRows(rec.ID, rand.Uint64()), Unread: []cursor{{Span: cluster.Span{Last: layout.Shards - 1}}}}
	l.Found.First = hlc.Max
	return l
}

func (l *linking) run(ctx context.Context) error {
	if l.Found.Rows != "" {
		return l.save(ctx)
	}
	if err := l.gatherNamed(ctx); err != nil {
		return err
	}
	if err := l.gatherSiblings(ctx); err != nil {
		return err
	}
	if l.graph.Transactions() == 0 {
		l.Found = record.Units{}
		return nil
	}
	first, err := persist(ctx, l, func() (hlc.Timestamp, error) { return l.lookup.FirstTarget(ctx, l.targets) })
	if err != nil {
		return err
	}
	l.Found.First, l.Found.Extra, l.Found.Transactions = min(l.Found.First, first), l.extras > 0, uint64(l.graph.Transactions())
	l.Found.Rows, l.Room, l.Ranges = table.AttemptRows(l.rec.ID, rand.Uint64()), l.room, l.rt.Layout().Ranges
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
