package link

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/unit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
)

// handleTask links the transactions of some batches. Its group only lends it a leader. After a split it gets no further, and the driver begins again.
func (s *Linker) handleTask(ctx context.Context, r *replica.Replica, task *pb.LinkTask) (*pb.Linked, error) {
	lead, err := s.terms.Of(r)
	if err != nil {
		return nil, err
	}
	if len(s.rt.Layout().Ranges) < int(task.GetGroups()) {
		return nil, errUnheardSplit
	}
	name := fmt.Sprintln(task.GetLinks().GetRows(), task.GetBatch(), task.GetGroups())
	linked, done, err := s.groups.In(lead).linking.Do(ctx, lead.Ctx, lead, name, func(ctx context.Context) (*pb.Linked, error) { return s.doTask(ctx, task) })
	if !done {
		linked = &pb.Linked{}
	}
	return linked, err
}

func (s *Linker) doTask(ctx context.Context, task *pb.LinkTask) (*pb.Linked, error) {
	groups, what := s.rollbacks.TargetGroups(task.GetTargets()), "linking "+task.GetRollback()
	req := &pb.CensusRequest{Rollback: task.GetRollback(), Targets: task.GetTargets(), After: task.GetAfter(), UpTo: slices.Max(task.GetBounds())}
	parts := fanout.UntilDone(ctx, s.terms, what, groups, s.census, req)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Rollback, task.GetRollback())
	linked, rows, err := linkParts(task, groups, parts, func() { _ = job.Step(ctx) }) // its error lasts
	if job.Pause(); err != nil || linked.GetUnfit() {
		return linked, err
	}
	s.terms.Persist(ctx, what, func() error {
		_, err := s.store.CallAll(ctx, rows)
		return err
	})
	return linked, ctx.Err()
}

// placed is a member, and what its group has said of it.
type placed struct {
	*member
	group   cluster.GroupID
	knotted bool
}

// linkParts returns each group's rows for a task, from the parts of their censuses. How the keys lie in groups alters only who gets each tie.
func linkParts(task *pb.LinkTask, groups []cluster.GroupID, parts []*pb.Census, pace func()) (*pb.Linked, map[cluster.GroupID]*pb.LinkRows, error) {
	unfit := &pb.Linked{Done: true, Unfit: true}
	if slices.ContainsFunc(parts, (*pb.Census).GetTooMany) {
		return unfit, nil, nil
	}
	all, err := inOrder(groups, parts, pace)
	if err != nil {
		return nil, nil, err
	}
	linked, rows := &pb.Linked{Done: true}, map[cluster.GroupID]*pb.LinkRows{}
	for i, bound := range task.GetBounds() {
		ties, units := map[cluster.GroupID][]*pb.Tie{}, uint32(0)
		for len(all) > 0 && all[0].Txn.Commit <= hlc.Timestamp(bound) {
			n := 1
			for ; n < len(all) && all[n].Txn == all[0].Txn; n++ {
				pace()
			}
			members := all[:n]
			if all = all[n:]; n != int(members[0].Of) {
				return unfit, nil, nil
			}
			if slices.ContainsFunc(members, func(m placed) bool { return m.knotted }) || (unit.Unit{Size: n}).TooLarge() {
				for _, m := range members {
					linked.KnottedList = m.appendTo(linked.KnottedList)
				}
				continue
			}
			units, linked.Units, linked.Keys = units+1, linked.Units+1, linked.Keys+uint64(n)
			for _, m := range members {
				tie := tieOf(unit.Key{Name: string(m.Key), Version: m.Version, Prev: m.Prev, Op: m.Op, Members: 1}, task.GetLinks())
				tie.Unit, tie.Keys = units, uint32(n)
				ties[m.group] = append(ties[m.group], tie)
			}
		}
		for g, ties := range ties {
			if pace(); rows[g] == nil {
				rows[g] = &pb.LinkRows{Rows: map[string][]byte{}}
			}
			rows[g].Rows[table.TieRow(task.GetLinks(), task.GetBatch()+uint32(i))] = rowOf(ties)
		}
	}
	return linked, rows, nil
}

// inOrder returns the members of some parts by transaction, oldest first, and then by key.
func inOrder(groups []cluster.GroupID, parts []*pb.Census, pace func()) (all []placed, _ error) {
	for i, part := range parts {
		plain, err := readMembers(nil, part.GetPlainList())
		members, errKnotted := readMembers(plain, part.GetKnottedList())
		if err := cmp.Or(err, errKnotted); err != nil {
			return nil, err
		}
		for j := range members {
			all = append(all, placed{&members[j], groups[i], j >= len(plain)})
		}
		pace()
	}
	slices.SortFunc(all, func(a, b placed) int {
		if pace(); a.Txn != b.Txn {
			return cmp.Or(cmp.Compare(a.Txn.Commit, b.Txn.Commit), cmp.Compare(a.Txn.Shard, b.Txn.Shard))
		}
		return bytes.Compare(a.Key, b.Key)
	})
	return all, nil
}
