package records

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/recantpb"
)

// A lock is stuck for as long as its anchor's group is down. Many callers' reads and writes share a request, so only those of its own keys fail.

// awaitLocks waits for the transactions that have some keys locked now, and returns the errors of the keys that are stuck.
func (s *Records) awaitLocks(ctx context.Context, r *replica.Replica, keys []string) (map[string]*recantpb.Error, error) {
	if s.router.ReachPresent(ctx, r, keys) == nil {
		return nil, nil
	}
	keeper, err := r.Locks()
	if err != nil {
		return nil, err
	}
	stuck := map[string]*recantpb.Error{}
	others := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		if keeper.Oldest(locks.Scope{Keys: []string{key}}) != hlc.Max {
			stuck[key] = keeper.Stuck(key)
		}
		return stuck[key] != nil
	})
	if len(others) == 0 {
		return stuck, nil
	}
	return stuck, s.router.ReachPresent(ctx, r, others)
}

// take gives the first of some items their results, and returns those that are still to be sent. A write whose key was stuck
// has not been judged: if an earlier attempt has left it unknown it stays so, and its key's later writes must not land before it is sent again.
func (b *writeBatch) take(items []int, results []*recantpb.WriteResult) (rest []int) {
	rest = items[len(results):]
	for n, result := range results {
		if result.Error.GetCode() != recantpb.Code_CODE_UNAVAILABLE {
			b.results[items[n]] = result
			continue
		}
		failAll(b.results, items[n:][:1], 1, result.Error)
		rest = slices.DeleteFunc(rest, func(i int) bool {
			same := b.writes[i].Key == b.writes[items[n]].Key
			if same {
				failAll(b.results, []int{i}, 1, result.Error)
			}
			return same
		})
	}
	return rest
}
