package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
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
	// maxAhead bounds how far a line may run ahead of the cut, however little it holds.
	maxAhead = 30 * time.Second
	// A mirror that lags by less than fresh passes its entries on, so that they cross between the regions once.
	fresh = 1500 * time.Millisecond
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
		layout := s.Host.Layout()
		if layout.Epoch != epoch || !layout.IsStandby(s.Host.Self) {
			break
		}
		pullers.match(ctx, s.arrange(layout, layout.MirroredOn(s.Host.Self)), func(ctx context.Context, l *line) {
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
}

func (p *puller) run(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, pullEvery) {
		end, _ := p.line.end()
		if _, sealed := p.line.seal(p.Host.Replica(p.line.group)); sealed || end.Index == 0 || p.line.needsCopy.Load() {
			continue
		}
		if near := p.feeder(); near == 0 {
			p.pullFromAfar(ctx)
		} else if p.pull(ctx, near, near) != nil {
			p.farUntil = time.Now().Add(shunFor)
		}
	}
}

// pullFromAfar tries each of the group's replicas. A copy is the last resort, as it takes the mirror past the cut.
func (p *puller) pullFromAfar(ctx context.Context) {
	layout, g, gone := p.Host.Layout(), p.line.group, 0
	holders := layout.Established(g)
	if slices.Contains(layout.Holders(g), p.leader) {
		holders = append([]cluster.NodeID{p.leader}, cluster.Without(holders, p.leader)...)
	}
	for _, source := range holders {
		switch err := p.pull(ctx, source, 0); {
		case err == nil || ctx.Err() != nil:
			return
		case errors.Is(err, errGone):
			gone++
		default:
			p.Host.Log.Debug("could not pull a group's log", "shards", layout.Describe(g), "from", layout.Node(source).Name, "error", err)
		}
	}
	if gone > len(holders)/2 {
		p.Host.Log.Warn("the other region no longer has the log that this mirror lacks, so it needs a copy", "shards", layout.Describe(g))
		p.line.needsCopy.Store(true)
	}
	wait.Sleep(ctx, 4*pullEvery)
}

// feeder returns the nearby mirror to pull from, or zero: the first that is fresh, or any that is well ahead.
func (p *puller) feeder() cluster.NodeID {
	if time.Now().Before(p.farUntil) {
		return 0
	}
	own, _ := p.line.end()
	t, mirrors := p.tallied.Load(), p.Host.Layout().MirrorsOf(p.line.group)
	for i, id := range mirrors {
		h := t.holding(id, p.line.group)
		if h.GetReceived() == 0 || id == p.Host.Self || h.KeptAfter > uint64(own.Stamp) || p.Host.Peers.Silent(id) {
			continue
		}
		if h.Received > uint64(own.Stamp.Add(fresh)) || i < slices.Index(mirrors, p.Host.Self) && h.Received > uint64(p.Host.Clock.Now().Add(-fresh)) {
			return id
		}
	}
	return 0
}

// pull returns nil once there is a better source than the one with which it began, or no more to pull.
func (p *puller) pull(ctx context.Context, source, feeder cluster.NodeID) error {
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
		for ; p.feeder() == feeder; req = new(wire.PullRequest) {
			began, patience := time.Now(), time.AfterFunc(answerWithin, cancel)
			req.Full, req.Cut = p.full(end), p.secured.Load()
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
			if feeder == 0 {
				p.leader = source
			}
			if _, sealed := l.seal(nil); sealed || reply.Leader != 0 {
				p.leader = cluster.NodeID(reply.Leader)
				_ = stream.Send(&wire.PullRequest{Full: true}) // a parent is kept until its source hears that
				return stream.CloseSend()
			}
			if len(reply.Batch) < batchBytes/8 {
				wait.Sleep(ctx, pullEvery-time.Since(began))
			}
		}
		return nil
	})
}

// full reports whether a line must wait for the cut. The one that holds the cut back never does.
func (p *puller) full(end store.Position) bool {
	if _, diskFull := p.Host.DiskSpace(); diskFull {
		return true
	}
	applied := p.applied(p.line.group)
	return p.overflows(p.line, applied, end) && (end.Stamp > p.tallied.Load().Reached || applied.Stamp.Add(fresh) < p.tallied.Load().Cut)
}

func (s *Standby) overflows(l *line, applied, end store.Position) bool {
	return l.pendingBytes(applied.Index) > s.share() || applied.Index > 0 && end.Stamp > applied.Stamp.Add(maxAhead)
}

// share returns each line's part of the memory.
func (s *Standby) share() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.PendingBytes / max(1, len(s.lines))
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
	end, _ = l.end()
	return end, nil
}
