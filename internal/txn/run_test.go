package txn

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestNoOtherRefusalHidesThatATransactionIsTorn(t *testing.T) {
	torn, stale := Torn(change.TxnID{Commit: 1}), recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "read it again")
	vote := &Vote{}
	for _, refusal := range []*recantpb.Error{stale, torn, stale, nil} {
		join(vote, &Vote{Refusal: refusal})
	}
	if vote.Refusal != torn {
		t.Errorf("the caller gets %v", vote.Refusal)
	}
}
