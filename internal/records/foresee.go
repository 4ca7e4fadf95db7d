package records

import (
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Foresee returns the rejection that a valid write would get from a leader that found its record at head, or nil.
func Foresee(write *recantpb.Write, head store.Record) *recantpb.Error {
	return new(judge).weigh(write, head)
}
