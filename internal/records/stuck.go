package records

import (
	"cmp"
	"context"
	"iter"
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

// stuckKeys are those of a batch's items that could not be judged, each with the reason. No later item of such a key may land before they are sent again.
type stuckKeys map[string]*recantpb.Error

// keysOfItem yields those of a write, or of the transaction for which it stands.
func keysOfItem(writes []*recantpb.Write, transactions []*recantpb.TransactRequest, i int) iter.Seq[string] {
	if transactions != nil {
		return transactions[i].Keys()
	}
	return slices.Values([]string{writes[i].Key})
}

func (s *stuckKeys) add(writes []*recantpb.Write, transactions []*recantpb.TransactRequest, i int, why *recantpb.Error) {
	if *s == nil {
		*s = stuckKeys{}
	}
	for key := range keysOfItem(writes, transactions, i) {
		(*s)[key] = why
	}
}

// holdsBack returns why an item must wait too, or nil.
func (s stuckKeys) holdsBack(writes []*recantpb.Write, transactions []*recantpb.TransactRequest, i int) (why *recantpb.Error) {
	if s != nil {
		for key := range keysOfItem(writes, transactions, i) {
			why = cmp.Or(why, s[key])
		}
	}
	return why
}

// take gives the first of some items their results, and returns those that are still to be sent. A write whose key was stuck
// has not been judged: if an earlier attempt has left it unknown, it stays so.
func (b *writeBatch) take(items []int, results []*recantpb.WriteResult) (rest []int) {
	var waiting stuckKeys
	fail := func(i int, why *recantpb.Error) {
		failAll(b.results, []int{i}, 1, why)
		waiting.add(b.writes, b.transactions, i, why)
	}
	for n, result := range results {
		if result.Error.GetCode() == recantpb.Code_CODE_UNAVAILABLE {
			fail(items[n], result.Error)
		} else {
			b.results[items[n]] = result
		}
	}
	if rest = items[len(results):]; waiting == nil {
		return rest
	}
	return slices.DeleteFunc(rest, func(i int) bool {
		why := waiting.holdsBack(b.writes, b.transactions, i)
		if why != nil {
			fail(i, why)
		}
		return why != nil
	})
}
