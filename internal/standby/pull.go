package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	// pullEvery lets entries gather, where the source is near. From afar, the round trip does.
	pullEvery = 25 * time.Millisecond
	// A source has answerWithin for each request, and one that has failed is left alone for shunFor.
	answerWithin, shunFor = 10 * time.Second, 2 * time.Second
)

var errGone = errors.New("the source's log does not go on from this mirror's")

// pullAll keeps the lines growing while the node is in the standby, even if it is frozen: a switch waits for that.
func (s *Standby) pullAll(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	stop := context.CancelFunc(func() { fail(nil) })
	select {
	case s.pulling <- struct{}{}:
	case <-ctx.Done():
		stop()
		return nil
	}
	defer func() { <-s.pulling }()
	var tallying sync.WaitGroup
	pullers, epoch := crew{}, s.Host.Layout().Epoch
	defer pullers.match(ctx, nil, nil)
	defer tallying.Wait()
	defer stop()
	if s.stopPulling.Store(&stop); s.following.Load() || s.Fenced() != nil {
		return nil
	}
	tallying.Go(func() { s.keepTally(ctx) })
	for ctx.Err() == nil && s.Fenced() == nil {
		layout, err := s.SaveLayout()
		if err != nil {
			wait.Sleep(ctx, retryAfter)
			continue
		}
		if layout.Epoch != epoch || !layout.IsStandby(s.Host.Self) {
			break
		}
		pullers.match(ctx, s.rearrange(layout), func(ctx context.Context, l *line) {
			(&puller{Standby: s, line: l, fail: fail}).run(ctx)
		})
		if err := s.far.save(); err != nil {
			s.Host.Log.Warn("could not save how far the regions' times are apart", "error", err)
			wait.Sleep(ctx, time.Second)
		}
		wait.Sleep(ctx, lookEvery)
	}
	return failureIn(ctx)
}

// puller fills one line.
type puller struct {
	*Standby
	line *line
	fail context.CancelCauseFunc
	// leader is the node of the other region to ask first.
	leader cluster.NodeID
	// farUntil is when it may ask a nearby mirror again.
	farUntil time.Time
	// refusedAt is when a source first said that its log is gone, if none has given entries since.
	refusedAt time.Time
}

// run goes on while the line is stranded, as a source that was down or behind may yet have its entries.
func (p *puller) run(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, pullEvery) {
		end, _ := p.line.end()
		if _, sealed := p.line.seal(p.Host.Replica(p.line.group)); sealed || end.Index == 0 {
			continue
		}
		if near := p.feeder(); near == 0 {
			p.pullFromAfar(ctx)
		} else if p.pull(ctx, near, func() bool { return p.feeder() == near }) != nil {
			p.farUntil = time.Now().Add(shunFor)
		}
	}
}

// pullFromAfar tries each of the group's replicas, and then any nearby mirror. A copy is the last resort, as it takes the mirror past the cut.
func (p *puller) pullFromAfar(ctx context.Context) {
	layout, g, gone := p.Host.Layout(), p.line.group, 0
	from, _ := p.line.end()
	holders := layout.Established(g)
	if slices.Contains(layout.Holders(g), p.leader) {
		holders = append([]cluster.NodeID{p.leader}, cluster.Without(holders, p.leader)...)
	}
	for _, source := range holders {
		switch err := p.pull(ctx, source, func() bool { return p.feeder() == 0 }); {
		case err == nil || ctx.Err() != nil:
			return
		case errors.Is(err, errGone):
			gone++
		default:
			p.Host.Log.Debug("could not pull a group's log", "shards", layout.Describe(g), "from", layout.Node(source).Name, "error", err)
		}
	}
	near, silent := p.situation(p.line).lastFeeders(), len(holders)-gone
	if gone > 0 { // the tally may be old, and does not tell of the logs that a switch has left
		near = slices.DeleteFunc(cluster.Without(layout.MirrorsOf(g), p.Host.Self), func(id cluster.NodeID) bool { return layout.Node(id).Dead })
		p.refusedAt = cmp.Or(p.refusedAt, time.Now())
	}
	for _, source := range near {
		var last store.Position
		err := p.pull(ctx, source, func() bool { before := last; last, _ = p.line.end(); return last != before })
		if end, _ := p.line.end(); end != from {
			return
		} else if err != nil && !errors.Is(err, errGone) {
			silent++
		}
	}
	// One that is silent may have the log, but may also never answer.
	if gone > 0 && ctx.Err() == nil && (silent == 0 || time.Since(p.refusedAt) > answerWithin) && p.line.strand(from) {
		p.Host.Log.Warn("the other region no longer has the log that this mirror lacks, so it needs a copy", "shards", layout.Describe(g))
	}
	wait.Sleep(ctx, 4*pullEvery)
	for began := time.Now(); p.line.stranded.Load() && time.Since(began) < retryAfter && wait.Sleep(ctx, pullEvery); {
		continue
	}
}

