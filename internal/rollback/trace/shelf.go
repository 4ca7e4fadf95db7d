package trace

import (
	"context"
	"sync"
	"time"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// shelf holds the large entries of searches' logs that a node has been given, for the groups that it leads now or comes to lead.
// An entry never changes, and its name is random. It may be dropped at any time, since a group that lacks one says so and is sent it.
type shelf struct {
	mu     sync.Mutex
	byName map[uint64]*pb.StepRequest
	// queue has the oldest first.
	queue []shelved
	bytes int64
	// grown, if anybody waits, is closed by the next entry.
	grown chan struct{}
}

type shelved struct {
	name  uint64
	bytes int64
	at    time.Time
}

// shelfLife outlasts most searches.
const shelfLife = time.Minute

// Hold takes an entry that a driver gives the node.
func (m *Memory) Hold(entry *pb.News) {
	s, e := &m.given, shelved{entry.GetName(), int64(entry.GetTold().SizeVT()), time.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[e.name] != nil || entry.GetTold() == nil {
		return
	}
	if s.byName == nil {
		s.byName = map[uint64]*pb.StepRequest{}
	}
	s.dropWhile(func(shelved) bool { return s.bytes+e.bytes > m.SearchBytes/2 })
	s.byName[e.name], s.queue, s.bytes = entry.GetTold(), append(s.queue, e), s.bytes+e.bytes
	if time.AfterFunc(shelfLife, s.expire); s.grown != nil {
		close(s.grown)
		s.grown = nil
	}
}

func (s *shelf) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropWhile(func(e shelved) bool { return time.Since(e.at) >= shelfLife })
}

func (s *shelf) dropWhile(drop func(oldest shelved) bool) {
	for ; len(s.queue) > 0 && drop(s.queue[0]); s.queue = s.queue[1:] {
		s.bytes -= s.queue[0].bytes
		delete(s.byName, s.queue[0].name)
	}
}

// find returns an entry, or else what to wait for.
func (s *shelf) find(name uint64) (told *pb.StepRequest, grown <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if told = s.byName[name]; told == nil && s.grown == nil {
		s.grown = make(chan struct{})
	}
	return told, s.grown
}

// gather returns what each entry of a ROUND tells, if the node holds them all in time.
func (s *shelf) gather(ctx context.Context, req *pb.StepRequest) (run []*pb.StepRequest, held bool) {
	if len(req.GetNews()) == 0 {
		return []*pb.StepRequest{req}, true
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(req.GetWaitMicros())*time.Microsecond)
	defer cancel()
	for _, e := range req.GetNews() {
		told := e.GetTold()
		for told == nil {
			var grown <-chan struct{}
			if told, grown = s.find(e.GetName()); told == nil {
				select {
				case <-grown:
				case <-ctx.Done():
					return nil, false
				}
			}
		}
		run = append(run, told)
	}
	return run, true
}
