package resolve

import (
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/gate"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// onsetOf returns what marks a draft as the caller's own value.
func (s *Resolver) onsetOf(detail *pb.DetailRequest, head hlc.Timestamp) uint64 {
	if !s.rt.Layout().Has(format.Guards) {
		return 0
	}
	return uint64(review.CaseOf(detail.GetEntry(), head).Onset)
}

// admit returns a guard's refusal of a draft, or nil.
func (r *resolve) admit(w *store.Writer, by *pb.Author) (*recantpb.Error, error) {
	return gate.Of(w).AdmitValues(gate.Proposal{
		Op: change.Resolve, Key: r.key, Actor: by.GetActor(), Via: by.GetVia(), Conditional: true,
		Value: r.GetValue(), Own: r.GetOnset() != 0, Onset: hlc.Timestamp(r.GetOnset()),
	})
}
