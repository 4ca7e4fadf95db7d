package audit

import (
	"context"

	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// matchBytes is about what a match takes before its row is read.
const matchBytes = 256

// standing is a page's place in its caller's lines. A nil one is for a page that stands in none.
type standing struct {
	budget *budget.Budget
	caller string
	ticket *admit.Ticket
	large  bool
	// done, unless it is nil, gives the place up.
	done func()
}

func (s *standing) leave() {
	if s.done != nil {
		s.done()
		s.done = nil
	}
}

// asCheap returns once the page may begin.
func (s *standing) asCheap(ctx context.Context) error {
	return s.ticket.WhileWaiting(0, func() (err error) {
		s.done, err = s.budget.BeginPage(ctx, s.caller)
		return err
	})
}

// asLarge returns once a page that has found some matches may read many rows.
func (s *standing) asLarge(ctx context.Context, listing budget.Listing, matches int) error {
	if s == nil || s.large {
		return nil
	}
	s.leave()
	s.large = true
	return s.ticket.WhileWaiting(matches*matchBytes, func() (err error) {
		s.done, err = s.budget.BeginLargePage(ctx, s.caller, listing)
		return err
	})
}
