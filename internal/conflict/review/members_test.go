package review_test

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// transacted has a transaction's resolve at 3.
type transacted struct{ line }

func (l transacted) Change(version hlc.Timestamp) (*change.Change, error) {
	c, err := l.line.Change(version)
	if version == 3 {
		c.Op, c.Txn.Commit, c.Members = change.Resolve, 3, 2
	}
	return c, err
}

func TestAVeryLongLineHidesNoTransaction(t *testing.T) {
	isTarget := func(c *change.Change) bool { return c.Version <= 3 }
	upTo := func(head hlc.Timestamp) review.Case {
		return review.Case{Conflict: &recantpb.Conflict{State: recantpb.ConflictState_CONFLICT_STATE_OPEN}, Head: head, Onset: 2, Flagged: []store.Range{{After: 1, UpTo: head}}}
	}
	const restore = recantpb.ResolveAction_RESOLVE_ACTION_RESTORE
	if taken, err := review.TakenBack(transacted{}, isTarget, upTo(review.MaxChanges+10), restore); err != nil || len(taken.Members) != 1 || taken.More || taken.Untouched {
		t.Errorf("past the limit of a review, a restore takes back %+v, %v", taken, err)
	}
	if reads, err := review.Withdrawn(transacted{}, isTarget, upTo(review.MaxChanges+10)); !slices.Equal(reads, []hlc.Timestamp{2}) {
		t.Errorf("there, a resolve must read %v, %v", reads, err)
	}
	if taken, err := review.TakenBack(transacted{}, isTarget, upTo(100*review.MaxChanges), restore); err != nil || !taken.More {
		t.Errorf("past all that is read, a restore takes back %+v, %v", taken, err)
	}
}
