package resolve

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

const orAlone = "set alone (--alone) to settle only this key, after which records may not add up"

// linkedSet returns the conflicts that one request settles together, with their drafts, or nil if it settles only its own.
// The rollback ended at a version, and within has the caller's prefixes.
func (s *Resolver) linkedSet(ctx context.Context, req *pb.ResolveOneRequest, scope *pb.Scope, ended hlc.Timestamp, within []string) (*linked.Set, error) {
	asked, detail := req.GetResolve(), req.GetDetail()
	if asked.GetAlone() || detail.GetEntry().GetConflict().GetState() != open {
		return nil, nil
	}
	action := asked.GetAction()
	if action == setValue {
		action = cmp.Or(asked.GetOthers(), keep)
	}
	set, err := linked.Find(ctx, s.linked.Source(&pb.ExamineRequest{Scope: scope, Action: action}, nil), asked.GetKey(), recantpb.MaxUnitKeys)
	if err != nil {
		return nil, err
	}
	own := set.Keys[0]
	if own.GetChanged() || own.GetHead() != asked.GetIfVersion() { // its leader will say so
		return nil, nil
	}
	if err := s.checkNoneLeft(ctx, scope, set, action, asked.GetAsOf()); err != nil {
		return nil, err
	}
	switch {
	case asked.GetAction() == setValue && asked.GetOthers() == 0 && (len(set.Keys) > 1 || set.TooLarge):
		return nil, recantpb.Invalidf("a transaction links %.40q to other conflicts; say with others (--others) whether to keep, restore or merge those, or %s", own.GetKey(), orAlone)
	case asked.GetAction() == setValue && action == merge:
		if err := s.checkAllMerge(ctx, scope, set); err != nil {
			return nil, err
		}
	}
	if action == keep && (set.TooLarge || len(set.Keys) == 1) || len(set.Keys) == 1 && set.Obstacle() == "" {
		return nil, nil
	}
	if asked.GetAction() == setValue {
		kept, err := s.linked.Source(&pb.ExamineRequest{Scope: scope, Action: keep}, nil).Examine(ctx, []string{own.GetKey()}, 0)
		if err != nil {
			return nil, err
		}
		own.NoMerge, own.Draft = "", &pb.Draft{Replaces: own.GetHead(), Value: asked.GetValue(), Reads: kept[0].GetDraft().GetReads(), Onset: s.onsetOf(detail, hlc.Timestamp(own.GetHead()))}
	}
	return set, checkSet(set, asked, action, ended, within)
}

// checkNoneLeft refuses a set that has lost a conflict since it was reviewed, if the caller says when that was.
func (s *Resolver) checkNoneLeft(ctx context.Context, now *pb.Scope, set *linked.Set, action recantpb.ResolveAction, reviewed uint64) error {
	if reviewed == 0 || reviewed >= now.GetAsOf() {
		return nil
	}
	then := proto.CloneOf(now)
	then.AsOf = reviewed
	key, err := set.Departed(ctx, s.linked.Source(&pb.ExamineRequest{Scope: then, Action: action, Purpose: pb.ExamineRequest_WRITE}, nil))
	if key != "" {
		return errMoved(key)
	}
	return err
}

// checkAllMerge refuses to set a value beside a merge that leaves out some linked conflict. The value may take back any of its key's transactions.
func (s *Resolver) checkAllMerge(ctx context.Context, scope *pb.Scope, merged *linked.Set) error {
	key := merged.Keys[0].GetKey()
	all, err := linked.Find(ctx, s.linked.Source(&pb.ExamineRequest{Scope: scope, Action: keep, Purpose: pb.ExamineRequest_WRITE}, nil), key, recantpb.MaxUnitKeys)
	if err == nil && (all.TooLarge || len(all.Keys) > len(merged.Keys)) && !merged.TooLarge {
		return recantpb.Invalidf("a transaction that is no target links %.40q to other conflicts, which a merge would leave out; keep or restore those, or %s", key, orAlone)
	}
	return err
}

// checkSet returns why a request may not apply an action to a set, if it may not.
func checkSet(set *linked.Set, asked *recantpb.ResolveRequest, action recantpb.ResolveAction, ended hlc.Timestamp, within []string) error {
	if slices.ContainsFunc(set.Keys, func(e *pb.Examined) bool { return !recantpb.Within(within, e.GetKey()) }) {
		return recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "a transaction links %.40q to a conflict outside the token's prefixes; use a token that has them all, or %s", asked.GetKey(), orAlone)
	}
	if why := set.Obstacle(); why != "" && action != keep {
		return recantpb.Invalidf("cannot %s %.40q: %s. Put the records right in a transaction and then use keep, or %s", apijson.Name(action), asked.GetKey(), why, orAlone)
	}
	for i, e := range set.Keys {
		// With no as_of, all that is known of the review is that it came after these two.
		unseen := action != keep && e.GetCommit() > max(uint64(ended), asked.GetIfVersion())
		if asked.GetAsOf() != 0 {
			unseen = e.GetCommit() > asked.GetAsOf()
		}
		switch {
		case i > 0 && (unseen || e.GetChanged()):
			return errMoved(e.GetKey())
		case e.GetNoMerge() != "":
			return errNoMerge(e.GetKey(), e.GetNoMerge())
		}
	}
	return nil
}

// commitPause is between attempts at a set whose groups did not answer.
const commitPause = 50 * time.Millisecond

// resolveSet tries until it has an answer. doubted says that some attempt may have committed, and caused a later one's refusal.
func (s *Resolver) resolveSet(ctx context.Context, req *pb.ResolveOneRequest, set *linked.Set) (_ txn.Result, doubted bool) {
	asked := req.GetResolve()
	_, body := digestsOf(req)
	header := &pb.Settlement{
		Rollback: asked.GetId(), Author: req.GetAuthor(), Reason: asked.GetReason(), Key: asked.GetKey(), RequestId: outcomeID(req.GetRequestId()), RequestBody: body,
	}
	for {
		result := s.commitSet(ctx, header, set, req.GetDetail().GetAsOf())
		unknown := result.Err.GetCode() == recantpb.Code_CODE_OUTCOME_UNKNOWN
		if doubted = doubted || unknown; !unknown || !wait.Sleep(ctx, commitPause) {
			return result, doubted
		}
	}
}
