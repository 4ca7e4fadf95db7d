package tracer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// A group keeps a shared window for longer than any node counts on it, unless newer ones take up maxSharedBytes.
const (
	keepSharedFor  = 2 * maxRecentAge
	maxSharedBytes = 24 << 20
)

// sharedWindows are those that a group has read for the nodes that follow complete rollbacks.
type sharedWindows struct {
	mu   sync.Mutex
	list []*sharedWindow // oldest first
}

type sharedWindow struct {
	id     uint64
	window *trace.Window
	labels target.Labels
	// ready says that the window has been delivered to, and no longer changes. delivering is held until then.
	delivering sync.Mutex
	ready      bool
}

func (s *sharedWindows) add(w *sharedWindow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes, first := w.window.Bytes(), len(s.list)
	for ; first > 0 && bytes+s.list[first-1].window.Bytes() <= maxSharedBytes; first-- {
		bytes += s.list[first-1].window.Bytes()
	}
	s.list = append(slices.Delete(s.list, 0, first), w)
	id := w.id // the timer must not keep the window
	time.AfterFunc(keepSharedFor, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.list = slices.DeleteFunc(s.list, func(w *sharedWindow) bool { return w.id == id })
	})
}

func (s *sharedWindows) find(id uint64) *sharedWindow {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.list, func(w *sharedWindow) bool { return w.id == id }); i >= 0 {
		return s.list[i]
	}
	return nil
}

// seenBy returns a window for a complete rollback. One that may be concerned in its changes reads them again.
func (s *sharedWindows) seenBy(ctx context.Context, id uint64, source *source) (*trace.Window, error) {
	w := s.find(id)
	if w == nil {
		return nil, trace.ErrLost
	}
	w.delivering.Lock()
	ready := w.ready
	w.delivering.Unlock()
	switch {
	case !ready:
		return nil, trace.ErrLost
	case source.lateReaders != nil, w.labels.MayBeBy(source.pass.GetId()), w.labels.Meet(target.NamesOf(source.targets.GetSelect()), w.window.After):
		return w.window.Reread(ctx, source, source.job)
	}
	return w.window, nil
}

// handleShare is the other end of trace.Share.
func (s *Tracer) handleShare(ctx context.Context, r *replica.Replica, req *pb.StepRequest) (*pb.StepResponse, error) {
	all, err := s.parts.Of(r)
	if err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Trace, "")
	defer job.Pause()
	_, resp, err := s.shareIn(ctx, all, job, req)
	return resp, err
}

// shareIn also returns the window, unless it fails or has lost that.
func (s *Tracer) shareIn(ctx context.Context, all *parts, job *budget.Job, req *pb.StepRequest) (w *sharedWindow, _ *pb.StepResponse, err error) {
	if r := all.lead.Replica; req.GetDo() == pb.StepRequest_READ {
		if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetUpTo())); err != nil {
			return nil, nil, err
		}
		w = &sharedWindow{id: req.GetStep(), labels: target.Labels{}}
		var resp *pb.StepResponse
		source := &source{Group: r.Store(), labels: w.labels, losses: lookup.PossibleLosses(s.rt.Layout())}
		if w.window, resp, err = trace.ReadToKeep(ctx, source, job, req); err == nil {
			source.labelTail(ctx, s.lookup)
			all.shared.add(w)
		}
		return w, resp, err
	}
	if w = all.shared.find(req.GetStep()); w == nil {
		return nil, &pb.StepResponse{Lost: true}, nil
	}
	w.delivering.Lock()
	defer w.delivering.Unlock()
	if !w.ready {
		err = w.window.Deliver(ctx, job, req.GetReads())
		w.ready = err == nil
	}
	return w, &pb.StepResponse{}, err
}
