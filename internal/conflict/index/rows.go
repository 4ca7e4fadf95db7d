package index

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// Publish sets a pass's overlay in a group that this node leads or, given nil, drops it.
func (s *Index) Publish(lead *term.Term, p *pb.Pass, overlay *trace.Overlay) {
	if overlays := &s.states.In(lead).overlays; overlay == nil {
		overlays.Delete(table.IndexRows(p))
	} else {
		overlays.Store(table.IndexRows(p), overlay)
	}
}

// Rows returns a group's part of a trace, for a moment that has been awaited. It has all that had been saved
// before the call, which a deposed leader might not.
func (s *Index) Rows(ctx context.Context, r *replica.Replica, p *pb.Pass, asOf hlc.Timestamp) (trace.Rows, error) {
	saved := table.SpaceOf(r, table.IndexRows(p))
	if _, err := r.Confirm(ctx); err != nil || !p.GetUnsaved() {
		return saved, err
	}
	st, err := s.states.Of(r)
	if err != nil {
		return nil, err
	}
	held, _ := st.overlays.Load(table.IndexRows(p))
	if overlay, ok := held.(*trace.Overlay); ok && overlay.Through >= asOf {
		return overlay.Over(saved), nil
	}
	return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
		"disks are nearly full, so the trace cannot be saved, and the leader of %s does not have it all in memory; ask again, or make room", r)
}
