// Package admit bounds what callers can make a node hold, and shares it between them, so that the
// one who takes most is the one who is refused. A caller is a token's subject.
//
// Shares covers the requests that are being served. Gate covers connections, and the bytes that
// wait in them where no request can see. A Pool covers the values that reads gather: through a Ticket
// on the node that was called, and through a Meter on the replicas that do the reading.
package admit

import (
	"context"
	"sync"

	"github.com/harbor-mutual/recant/recantpb"
)

// freeBytes of each request count only as the request, so that a caller's batches cannot crowd out
// its own single edits.
const freeBytes = 64 << 10

// limit is how much of something one caller may hold, and all of them.
type limit struct{ caller, node int64 }

var requestLimit = limit{caller: 4096, node: 16384}

// allows keeps the second half of the node for small holders: none may have over a 32nd of that
// half, and as it runs out, those who have least are the last to be refused.
func (l limit) allows(more, caller, node int64) bool {
	switch free := l.node - node - more; {
	case more == 0:
		return true
	case free >= l.node/2:
		return caller+more <= l.caller
	default:
		return free >= 0 && caller+more <= l.node/64 && caller <= free/4
	}
}

// Shares is what each caller has in flight on a node. Its zero value is ready for use.
type Shares struct {
	// AdmitLarge, if set, may refuse a request of over freeBytes before it is decoded.
	AdmitLarge func(caller string) error

	// Reads is the memory for replies that are larger than was guessed.
	Reads Pool

	mu    sync.Mutex
	total holding
	// callers has an entry for each caller with a request in flight.
	callers map[string]holding
}

type holding struct{ requests, bytes int64 }

// Ticket is one request's part of its caller's share. It is for one goroutine at a time.
type Ticket struct {
	shares *Shares
	caller string
	held   holding
	// requestBytes and rowBytes are the parts of what is held, before freeBytes are taken off.
	requestBytes, rowBytes int64
	reserved               Reservation
	// Conn, if set, is where the reply goes. Replies that wait there count against a large request.
	Conn *Conn
}

// Ticket returns a ticket that holds nothing yet.
func (s *Shares) Ticket(caller string) Ticket {
	return Ticket{shares: s, caller: caller, reserved: s.Reads.Reservation(caller)}
}

// Caller returns whose ticket it is, or "" for a nil one.
func (t *Ticket) Caller() string {
	if t == nil {
		return ""
	}
	return t.caller
}

type ticketKey struct{}

// WithTicket lends a ticket to the code that reads for its request.
func WithTicket(ctx context.Context, t *Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// TicketOf returns the ticket that was lent, or nil.
func TicketOf(ctx context.Context) *Ticket {
	t, _ := ctx.Value(ticketKey{}).(*Ticket)
	return t
}

// Hold counts the request, at no less than size bytes, or fails at once with the code "overloaded".
func (t *Ticket) Hold(size int64) error {
	more := holding{requests: 1 - t.held.requests, bytes: max(size-freeBytes-t.held.bytes, 0)}
	if more == (holding{}) {
		return nil
	}
	s, unsent := t.shares, int64(0)
	if more.bytes > 0 {
		unsent = t.Conn.owed()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	has := s.callers[t.caller]
	if !requestLimit.allows(more.requests, has.requests, s.total.requests) || !limits().shares.allows(more.bytes, has.bytes+unsent, s.total.bytes) {
		err := recantpb.Errorf(recantpb.Code_CODE_OVERLOADED,
			"%q has its share of this node in flight: %d requests and %d MiB; send less at once", t.caller, has.requests, (has.bytes+unsent)>>20)
		err.RetryAfterMs = 100
		return err
	}
	if s.callers == nil {
		s.callers = map[string]holding{}
	}
	s.callers[t.caller], s.total, t.held = has.plus(1, more), s.total.plus(1, more), t.held.plus(1, more)
	return nil
}

// MayDecode fails with the code "overloaded" if a request of size bytes is not worth decoding now.
func (t *Ticket) MayDecode(size int64) error {
	if size <= freeBytes || t.shares.AdmitLarge == nil {
		return nil
	}
	return t.shares.AdmitLarge(t.caller)
}

// Release gives back whatever the ticket holds.
func (t *Ticket) Release() {
	t.EndRead()
	if t.held.requests == 0 {
		return
	}
	s := t.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := s.callers[t.caller].plus(-1, t.held); left.requests == 0 {
		delete(s.callers, t.caller)
	} else {
		s.callers[t.caller] = left
	}
	s.total, t.held = s.total.plus(-1, t.held), holding{}
}

func (h holding) plus(sign int64, other holding) holding {
	return holding{h.requests + sign*other.requests, h.bytes + sign*other.bytes}
}

// InFlight returns what all callers hold.
func (s *Shares) InFlight() (requests, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total.requests, s.total.bytes
}
