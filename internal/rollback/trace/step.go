package trace

import (
	"bytes"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/bloom"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// step is a group's part in one step, while it learns which of its versions in a range are tainted.
//
// Invariant: each tainted version that some change in the range may have read has been mentioned to the
// driver, or is in fresh, or is in unsettled.
type step struct {
	part *Part
	id   uint64
	turn uint32 // of the last request
	store.Range
	*events
	finder finder
	// late are the events that were committed in the range and stored past it. A scan in the range may have read one, so the step
	// learns their taint too, which comes only from below their commit times. A later step takes them.
	late map[uint32]bool

	// tainted is by event. reached has the keys of those that are, in a window.
	tainted []bool
	reached bloom.Filter
	// causes has each event's first declared read that is known to be tainted.
	causes map[uint32]cause

	unsettled []uint32 // tainted events that the finder has yet to see
	fresh     mentions
	// judged are the scans that any group's events declared, once the driver has sent them.
	judged judged
	inquiry
}

// finder is one of the two ways to come by a step's events.
type finder interface {
	// begin taints what it can without hearing from any other group.
	begin(ctx context.Context) error
	// findReaders blames each read of the versions that some news names.
	findReaders(ctx context.Context, run []*pb.StepRequest) error
	// settle empties unsettled. It makes sure of those keys' later changes, and adds to fresh.
	settle(ctx context.Context) error
}

// cause is a tainted version that an event read.
type cause struct {
	// place is in the order of the event's reads, and then of its scans.
	place   int
	key     []byte
	version hlc.Timestamp
}

func rangeOf(req *pb.StepRequest) store.Range {
	return store.Range{After: hlc.Timestamp(req.GetAfter()), UpTo: hlc.Timestamp(req.GetUpTo())}
}

// taint marks an event, and all that inherit from it.
func (s *step) taint(number uint32) {
	next := len(s.unsettled)
	for s.mark(number); next < len(s.unsettled); next++ {
		for f := s.list[s.unsettled[next]].follower; f != 0; f = s.list[f].sibling {
			s.mark(f)
		}
	}
}

func (s *step) covers(number uint32) bool { return s.list[number].version <= s.UpTo || s.late[number] }

func (s *step) mark(number uint32) {
	if e := &s.list[number]; !s.tainted[number] && s.covers(number) {
		s.tainted[number], s.unsettled, s.judged.stale = true, append(s.unsettled, number), true
		if s.reached != nil {
			s.reached.Add(e.hash)
		}
	}
}

// blame taints an event for one of its reads. A repair is only suspected, and its scans have verdicts of their own.
func (s *step) blame(number uint32, c cause) {
	if known, ok := s.causes[number]; !ok || c.place <= known.place {
		s.causes[number] = c
	}
	switch e := &s.list[number]; {
	case !e.kind.isRepair() || c.place == lostPlace:
		s.taint(number)
	case e.kind&OldRestore != 0 && bytes.Equal(c.key, s.textAt(e.text)) && s.isRestorable(e, c.version):
		s.taint(number)
	case e.kind&Drawing != 0 && c.place < firstScanPlace && !s.tainted[number]:
		s.suspicions = append(s.suspicions, suspicion{number, change.Ref{Key: string(c.key), Version: c.version}})
	}
}

// first returns the step's first reply.
func (s *step) first(ctx context.Context, req *pb.StepRequest) (*pb.StepResponse, error) {
	scans, repairs, err := s.declaredScans(ctx, req)
	if search, ok := s.finder.(*search); ok && err == nil && req.GetJoin() {
		err = search.listScans(ctx)
	}
	if err != nil {
		return nil, err
	}
	resp, err := s.news(ctx, req)
	if err == nil {
		resp.Scans, resp.Repairs = scans, repairs
	}
	return resp, err
}

// round takes the other groups' news.
func (s *step) round(ctx context.Context, req *pb.StepRequest) (*pb.StepResponse, error) {
	search, searching := s.finder.(*search)
	if searching && req.GetAllowance() > 0 {
		search.allowance = search.spent + req.GetAllowance()
	}
	s.part.Pacer.Pause()
	run, held := s.part.Memory.given.gather(ctx, req)
	if !held {
		resp, err := s.news(ctx, req)
		if err == nil {
			resp.Lacks = true
		}
		return resp, err
	}
	if err := s.finder.findReaders(ctx, run); err != nil {
		return nil, err
	}
	told := joined(run)
	if err := s.hearOfScans(ctx, told); err != nil {
		return nil, err
	}
	if searching {
		if err := search.hearOfJoin(ctx, told); err != nil {
			return nil, err
		}
	}
	resp, err := s.news(ctx, req)
	if err == nil && told.GetJudge() {
		resp.Verdicts, err = s.judgeScans(ctx, shareOf(req))
	}
	return resp, err
}

// news returns the oldest of the tainted versions that have not been mentioned. It has none only if there are none.
func (s *step) news(ctx context.Context, req *pb.StepRequest) (*pb.StepResponse, error) {
	if err := s.inquire(ctx); err != nil {
		return nil, err
	}
	if err := s.finder.settle(ctx); err != nil {
		return nil, err
	}
	s.fresh.sort(s.part.pace(ctx))
	resp := &pb.StepResponse{Tainted: s.fresh.take(max(int(req.GetMaxTainted()), 1))}
	if search, ok := s.finder.(*search); ok {
		return resp, search.tell(ctx, resp, shareOf(req)/4)
	}
	return resp, nil
}

// ordered returns the events above a time that can change or count for something, by version.
func (s *step) ordered(after hlc.Timestamp, pace func()) (order []radix.Item) {
	known := s.part.table.keys
	if s.reached == nil || s.part.table.used > len(s.list) { // a search wants all, and a long trace many
		order = make([]radix.Item, 0, len(s.list))
	}
	for number := range s.list {
		if number%visitsPerPace == 0 {
			pace()
		}
		e := &s.list[number]
		if e.text != 0 && e.version > after && e.version <= s.UpTo &&
			(s.reached == nil || e.kind&^(Unconditional|Drawing) > Undo || s.reached.MayHave(e.hash) || known.MayHave(e.hash)) {
			order = append(order, radix.Item{Digits: uint64(e.version), Place: uint32(number)})
		}
	}
	if !slices.IsSortedFunc(order, radix.Compare) {
		radix.ByDigits(order, pace)
	}
	return order
}
