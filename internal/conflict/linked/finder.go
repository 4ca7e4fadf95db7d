package linked

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Finder is one node's way to ask about linked conflicts, and to answer.
type Finder struct {
	rt       *route.Router
	budget   *budget.Budget
	index    *index.Index
	lookup   *lookup.Lookup
	examine  *route.Method[*pb.ExamineRequest, *pb.ExamineResponse]
	verdicts verdicts
}

// New registers the node's handler.
func New(rt *route.Router, b *budget.Budget, indexes *index.Index, history *lookup.Lookup) *Finder {
	f := &Finder{rt: rt, budget: b, index: indexes, lookup: history, verdicts: verdicts{turn: make(chan struct{}, 1)}}
	f.examine = route.Register(rt, "rollback.examine", route.Leader, f.handleExamine).ByKeys((*pb.ExamineRequest).GetKeys)
	indexes.AskAboutMerges(f.Merges)
	return f
}

// Source returns one that asks as in a request, whose scope has been traced. knownLarge may be nil.
func (f *Finder) Source(like *pb.ExamineRequest, knownLarge func(key string) bool) Source {
	return source{f, f.lookup, like, knownLarge}
}

type source struct {
	*Finder
	*lookup.Lookup
	like       *pb.ExamineRequest
	knownLarge func(key string) bool
}

func (s source) KnownLarge(key string) bool { return s.knownLarge != nil && s.knownLarge(key) }

func (s source) Examine(ctx context.Context, keys []string, draftBytes int) ([]*pb.Examined, error) {
	return route.Replan(func() (found []*pb.Examined, _ error) {
		layout, reqs := s.rt.Placement(), map[cluster.GroupID]*pb.ExamineRequest{}
		for _, key := range keys {
			g := layout.GroupOf(key)
			if reqs[g] == nil {
				reqs[g] = &pb.ExamineRequest{Scope: s.like.GetScope(), Action: s.like.GetAction(), Purpose: s.like.GetPurpose(), DraftBytes: uint32(draftBytes)}
			}
			reqs[g].Keys = append(reqs[g].Keys, key)
		}
		resps, err := s.examine.CallAll(ctx, reqs)
		for _, resp := range resps {
			found = append(found, resp.GetKeys()...)
		}
		return found, err
	})
}

// examiner is a group's part, for the length of one call.
type examiner struct {
	*index.View
	req                    *pb.ExamineRequest
	membersLeft, bytesLeft int
}

func (f *Finder) handleExamine(ctx context.Context, r *replica.Replica, req *pb.ExamineRequest) (*pb.ExamineResponse, error) {
	class := budget.Query
	forWrite := req.GetPurpose() == pb.ExamineRequest_WRITE
	if forWrite || req.GetPurpose() == pb.ExamineRequest_BULK {
		class = budget.Rollback
	}
	job := f.budget.Start(class, req.GetScope().GetCaller())
	defer job.Pause()
	resp := &pb.ExamineResponse{}
	for _, key := range req.GetKeys() {
		resp.Keys = append(resp.Keys, &pb.Examined{Key: key})
	}
	if err := f.rt.Reach(ctx, r, hlc.Timestamp(req.GetScope().GetAsOf())); err != nil || !forWrite && !r.Store().HasTransactions() {
		return resp, err
	}
	view, err := f.index.Open(ctx, r, req.GetScope(), job)
	x := &examiner{view, req, maxMembers, int(req.GetDraftBytes())}
	for _, e := range resp.Keys {
		if err == nil {
			err = x.examine(e)
		}
	}
	return resp, err
}

func (x *examiner) examine(e *pb.Examined) error {
	asOf := x.AsOf.For(e.GetKey())
	h, err := x.History(e.GetKey())
	newest, newestErr := x.Group.VersionAt(e.GetKey(), hlc.Max)
	head, headErr := x.Group.VersionAt(e.GetKey(), asOf)
	if x.req.GetPurpose() == pb.ExamineRequest_WRITE {
		e.Head = uint64(head)
	}
	if e.Changed = newest != head && x.req.GetPurpose() != pb.ExamineRequest_REVIEW; cmp.Or(err, newestErr, headErr) != nil || !h.Open(asOf) {
		return cmp.Or(err, newestErr, headErr)
	}
	e.Conflict, e.Head, e.Adrift = h.Conflict(asOf), uint64(head), h.Adrift(asOf)
	c := x.CaseAt(h, e.GetConflict(), head)
	taken, err := x.TakenBack(c, x.req.GetAction())
	if err != nil {
		return err
	}
	e.Commit, e.Untouched = uint64(taken.Commit), taken.Untouched
	if x.req.GetPurpose() == pb.ExamineRequest_WRITE {
		if e.Draft, err = x.BareDraft(c); err != nil {
			return err
		} else if x.Group.Format().Has(format.Guards) {
			e.Draft.Onset = uint64(c.Onset)
		}
	}
	if x.membersLeft -= len(taken.Members); taken.More || x.membersLeft < 0 || x.bytesLeft < 0 {
		e.TooMuch = true
		return nil
	}
	for _, m := range taken.Members {
		e.Members = append(e.Members, &pb.Member{Commit: uint64(m.Txn.Commit), Shard: m.Txn.Shard, Of: uint32(m.Of)})
	}
	if len(e.GetMembers()) == 0 || e.GetDraft() != nil { // it is in no set, or has all that is wanted
		return nil
	}
	if x.req.GetPurpose() == pb.ExamineRequest_REVIEW {
		found, err := x.Analyze(c)
		if err == nil && x.req.GetAction() == recantpb.ResolveAction_RESOLVE_ACTION_MERGE {
			err = found.Undecided
		}
		if err == nil {
			e.Actors, e.Fields, e.NoMerge = found.Actors, found.Fields, found.NoMerge
			x.foresee(e, c)
		}
		return err
	}
	passed, _, err := x.Admit(h, nil)
	if e.PassesFilter = passed != nil; err != nil {
		return err
	}
	e.Draft, e.NoMerge, err = x.Draft(c, x.req.GetAction(), nil, x.req.GetPurpose() == pb.ExamineRequest_BULK)
	if x.bytesLeft -= len(e.GetDraft().GetValue()); err == nil {
		e.IndexBytes, err = x.indexBytes(e.GetKey(), e.GetDraft())
	}
	return err
}
