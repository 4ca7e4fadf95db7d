package link

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// groupPage is one group's reply.
type groupPage struct {
	*pb.Members
	group cluster.GroupID
}

// gather fills the list with every member and, if there are any, fixes the attempt.
func (l *linking) gather(ctx context.Context) error {
	if err := l.gatherNamed(ctx); err != nil {
		return err
	}
	if err := l.gatherSiblings(ctx); err != nil || l.graph.Transactions() == 0 {
		return err
	}
	first, err := persist(ctx, l, func() (hlc.Timestamp, error) { return l.lookup.FirstTarget(ctx, l.targets) })
	if err == nil {
		l.Found.First, l.Found.Rows, l.Room, l.Ranges = min(l.Found.First, first), table.AttemptRows(l.rec.ID, rand.Uint64()), l.room, l.rt.Layout().Ranges
	}
	return err
}

// gatherNamed adds the members that the selector names.
func (l *linking) gatherNamed(ctx context.Context) error {
	unread := map[cluster.GroupID]cursor{}
	for _, g := range l.rollbacks.TargetGroups(l.targets) {
		span := l.rt.Layout().RangeOf(g).Span()
		if i := slices.IndexFunc(l.Unread, func(c cursor) bool { return c.Has(span.First) || span.Has(c.First) }); i >= 0 {
			if !l.Unread[i].Covers(span) {
				return errUnheardSplit
			}
			unread[g] = cursor{span, l.Unread[i].From}
		}
	}
	begins := maps.Clone(unread)
	l.job.Pause()
	return fanout.ReadThrough(ctx, slices.Sorted(maps.Keys(unread)), func(ctx context.Context, g cluster.GroupID, from string) (groupPage, error) {
		req := &pb.MembersRequest{Rollback: l.rec.ID, Targets: l.targets, From: cmp.Or(from, begins[g].From), Limit: pageMembers}
		page, err := persist(ctx, l, func() (*pb.Members, error) { return l.named.Call(ctx, g, req) })
		return groupPage{page, g}, err
	}, func(page groupPage) error {
		if unread[page.group] = (cursor{begins[page.group].Span, page.GetNext()}); page.GetNext() == "" {
			delete(unread, page.group)
		}
		l.Unread, l.Found.Singles = slices.AppendSeq(l.Unread[:0], maps.Values(unread)), l.Found.Singles || page.GetSingles()
		return l.add(ctx, l.membersOf(page.GetMembers(), true))
	})
}

// gatherSiblings adds the other members of their transactions.
func (l *linking) gatherSiblings(ctx context.Context) error {
	for {
		ids, next := l.graph.Incomplete(l.Completed, pageMembers)
		if len(ids) == 0 {
			return nil
		}
		members, err := persist(ctx, l, func() ([]*pb.Member, error) {
			members, err := l.lookup.MembersOf(ctx, ids)
			if err != nil {
				return nil, err
			}
			return lookup.AskOfMembers(ctx, l.rt, l.unnamed, l.targets, members, func(layout *cluster.Layout, m *pb.Member) cluster.GroupID { return layout.GroupOf(m.GetKey()) })
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(members, func(m *pb.Member) bool { return !recantpb.Within(l.Found.Within, m.GetKey()) }) {
			return refusal("Some of its transactions also changed keys outside the prefixes of the token that created it. An operator who may reach all their keys can undo them.")
		}
		l.Completed, l.Found.Added = next, l.Found.Added+uint64(len(members))
		if err := l.add(ctx, l.membersOf(members, false)); err != nil {
			return err
		}
	}
}

func (l *linking) membersOf(messages []*pb.Member, named bool) []member {
	members := make([]member, len(messages))
	for i, m := range messages {
		version := hlc.Timestamp(m.GetVersion())
		members[i] = member{
			unit.Member{Key: []byte(m.GetKey()), Version: version, Prev: hlc.Timestamp(m.GetPrev()), Op: change.Op(m.GetOp()), Txn: lookup.TxnOf(m), Of: int32(m.GetOf())},
			!named || version > l.end,
		}
	}
	return members
}

// add may save the progress, whose cursors must have passed the members.
func (l *linking) add(ctx context.Context, members []member) error {
	for i := range members {
		l.Found.First = min(l.Found.First, members[i].Version)
		l.count(&members[i])
		l.list(&members[i])
	}
	l.show(0)
	const versionBytes, usualMemberBytes = 8, 48
	if l.graph.Bytes()+l.extras*versionBytes+l.unsavedMembers*usualMemberBytes > maxHeldBytes {
		return refusal(fmt.Sprintf("It has over %d transactions, which is too many for one rollback. Divide the range with from and to, and undo the newest part first.", l.graph.Transactions()-1))
	}
	return l.saveIfDue(ctx)
}

// count takes a member into what is held in memory.
func (l *linking) count(m *member) {
	if l.graph.Add(&m.Member); m.extra {
		l.extras++
	}
}
