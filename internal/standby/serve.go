package standby

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// holdFor is how long a request waits for an entry.
const holdFor = 250 * time.Millisecond

type server struct {
	wire.UnimplementedStandbyServer
	standby *Standby
}

// answerer answers one stream's requests.
type answerer func(context.Context, *wire.PullRequest) (*wire.Pulled, error)

// Pull implements wire.StandbyServer.
func (srv server) Pull(stream grpc.BidiStreamingServer[wire.PullRequest, wire.Pulled]) error {
	s, ctx, requests := srv.standby, stream.Context(), make(chan *wire.PullRequest)
	go func() { // a caller that is paused must not hold up this node's stop
		defer close(requests)
		for req, err := stream.Recv(); err == nil; req, err = stream.Recv() {
			select {
			case requests <- req:
			case <-ctx.Done():
				return
			}
		}
	}()
	var answer answerer
	for {
		var req *wire.PullRequest
		select {
		case req = <-requests:
		case <-s.Host.Peers.Draining():
			return unavailable("the node is stopping")
		}
		if req == nil {
			return nil
		}
		if answer == nil {
			var end func()
			answer, end = s.open(req)
			defer end()
		}
		if err := s.Host.Peers.CheckCaller(ctx); err != nil {
			return err
		}
		reply, err := answer(ctx, req)
		if errors.Is(err, errGone) || errors.Is(err, replica.ErrNoLog) {
			return stream.Send(&wire.Pulled{Gone: true})
		} else if err != nil {
			return err
		}
		reply.RunNs, reply.LayoutVersion = int64(s.Host.Peers.Odometer.Read()), s.Host.Layout().Version
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
}

func unavailable(why string) error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s", why)
}

func (s *Standby) open(first *wire.PullRequest) (_ answerer, end func()) {
	refuse := func(err error) (answerer, func()) {
		return func(context.Context, *wire.PullRequest) (*wire.Pulled, error) { return nil, err }, func() {}
	}
	g, layout := cluster.GroupID(first.Group), s.Host.Layout()
	r, l := s.Host.Replica(g), s.line(g)
	switch {
	case r != nil && differs(r, first):
		return refuse(errGone)
	case l != nil:
		rl := &relay{Standby: s, line: l, term: first.Term, index: first.Index}
		return rl.answer, rl.closeTap
	case r == nil && layout.Ended(g):
		return refuse(errGone)
	case r == nil || layout.IsStandby(s.Host.Self) || r.Store().Applied().Index < first.Index || r.Store().Disowned() != nil:
		return refuse(unavailable("this node does not have the caller's last entry"))
	}
	f := &feed{s, r, replica.NewTap(r, first.Term, first.Index)}
	return f.answer, f.tap.Close
}

// differs reports whether the caller is known to have another history. Terms alone need not show that.
func differs(r *replica.Replica, req *wire.PullRequest) bool {
	at := hlc.Timestamp(req.Stamp)
	if at == 0 || len(req.Chain) == 0 || r.Store().Applied().Stamp < at {
		return false
	}
	chain, err := r.Store().Chain(at)
	return err == nil && !bytes.Equal(chain[:], req.Chain)
}

// feed sends a replica's log to the other region.
type feed struct {
	*Standby
	replica *replica.Replica
	tap     *replica.Tap
}

func (f *feed) answer(ctx context.Context, req *wire.PullRequest) (*wire.Pulled, error) {
	f.source.hear(hlc.Timestamp(req.Cut))
	now := uint64(f.Host.Clock.Now())
	if f.tap.Keep(req.WantedFrom); req.Full {
		wait.Sleep(ctx, lookEvery)
		return &wire.Pulled{Now: now}, nil
	}
	f.awaitEntries(ctx)
	var entries []*wire.LogEntry
	size, final := 0, false
	for size < batchBytes && !final {
		some, last, err := f.tap.Next(ctx)
		if err != nil {
			return nil, err
		}
		for _, e := range some {
			size += len(e.Data)
		}
		entries, final = append(entries, some...), last
	}
	job := f.Host.Budget.Start(budget.Copy, "standby")
	defer job.Pause()
	if err := job.Step(ctx); err != nil {
		return nil, err
	}
	reply := f.codec.encode(entries, true)
	reply.Now = now
	f.source.loggedBytes.Add(uint64(size))
	f.source.sentBytes.Add(uint64(len(reply.Batch)))
	if leader := f.replica.Leader(); final && leader != f.Host.Self {
		if reply.Leader = uint32(leader); leader == 0 && len(entries) == 0 {
			return nil, unavailable("this replica knows no leader")
		}
	}
	return reply, nil
}

// awaitEntries has a leader reach each cut, even with nothing to write. Otherwise a quiet group would hold all the others back.
func (f *feed) awaitEntries(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, holdFor)
	defer cancel()
	for r := f.replica; ctx.Err() == nil && r.LeadTerm() != 0; {
		changed, now := r.Changed(), f.Host.Clock.Now()
		cut := recovery.CutAtOrBelow(now)
		if r.Store().Applied().Stamp < cut {
			_ = r.Barrier(ctx, cut) // after a failure, the next leader is asked
		}
		if f.tap.HasMore() {
			return
		}
		select {
		case <-changed:
		case <-time.After(time.Duration(cut + recovery.CutEvery - now)):
		case <-ctx.Done():
		}
	}
}

// relay passes a line on to a nearby mirror.
type relay struct {
	*Standby
	line        *line
	term, index uint64
	// tap is nil until the caller wants what came before the line.
	tap *replica.Tap
}

// fromOldLog serves a follower that lagged at a switch. The new region's logs begin after its entries, and so does the line.
func (r *relay) fromOldLog(ctx context.Context) (*wire.Pulled, error) {
	own := r.Host.Replica(r.line.group)
	if own == nil {
		return nil, errGone
	} else if r.tap == nil {
		r.tap = replica.NewTap(own, r.term, r.index)
	}
	entries, _, err := r.tap.Next(ctx)
	if err != nil || len(entries) == 0 {
		return nil, cmp.Or(ctx.Err(), errGone)
	}
	r.term, r.index = entries[len(entries)-1].Term, entries[len(entries)-1].Index
	return r.codec.encode(entries, false), nil
}

func (r *relay) closeTap() {
	if r.tap != nil {
		r.tap.Close()
		r.tap = nil
	}
}

func (r *relay) answer(ctx context.Context, req *wire.PullRequest) (*wire.Pulled, error) {
	if req.Full {
		wait.Sleep(ctx, lookEvery)
		return &wire.Pulled{}, nil
	}
	if end, grown := r.line.end(); end.Index <= r.index {
		select {
		case <-grown:
		case <-time.After(holdFor):
		case <-ctx.Done():
		}
	}
	held, ok := r.line.after(r.term, r.index)
	if r.Standby.line(r.line.group) != r.line {
		return nil, errGone
	} else if !ok {
		return r.fromOldLog(ctx)
	}
	r.closeTap()
	var entries []*wire.LogEntry
	for _, e := range held {
		if entries, r.term, r.index = append(entries, e.LogEntry), e.Term, e.Index; e.bytes-held[0].bytes > batchBytes {
			break
		}
	}
	return r.codec.encode(entries, false), nil
}
