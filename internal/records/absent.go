package records

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// A read of a key that has never existed is stored as recantpb.NeverExisted, since a replay may come to create the record, and must
// then find who missed it. A replay looks at all later changes of that key anyway, so work that writes the key stores no such read.

// withoutAbsencesOf drops, in place, the reads that found no record where one of some writes goes.
func withoutAbsencesOf(reads []change.Ref, writes ...*recantpb.Write) []change.Ref {
	return slices.DeleteFunc(reads, func(read change.Ref) bool {
		return read.Version == recantpb.NeverExisted && slices.ContainsFunc(writes, func(w *recantpb.Write) bool { return w.Key == read.Key })
	})
}
