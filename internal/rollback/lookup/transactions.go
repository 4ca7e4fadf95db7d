package lookup

import (
	"context"
	"errors"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// MemberOf returns a change of a transaction as a message, which shares no memory with it.
func MemberOf(c *change.Change) *pb.Member {
	return &pb.Member{
		Key: strings.Clone(c.Key), Version: uint64(c.Version), Prev: uint64(c.Prev), Op: recantpb.Op(c.Op),
		Commit: uint64(c.Txn.Commit), Shard: c.Txn.Shard, Of: uint32(c.Members),
	}
}

// TxnOf returns a member's transaction.
func TxnOf(m *pb.Member) change.TxnID {
	return change.TxnID{Commit: hlc.Timestamp(m.GetCommit()), Shard: m.GetShard()}
}

// AskOfMembers sends each of some members to the group that place names, through any split, and joins the replies.
func AskOfMembers(ctx context.Context, rt *route.Router, m *route.Method[*pb.Members, *pb.Members], targets *pb.Targets, members []*pb.Member,
	place func(*cluster.Layout, *pb.Member) cluster.GroupID) ([]*pb.Member, error) {
	return route.Replan(func() (found []*pb.Member, _ error) {
		layout, reqs := rt.Placement(), map[cluster.GroupID]*pb.Members{}
		for _, member := range members {
			g := place(layout, member)
			if reqs[g] == nil {
				reqs[g] = &pb.Members{Targets: targets}
			}
			reqs[g].Members = append(reqs[g].Members, member)
		}
		resps, err := m.CallAll(ctx, reqs)
		for _, resp := range resps {
			found = append(found, resp.GetMembers()...)
		}
		return found, err
	})
}

// LastCommit returns the newest commit time of some members.
func LastCommit(members []*pb.Member) (last hlc.Timestamp) {
	for _, m := range members {
		last = max(last, hlc.Timestamp(m.GetCommit()))
	}
	return last
}

// MembersOf returns the members of some transactions, without their versions. It has none for one whose first a gap has lost.
func (s *Lookup) MembersOf(ctx context.Context, ids []change.TxnID) ([]*pb.Member, error) {
	asked := make([]*pb.Member, len(ids))
	for i, id := range ids {
		asked[i] = &pb.Member{Commit: uint64(id.Commit), Shard: id.Shard}
	}
	return AskOfMembers(ctx, s.rt, s.membersOf, nil, asked, func(l *cluster.Layout, m *pb.Member) cluster.GroupID { return l.Ranges.Holding(m.GetShard()).Group })
}

func (s *Lookup) handleMembersOf(ctx context.Context, r *replica.Replica, req *pb.Members) (*pb.Members, error) {
	if err := s.rt.Reach(ctx, r, LastCommit(req.GetMembers())); err != nil {
		return nil, err
	}
	resp := &pb.Members{}
	for _, m := range req.GetMembers() {
		first, err := r.Store().ChangeWithoutReads(hlc.Timestamp(m.GetCommit()))
		if errors.Is(err, store.ErrNoVersion) || err == nil && first.Txn != TxnOf(m) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, key := range append(first.Others, first.Key) {
			resp.Members = append(resp.Members, &pb.Member{Key: key, Commit: m.GetCommit(), Shard: m.GetShard()})
		}
	}
	return resp, ctx.Err()
}

// StoredBy returns a moment that is not in the future or, if it is later, the last version of any change that the moment shows.
func (s *Lookup) StoredBy(ctx context.Context, moment hlc.Timestamp) (hlc.Timestamp, error) {
	stamps, err := s.storedBy.CallEvery(ctx, &pb.Stamp{Stamp: uint64(moment)})
	for _, last := range stamps {
		moment = max(moment, hlc.Timestamp(last.GetStamp()))
	}
	return moment, err
}

func (s *Lookup) handleStoredBy(ctx context.Context, r *replica.Replica, req *pb.Stamp) (*pb.Stamp, error) {
	moment, last := hlc.Timestamp(req.GetStamp()), &pb.Stamp{}
	if err := s.rt.Reach(ctx, r, moment); err != nil {
		return nil, err
	}
	for c, err := range r.Store().Late(moment) {
		if err != nil {
			return nil, err
		}
		last.Stamp = uint64(c.Version)
	}
	return last, nil
}
