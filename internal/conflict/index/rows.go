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

// Rows returns a group's part of a trace, and how to read it as of a time that has been awaited. It has all that had been saved
// before the call, which a deposed leader might not.
func (s *Index) Rows(ctx context.Context, r *replica.Replica, p *pb.Pass, asOf hlc.Timestamp) (_ trace.Rows, m trace.Moment, err error) {
	saved := table.SpaceOf(r, table.IndexRows(p))
	if _, err := r.Confirm(ctx); err != nil {
		return nil, m, err
	}
	if err := s.rt.Reach(ctx, r, asOf); err != nil {
		return nil, m, err
	}
	if m, err = trace.MomentOf(asOf, r.Store().Late); err != nil || !p.GetUnsaved() {
		return saved, m, err
	}
	st, err := s.states.Of(r)
	if err != nil {
		return nil, m, err
	}
	held, _ := st.overlays.Load(table.IndexRows(p))
	if overlay, ok := held.(*trace.Overlay); ok && overlay.Through >= m.Through() {
		return overlay.Over(saved), m, nil
	}
	return nil, m, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
		"disks are nearly full, so the trace cannot be saved, and the leader of %s does not have it all in memory; ask again, or make room", r)
}
