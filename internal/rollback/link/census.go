package link

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/term"
)

const (
	// A census tells the driver the commit time of one member in every sampleEvery.
	sampleEvery = 16
	// entryBytes is what a member takes beside its encoded form, while the census is made.
	entryBytes = 64
	// A census that nobody has asked for in keepCensusFor is dropped.
	keepCensusFor = 30 * time.Second
)

// census is all of a group's members that the selector names, in its leader's memory. It follows from history, so any leader makes the same.
type census struct {
	summary *pb.Census
	// list has the members encoded, and entries has them in order of their commit times.
	list    string
	entries []entry
}

type entry struct {
	commit        hlc.Timestamp
	end           uint32
	size, keySize uint16
	// knotted says that its transaction is for the driver: its key has another member, or the selector does not find it.
	knotted bool
}

func (c *census) tail(e entry, size uint16) string { return c.list[e.end-uint32(size) : e.end] }

// take fills a census, unless reserve refuses it the memory.
func (c *census) take(end hlc.Timestamp, targets changes, pace func(), reserve func(bytes int) bool) error {
	var list []byte
	sum := c.summary
	for found, err := range targets {
		if err != nil {
			return err
		}
		if !target.IsMember(found) {
			sum.Singles = true
			continue
		}
		m, start := memberOf(found, end), len(list)
		if list = m.appendTo(list); len(list) > math.MaxInt32 || !reserve(len(list)-start+entryBytes) {
			*c = census{summary: &pb.Census{Done: true, TooMany: true}}
			return nil
		}
		c.entries = append(c.entries, entry{m.Txn.Commit, uint32(len(list)), uint16(len(list) - start), uint16(len(m.Key)), m.extra})
		sum.First, sum.Balance, sum.Fellows = min(sum.First, uint64(m.Version)), sum.Balance+weightOf(&m.Member), sum.Fellows+uint64(m.Of)
	}
	c.list = string(list)
	firstAt := make(map[string]int32, len(c.entries))
	for i, e := range c.entries {
		if first, met := firstAt[c.tail(e, e.keySize)]; met {
			c.entries[first].knotted, c.entries[i].knotted = true, true
		} else {
			firstAt[c.tail(e, e.keySize)] = int32(i)
		}
		pace()
	}
	slices.SortFunc(c.entries, func(a, b entry) int {
		pace()
		return cmp.Compare(a.commit, b.commit)
	})
	for i, e := range c.entries {
		if i%sampleEvery == sampleEvery-1 {
			sum.Samples = append(sum.Samples, uint64(e.commit))
		}
		if e.knotted {
			sum.Knotted++
		}
	}
	sum.Members, sum.Bytes = uint64(len(c.entries)), uint64(len(list))
	return nil
}

// weightOf returns a number such that those of all a transaction's members add up to zero.
func weightOf(m *unit.Member) uint64 {
	weight := xxhash.Sum64String(m.Txn.Commit.String()) | 1
	if m.Version == m.Txn.Commit {
		return weight * uint64(1-m.Of)
	}
	return weight
}

func memberOf(c *change.Change, end hlc.Timestamp) member {
	return member{unit.Member{Key: []byte(c.Key), Version: c.Version, Prev: c.Prev, Op: c.Op, Txn: c.Txn, Of: int32(c.Members)}, c.Version > end}
}

// between returns the members of the transactions that committed after one moment, and up to another.
func (c *census) between(after, upTo hlc.Timestamp) *pb.Census {
	part := &pb.Census{Done: true, TooMany: c.summary.GetTooMany()}
	first, _ := slices.BinarySearchFunc(c.entries, after+1, func(e entry, at hlc.Timestamp) int { return cmp.Compare(e.commit, at) })
	for _, e := range c.entries[first:] {
		switch {
		case e.commit > upTo:
			return part
		case e.knotted:
			part.KnottedList = append(part.KnottedList, c.tail(e, e.size)...)
		default:
			part.PlainList = append(part.PlainList, c.tail(e, e.size)...)
		}
	}
	return part
}

// censuses are those that a node holds.
type censuses struct {
	mu   sync.Mutex
	held map[censusName]*heldCensus
	// room is the memory that is left for more.
	room int
}

type censusName struct {
	lead     *term.Term
	rollback string
}

type heldCensus struct {
	*census
	bytes  int
	expiry *time.Timer
}

// reserve gives memory back if bytes is negative.
func (s *censuses) reserve(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes > s.room {
		return false
	}
	s.room -= bytes
	return true
}

func (s *censuses) find(name censusName) *census {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.held[name]
	if h == nil {
		return nil
	}
	h.expiry.Reset(keepCensusFor)
	return h.census
}

// keep takes over the bytes that were reserved for a census.
func (s *censuses) keep(name censusName, c *census, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[name] != nil {
		s.room += bytes
		return
	}
	s.held[name] = &heldCensus{c, bytes, time.AfterFunc(keepCensusFor, func() { s.drop(name) })}
}

func (s *censuses) drop(name censusName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.held[name]; h != nil {
		h.expiry.Stop()
		s.room += h.bytes
		delete(s.held, name)
	}
}

// handleCensus replies with a summary of the group's census, or with a part of it.
func (s *Linker) handleCensus(ctx context.Context, r *replica.Replica, req *pb.CensusRequest) (*pb.Census, error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetTargets().GetCut())); err != nil {
		return nil, err
	}
	lead, err := s.terms.Of(r)
	if err != nil {
		return nil, err
	}
	name := censusName{lead, req.GetRollback()}
	c := s.censuses.find(name)
	if c == nil {
		c, _, err = s.groups.In(lead).counting.Do(ctx, lead.Ctx, lead, req.GetRollback(), func(ctx context.Context) (*census, error) {
			return s.count(ctx, name, req.GetTargets())
		})
	}
	switch {
	case err != nil, c == nil:
		return &pb.Census{}, err
	case req.GetUpTo() == 0:
		return c.summary, nil
	}
	return c.between(hlc.Timestamp(req.GetAfter()), hlc.Timestamp(req.GetUpTo())), nil
}

func (s *Linker) count(ctx context.Context, name censusName, targets *pb.Targets) (*census, error) {
	r := name.lead.Replica
	c := &census{summary: &pb.Census{Done: true, First: uint64(hlc.Max), Singles: !r.Store().HasTransactions()}} // as in handleNamed
	if c.summary.GetSingles() {
		return c, nil
	}
	job, set, reserved := s.budget.Start(budget.Rollback, name.rollback), target.SetOf(targets), 0
	defer job.Pause()
	err := c.take(set.End(), s.allNamed(ctx, job, r, set), func() { _ = job.Step(ctx) }, func(bytes int) bool {
		ok := s.censuses.reserve(bytes)
		if ok {
			reserved += bytes
		}
		return ok
	})
	if err = cmp.Or(err, ctx.Err()); err != nil || c.summary.GetTooMany() {
		s.censuses.reserve(-reserved)
		return c, err
	}
	s.censuses.keep(name, c, reserved)
	return c, nil
}
