package archiver

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/archiver/archiverpb"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/recantpb"
)

// The end of the copying tells an operator that the backup may go. So a bundle counts as copied only once it has been read back from
// beside the marker, in each region, and every voter has seen that marker. Another archive, or a new region, begins it again.

// holdsIn returns whether what was copied in a scope still counts.
func holdsIn(layout *cluster.Layout) func(store.CopyScope) bool {
	return func(scope store.CopyScope) bool {
		if scope == (store.CopyScope{}) {
			return !layout.Has(format.CopyScopes)
		}
		tookPart := func(region []cluster.Node) bool {
			return len(region) == 0 || slices.ContainsFunc(region, func(n cluster.Node) bool { return int(n.ID) <= scope.Nodes })
		}
		return scope.Marker == layout.Archive.Marker && tookPart(layout.Serving()) && tookPart(layout.Standby())
	}
}

// copyRestored goes on copying a group's bundles from the backup that it was restored from, if this node leads it.
func (a *Archiver) copyRestored(ctx context.Context, job archive.Job, r *replica.Replica, p *progress) (more bool, _ error) {
	layout := a.host.Layout()
	if layout.Archive.Backup == "" || layout.Archive.Off {
		return false, nil
	}
	if uncopied, err := store.Uncopied(r.Store(), holdsIn(layout)); err == nil && uncopied == 0 {
		return false, a.bringMissed(ctx, job)
	} else if err != nil || r.LeadTerm() == 0 {
		return false, err
	}
	terms := store.CopyTerms{Holds: holdsIn(layout), Confirm: func(from archive.Present, b store.Bundle) error {
		job.Pause()
		return a.confirm(ctx, r, from, b)
	}}
	if layout.Has(format.CopyScopes) {
		terms.Scope = store.CopyScope{Marker: layout.Archive.Marker, Nodes: len(layout.Nodes)}
	}
	found, done, err := p.copying.CopyRestored(ctx, job, terms)
	if job.Pause(); !found.Empty() {
		if err := commit(ctx, r, func(w *store.Writer) error { w.RecordFindings(found); return nil }); err != nil {
			return false, err
		}
	}
	if done {
		a.host.Log.Info("the archive has all the history that was restored", "shards", r)
	}
	return found.More, err
}

// bringMissed puts back what the archive has lost since the copying. The backup's place hides that from readers and from verify.
func (a *Archiver) bringMissed(ctx context.Context, job archive.Job) error {
	missed := a.archive.Missed()
	if len(missed) == 0 {
		return nil
	}
	to, err := a.archive.Present(ctx, job)
	for i := 0; i < len(missed) && err == nil; i++ {
		err = to.Bring(ctx, job, missed[i])
	}
	return err
}

func (a *Archiver) confirm(ctx context.Context, r *replica.Replica, from archive.Present, b store.Bundle) error {
	if a.outsideBackup != from.Marker { // the node that set it may not have had the backup's place mounted
		if err := from.CheckOutsideBackup(ctx); err != nil {
			return err
		}
		a.outsideBackup = from.Marker
	}
	for _, id := range r.Voters() {
		if _, err := a.marked.CallOn(ctx, id, r.ID(), &archiverpb.ReadBackRequest{Marker: from.Marker}); err != nil {
			return fmt.Errorf("%s has not confirmed that it sees the archive: %s", a.host.Layout().Node(id).Name, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
		}
	}
	return a.readAfar(ctx, r.ID(), &archiverpb.BundleRequest{Marker: from.Marker, Bundle: b.Bundle.Append(nil)})
}

// readAfar has one node of the standby read a bundle, as that region's folder may be a copy that has the marker and lags.
func (a *Archiver) readAfar(ctx context.Context, g cluster.GroupID, req *archiverpb.BundleRequest) (err error) {
	layout := a.host.Layout()
	if !layout.Has(format.CopyScopes) {
		return nil
	}
	standby := layout.Standby()
	for i := range standby {
		n := standby[(int(g)+i)%len(standby)]
		err = a.host.Peers.Call(ctx, n.ID, func(ctx context.Context, conn *grpc.ClientConn) error {
			_, err := archiverpb.NewAfarClient(conn).ReadBundle(ctx, req)
			return err
		})
		if err == nil {
			return nil
		}
		err = fmt.Errorf("no node of the standby has read the restored history back from the archive, and %s gives: %s", n.Name, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
	}
	return err
}

func (a *Archiver) serveMarked(ctx context.Context, _ *replica.Replica, req *archiverpb.ReadBackRequest) (*archiverpb.ReadBack, error) {
	_, err := a.presentWith(ctx, archive.Job{Step: ctx.Err, Pause: func() {}}, req.Marker)
	return &archiverpb.ReadBack{}, err
}

// presentWith looks for a marker. It first gives the layout that has it a moment to arrive, as a failure costs the caller a round.
func (a *Archiver) presentWith(ctx context.Context, job archive.Job, marker string) (archive.Present, error) {
	late, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	for layout, newer := a.host.View.Watch(); layout.Archive.Marker != marker && late.Err() == nil; layout, newer = a.host.View.Watch() {
		select {
		case <-newer:
		case <-late.Done():
		}
	}
	p, err := a.archive.Present(ctx, job)
	if err == nil && p.Marker != marker {
		err = store.ErrArchiveSetAnew
	}
	return p, err
}

// afar answers the other region.
type afar struct {
	archiverpb.UnimplementedAfarServer
	archiver *Archiver
}

// ReadBundle implements archiverpb.AfarServer.
func (s afar) ReadBundle(ctx context.Context, req *archiverpb.BundleRequest) (*archiverpb.ReadBack, error) {
	b, err := archive.Decode(req.Bundle)
	if err != nil {
		return nil, err
	}
	pace := s.archiver.host.Budget.Start(budget.Copy, "archive")
	defer pace.Pause()
	job := archive.Job{Step: func() error { return pace.Step(ctx) }, Pause: pace.Pause}
	from, err := s.archiver.presentWith(ctx, job, req.Marker)
	if err == nil {
		_, err = from.Get(ctx, job, b)
	}
	return &archiverpb.ReadBack{}, err
}
