package linked

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// ledger has so many transactions, each of an account and of one total.
type ledger struct {
	accounts int
	examined atomic.Int64
	*merges
}

func (l *ledger) Examine(_ context.Context, keys []string, _ int) (found []*pb.Examined, _ error) {
	l.examined.Add(int64(len(keys)))
	for _, key := range keys {
		e := &pb.Examined{Key: key}
		for n := range l.accounts {
			if key == "total" || key == fmt.Sprint(n) {
				e.Members = append(e.Members, &pb.Member{Commit: uint64(n + 1), Of: 2})
			}
		}
		found = append(found, e)
	}
	return found, nil
}

func (*ledger) MembersOf(_ context.Context, ids []change.TxnID) (members []*pb.Member, _ error) {
	for _, id := range ids {
		members = append(members, &pb.Member{Key: "total", Commit: uint64(id.Commit)}, &pb.Member{Key: fmt.Sprint(uint64(id.Commit - 1)), Commit: uint64(id.Commit)})
	}
	return members, nil
}

func (l *ledger) KnownLarge(key string) bool { return l.knownLarge(key) }

func TestANodeSearchesASetOnceForAReview(t *testing.T) {
	const groups = 8
	for accounts, mergeable := range map[int]bool{400: true, 1200: false} {
		node := &verdicts{turn: make(chan struct{}, 1)}
		l := &ledger{accounts: accounts, merges: &merges{verdicts: node}}
		var calls sync.WaitGroup
		for group := range groups {
			calls.Go(func() {
				for n := group; n < accounts; n += groups {
					if why, err := (&merges{verdicts: node, source: l}).NoMerge(t.Context(), fmt.Sprint(n), nil); err != nil || (why == "") != mergeable {
						t.Errorf("account %d of %d: %q, %v", n, accounts, why, err)
					}
				}
			})
		}
		if calls.Wait(); l.examined.Load() > int64(3*accounts) {
			t.Errorf("%d keys were examined for %d accounts", l.examined.Load(), accounts)
		}
	}
}
