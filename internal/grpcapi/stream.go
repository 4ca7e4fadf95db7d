package grpcapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/admit"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/service"
	"github.com/harbor-mutual/recant/recantpb"
)

// A stream stops reading while its requests in flight use up its budget, and flow control then
// holds the client back. A request costs its size plus a guess at its reply, and at least minCost.
const (
	streamBudgetBytes   = 128 << 20
	maxRequestsInFlight = 1024
	minCostBytes        = streamBudgetBytes / maxRequestsInFlight

	// maxUnsentBytes covers for a wrong guess: past it, values that the client is too slow to take
	// are dropped, and their requests get the code "overloaded".
	maxUnsentBytes = 128 << 20

	// keptWorkers is how many goroutines a stream reuses, which saves growing a stack for each request.
	keptWorkers = 32
)

// stream serves one Stream call. One goroutine reads, and hands each request to a worker that both
// serves it and sends the reply, so a request changes goroutines once.
type stream struct {
	service *service.Service
	conn    grpc.ServerStream
	socket  *admit.Conn

	// Invariant: a request holds its cost from before it starts until its reply is sent.
	budget *semaphore.Weighted
	// sending holds a token during each send. It is not a mutex because a send may wait for the client.
	sending     chan struct{}
	unsentBytes atomic.Int64
}

type request struct {
	recantpb.StreamRequest
	incoming incoming
	caller   service.Caller
	cost     int64
	scratch  records.Scratch
}

var errDraining = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node is shutting down; requests without a reply were not applied")

func (a *api) serveStream(_ any, conn grpc.ServerStream) error {
	if err := conn.SetHeader(a.replyHeader()); err != nil {
		return err
	}
	caller, err := a.authenticate(conn.Context())
	if err == nil && caller.IdempotencyKey != "" {
		err = recantpb.Invalidf("a stream takes no idempotency key; give each write its own")
	}
	if err != nil {
		return a.service.Refuse(err)
	}
	// An open stream counts as a request, even while it is idle.
	socket := connOf(conn.Context())
	ticket := a.service.Ticket(caller, socket)
	defer ticket.Release()
	if err := ticket.Hold(0); err != nil {
		return a.service.Refuse(err)
	}
	if err := conn.SendHeader(nil); err != nil {
		return err
	}
	s := &stream{
		service: a.service, conn: conn, socket: socket,
		budget: semaphore.NewWeighted(streamBudgetBytes), sending: make(chan struct{}, 1),
	}

	// Only returning from here interrupts a read, so reading has a goroutine of its own.
	ended := make(chan error, 1)
	go func() { ended <- s.read(caller) }()
	select {
	case err = <-ended:
	case <-a.draining.Done():
		err = errDraining
	}
	// The semaphore serves waiters in order. So once the whole budget is held, every request that
	// started has been answered, and no other ever starts.
	return cmp.Or(s.budget.Acquire(context.Background(), streamBudgetBytes), err)
}

// read starts requests until the client has no more, or the stream ends.
func (s *stream) read(caller service.Caller) error {
	idle := make(chan *request)
	defer close(idle)
	for workers := 0; ; {
		req := new(request)
		in := &req.incoming
		*in = incoming{message: &req.StreamRequest, ticket: s.service.Ticket(caller, s.socket), conn: s.socket}
		if err := s.conn.RecvMsg(in); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		caller = s.service.Renew(caller)
		req.caller = caller
		guess := in.size + admit.GuessReply(req.GetGet())
		if in.err == nil {
			in.err = in.ticket.Hold(guess)
		}
		req.cost = min(max(guess, minCostBytes), streamBudgetBytes)
		if err := s.budget.Acquire(s.conn.Context(), req.cost); err != nil {
			in.ticket.Release()
			return err
		}
		select {
		case idle <- req:
		default:
			if workers < keptWorkers {
				workers++
				go s.work(req, idle)
			} else {
				go s.serve(req)
			}
		}
	}
}

func (s *stream) work(req *request, next <-chan *request) {
	for ; req != nil; req = <-next {
		s.serve(req)
	}
}

func (s *stream) serve(req *request) {
	defer s.budget.Release(req.cost)
	defer req.incoming.ticket.Release()
	defer req.scratch.Release() // SendMsg has copied the values
	resp := &recantpb.StreamResponse{Id: req.Id}
	if err := s.call(req, resp); err != nil {
		resp.Reply = &recantpb.StreamResponse_Error{Error: recantpb.AsError(err, recantpb.Code_CODE_OUTCOME_UNKNOWN)}
	}
	size := valueBytes(resp.GetGet())
	if size == 0 || s.unsentBytes.Add(size) <= maxUnsentBytes && req.incoming.ticket.Hold(size) == nil {
		defer s.unsentBytes.Add(-size)
	} else {
		s.unsentBytes.Add(-size)
		size = 0
		resp.Reply = &recantpb.StreamResponse_Error{Error: &recantpb.Error{
			Code: recantpb.Code_CODE_OVERLOADED, Message: "too many replies are waiting to be read", RetryAfterMs: 100,
		}}
	}
	if size == 0 { // The reply may wait long, and no limit counts the values that it has lost.
		req.scratch.Release()
	}
	resp.After, resp.RoutesEpoch = uint64(s.service.After()), s.service.RoutesEpoch()

	s.sending <- struct{}{}
	s.socket.Owe(int(size))
	// A failed send ends the stream, which the reader notices.
	_ = s.conn.SendMsg(resp)
	<-s.sending
}

func (s *stream) call(req *request, resp *recantpb.StreamResponse) error {
	if req.incoming.err != nil {
		return s.service.Refuse(req.incoming.err)
	}
	caller := req.caller
	caller.Ticket = &req.incoming.ticket
	caller.After = max(caller.After, hlc.Timestamp(req.After))
	ctx := s.conn.Context()
	if req.Bulk {
		ctx = records.InBulk(ctx)
	}
	switch call := req.Call.(type) {
	case *recantpb.StreamRequest_Get:
		get, err := s.service.Get(records.WithScratch(ctx, &req.scratch), caller, call.Get)
		resp.Reply = &recantpb.StreamResponse_Get{Get: get}
		return err
	case *recantpb.StreamRequest_Write:
		write, err := s.service.Write(ctx, caller, call.Write)
		resp.Reply = &recantpb.StreamResponse_Write{Write: write}
		return err
	default:
		return s.service.Refuse(recantpb.Invalidf("the request is neither a get nor a write"))
	}
}

func valueBytes(resp *recantpb.GetResponse) (size int64) {
	for _, record := range resp.GetRecords() {
		size += int64(len(record.Value))
	}
	return size
}
