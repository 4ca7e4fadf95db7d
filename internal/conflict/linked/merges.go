package linked

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Merges returns a judge of whether sets can be merged, which searches each once. It is for one goroutine, and one call.
func (f *Finder) Merges(scope *pb.Scope) index.Merges {
	m := &merges{byTxn: map[change.TxnID]string{}, large: map[string]bool{}}
	like := &pb.ExamineRequest{Scope: scope, Action: recantpb.ResolveAction_RESOLVE_ACTION_MERGE, Purpose: pb.ExamineRequest_REVIEW}
	m.source = f.Source(like, func(key string) bool { return m.large[key] })
	return m
}

type merges struct {
	source Source
	byTxn  map[change.TxnID]string
	large  map[string]bool
}

// NoMerge names no other key, as its caller may not be allowed to know of it.
func (m *merges) NoMerge(ctx context.Context, key string, members []review.Member) (string, error) {
	for _, member := range members {
		if why, known := m.byTxn[member.Txn]; known {
			return why, nil
		}
	}
	set, err := Find(ctx, m.source, key, recantpb.MaxUnitKeys)
	if err != nil {
		return "", err
	}
	why := set.Obstacle()
	if why == "" && slices.ContainsFunc(set.Keys, func(e *pb.Examined) bool { return e.GetNoMerge() != "" }) {
		why = "a transaction links it to a conflict that cannot be merged"
	}
	for _, e := range set.Keys {
		m.large[e.GetKey()] = set.TooLarge
		for _, member := range e.GetMembers() {
			m.byTxn[lookup.TxnOf(member)] = why
		}
	}
	return why, nil
}
