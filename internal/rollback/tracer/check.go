package tracer

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/rollback/watch"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// refreshPatience is how long a check waits for the group's index. The rollbacks that are still to be read then count as touched.
const refreshPatience = 2 * time.Second

// watched is a group's watch.Index for one term. Nothing is read until the first check.
type watched struct {
	*watch.Index
	// refreshes takes a channel, which is closed at the end of a refresh. It takes none during one.
	refreshes chan chan struct{}

	starting sync.Mutex
	started  bool
}

func (s *Tracer) newWatched(lead *term.Term) *watched {
	keysOf := func(id string) iter.Seq2[watch.Key, error] {
		rows, err := table.NewestIndex(lead.Replica, id)
		if err != nil {
			return func(yield func(watch.Key, error) bool) { yield(watch.Key{}, err) }
		}
		return trace.WatchedKeys(rows)
	}
	return &watched{Index: watch.New(keysOf, &s.watchRoom), refreshes: make(chan chan struct{})}
}

// startWatching tells the index of the spans that earlier leaders saved, and has the first refresh close done. It reports false if that was done before.
func (s *Tracer) startWatching(lead *term.Term, x *watched, present hlc.Timestamp, done chan struct{}) (bool, error) {
	x.starting.Lock()
	defer x.starting.Unlock()
	if x.started {
		return false, nil
	}
	for row, err := range table.SpaceOf(lead.Replica, table.IndexList).Scan("", "") {
		if err != nil {
			return false, err
		}
		x.Changed(row.Key, max(present.Time().Sub(table.VersionIn(row.Value).Time()), 0))
	}
	x.started = true
	return lead.Go(func() {
		defer x.Close()
		for job := s.budget.Start(budget.Trace, ""); ; {
			x.Refresh(lead.Ctx, job)
			close(done)
			select {
			case done = <-x.refreshes:
			case <-lead.Ctx.Done():
				return
			}
		}
	}), nil
}

// refresh does not wait for one that an earlier check has given up on.
func (s *Tracer) refresh(ctx context.Context, all *parts, present hlc.Timestamp) error {
	done := make(chan struct{})
	if first, err := s.startWatching(all.lead, all.watched, present, done); err != nil {
		return err
	} else if !first {
		select {
		case all.watched.refreshes <- done:
		default:
			return nil
		}
	}
	brief, cancel := context.WithTimeout(ctx, refreshPatience)
	defer cancel()
	select {
	case <-done:
	case <-brief.Done():
	}
	return ctx.Err()
}

// handleCheck is handleShare for the watcher.
func (s *Tracer) handleCheck(ctx context.Context, r *replica.Replica, req *pb.CheckRequest) (*pb.CheckResponse, error) {
	all, err := s.parts.Of(r)
	if err != nil {
		return nil, err
	}
	// A leader whose term outlasts this has no successor that saved spans before the request. That spares it a probe.
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(max(req.GetSavedBy()+1, req.GetStep().GetUpTo()))); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Trace, "")
	defer job.Pause()
	w, step, err := s.shareIn(ctx, all, job, req.GetStep())
	resp := &pb.CheckResponse{Step: step}
	switch {
	case err != nil || step.GetLost():
	case req.GetStep().GetDo() == pb.StepRequest_READ:
		resp.Scans = w.window.Scans()
		resp.Labels, err = w.allLabels(ctx, job, req.GetKeyLengths())
	default:
		job.Pause()
		if err = s.refresh(ctx, all, w.window.UpTo); err == nil {
			scans := make([]change.Scan, len(req.GetScans()))
			for i, scan := range req.GetScans() {
				scans[i] = change.ScanOf(scan)
			}
			resp.Touched, err = s.index.Outdated(all.lead)
			resp.Touched = append(resp.Touched, all.watched.Touched(ctx, job, w.window.Touches, scans)...)
			swayed, swaysErr := swaysTouched(ctx, job, r.Store(), w.window.Touches, scans)
			resp.Touched, err = append(resp.Touched, swayed...), cmp.Or(err, swaysErr)
		}
	}
	if all.lead.Ctx.Err() != nil {
		return nil, replica.ErrNotLeader
	}
	return resp, err
}

func (w *sharedWindow) allLabels(ctx context.Context, job *budget.Job, keyLengths []uint32) ([]uint64, error) {
	labels := slices.Collect(maps.Keys(w.labels))
	for _, length := range keyLengths {
		for key := range w.window.Keys {
			if err := job.Step(ctx); err != nil {
				return nil, err
			}
			if label := target.KeyLabel(key, length); len(labels) == 0 || label != labels[len(labels)-1] {
				labels = append(labels, label)
			}
		}
	}
	return labels, nil
}
