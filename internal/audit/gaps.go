package audit

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// gapsUpTo returns the gaps that the filter overlaps, up to a cut.
func (q inquiry) gapsUpTo(cut hlc.Timestamp) []*recantpb.Gap {
	return q.router.Layout().GapsBetween(hlc.Timestamp(q.req.From), cut, q.req.Keys)
}
