package link

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// A status does without the driver's word after progressPatience.
const progressPatience = time.Second

// Progress returns how far a rollback's linking has come, or nil if that is not known.
func (s *Linker) Progress(ctx context.Context, rec *record.Record) *pb.LinkProgress {
	if !rec.Linking() || rec.Abandoned || !s.rt.Layout().Has(format.SpreadUnits) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, progressPatience)
	defer cancel()
	progress, _ := s.askProgress.CallFor(ctx, rec.Key(), &pb.Pass{Id: rec.ID})
	return progress
}

func (s *Linker) handleProgress(_ context.Context, _ *replica.Replica, p *pb.Pass) (*pb.LinkProgress, error) {
	if progress, ok := s.shown.Load(p.GetId()); ok {
		return progress.(*pb.LinkProgress), nil
	}
	return &pb.LinkProgress{}, nil
}

// show tells statuses that so many of the driver's own members have been stored.
func (l *linking) show(stored int) {
	progress := &pb.LinkProgress{Found: uint64(l.graph.Members()), Linked: uint64(stored)}
	if l.Spread != nil {
		progress.Found, progress.Linked = l.Spread.Members, progress.Linked+l.Spread.Keys
	}
	l.shown.Store(l.rec.ID, progress)
}
