package records

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestALeaderIsSentFewTransactionsWhoseWritesShareLongScans(t *testing.T) {
	scans := slices.Repeat([]*recantpb.ScanRange{{Prefix: strings.Repeat("x", 1000)}}, 600)
	one := &recantpb.TransactRequest{Writes: slices.Repeat([]*recantpb.Write{{Key: "k", Scans: scans}}, 4)}
	b := writeBatch{writes: []*recantpb.Write{{Key: "k"}}, transactions: []*recantpb.TransactRequest{one}}
	if size := b.nextWrites(make([]int, 64)).SizeVT(); size > maxTransactionBytes+recantpb.MaxTransactionBytes {
		t.Errorf("the message has %d MiB", size>>20)
	}
}
