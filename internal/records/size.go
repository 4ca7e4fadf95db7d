package records

import (
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// LeastSize returns what a transaction comes to if none of its records exists.
func LeastSize(t *recantpb.TransactRequest, subject string) footprint.Size {
	size := footprint.OfReads(change.SortRefs(withoutAbsencesOf(change.AppendRefs(nil, t.Reads), t.Writes...)), len(t.Writes))
	for _, write := range t.Writes {
		size = size.Plus(footprint.OfWrite(write, subject, 0))
	}
	return size
}

// checkSize adds the reads that each write declares to the size of the writes' rows.
func checkSize(rows, writes int, reads []change.Ref) *recantpb.Error {
	return footprint.CheckRows(rows + footprint.OfReads(reads, writes).Rows())
}

// MemoryFor returns the most that Transact holds for some transactions, beside their request. Each write is sent with its own copy of the reason and the scans.
func (s *Records) MemoryFor(transactions []*recantpb.TransactRequest) int64 {
	held, partitions := 0, s.router.Layout().Partitions
	for _, t := range transactions {
		if t == nil {
			continue
		}
		if inOnePartition(t.Keys(), partitions) {
			held += t.SizeVT()
		} else {
			held += txn.HeldBytes(t.Items(), t.SizeVT())
		}
	}
	return int64(min(held, txn.MaxHeldBytes))
}