func (p *puller) feeder() cluster.NodeID {
	if time.Now().Before(p.farUntil) {
		return 0
	}
	return p.situation(p.line).feeder(p.FarTime())
}

// pull returns nil once the source is no longer the best, or there is no more to pull.
func (p *puller) pull(ctx context.Context, source cluster.NodeID, isBest func() bool) error {
	l := p.line
	end, _ := l.end()
	req := &wire.PullRequest{Group: uint32(l.group), Term: end.Term, Index: end.Index}
	if r := p.Host.Replica(l.group); r != nil {
		applied, chain := r.Store().Ancestry()
		req.Stamp, req.Chain = uint64(applied.Stamp), chain
	}
	return p.Host.Peers.Call(ctx, source, func(ctx context.Context, conn *grpc.ClientConn) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := wire.NewStandbyClient(conn).Pull(ctx)
		if err != nil {
			return err
		}
		for ; isBest(); req = new(wire.PullRequest) {
			began, patience := time.Now(), time.AfterFunc(answerWithin, cancel)
			req.Full, req.Cut = !p.situation(l).decide().pull, p.secured.Load()
			if layout := p.Host.Layout(); layout.Has(format.Scouts) {
				req.WantedFrom = p.tallied.Load().wantedFrom(layout, l.group)
			}
			_ = stream.Send(req) // Recv gives the reason
			reply, err := stream.Recv()
			if patience.Stop(); err != nil {
				return err
			} else if reply.Gone {
				return errGone
			}
			p.Host.Peers.Odometer.Raise(time.Duration(reply.RunNs))
			p.Host.View.Heard(source, reply.LayoutVersion)
			if reply.Now != 0 {
				p.far.hear(hlc.Timestamp(reply.Now), began, time.Now())
			}
			if end, err = p.take(end, reply); err != nil {
				return err
			}
			if !p.Host.Layout().IsStandby(source) {
				p.leader = source
			}
			if _, sealed := l.seal(nil); sealed || reply.Leader != 0 {
				p.leader = cluster.NodeID(reply.Leader)
				return stream.CloseSend()
			}
			if len(reply.Batch) < batchBytes/8 {
				wait.Sleep(ctx, pullEvery-time.Since(began))
			}
		}
		return nil
	})
}

// take logs a reply's entries, and returns the line's new end.
func (p *puller) take(end store.Position, reply *wire.Pulled) (store.Position, error) {
	entries, err := p.codec.decode(reply)
	if err != nil || len(entries) == 0 {
		return end, err
	}
	for i, e := range entries {
		if e.Index != end.Index+1+uint64(i) {
			return end, fmt.Errorf("the source sent entry %d in the place of %d", e.Index, end.Index+1+uint64(i))
		}
	}
	l := p.line
	l.writing <- struct{}{}
	defer func() { <-l.writing }()
	if now, _ := l.end(); now != end {
		return end, errors.New("a copy has overtaken the log")
	}
	if err := p.tape.append(l.group, entries, p.needless); err != nil {
		p.fail(failure{err})
		return end, err
	}
	l.append(entries)
	p.refusedAt = time.Time{}
	end, _ = l.end()
	return end, nil
}
