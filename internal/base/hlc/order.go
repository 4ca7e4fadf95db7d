package hlc

// How writes with no token keep their order.
//
// A change is stamped with the latest that the time may be, and nobody is told of it until the earliest that the time
// may be has passed its stamp. That holds in any doubt, and costs about twice the doubt. Slow links bound the doubt.
// Where most nodes cannot be heard it grows without end, so there a node refuses once it is over MaxDrift.

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// MaxDrift is the doubt of a node that has been cut off from most others for about 40 minutes. Its stamps are
	// that far ahead, and when it returns, every node's replies wait for them.
	MaxDrift = time.Second
	// anchorLife is how long the doubt is put down to slow links, after the keeper last heard most clocks.
	anchorLife = time.Minute
	// lookAgainAfter is how soon a long wait notices that the doubt has shrunk.
	lookAgainAfter = 100 * time.Millisecond
)

// Order makes the next stamp sort after all that has passed on any node, or says why it cannot.
func (c *Clock) Order() error {
	s, now := c.setting.Load(), c.monotonic()
	if s == nil {
		return nil // nothing is stamped
	}
	span := s.at(now)
	if err := c.adrift(span, now); err != nil {
		return err
	}
	c.Observe(Timestamp(now + span.Latest).Lettered())
	return nil
}

func (c *Clock) adrift(span Span, now time.Duration) error {
	if span.doubt() <= MaxDrift || now < time.Duration(c.anchoredUntil.Load()) {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
		"most nodes have been out of reach for so long that the time is in doubt by %s, and changes cannot be kept in order; "+
			"bring them back, or restart one node with --trust-clock if they are gone for good", span.doubt().Round(time.Second))
}

// Outwait returns nil once t has passed on every node, so that whatever is stamped afterwards sorts above it.
// It does not wait for a timestamp that no doubt can explain, which is from before the time was set back.
func (c *Clock) Outwait(ctx context.Context, t Timestamp) error {
	raise(&c.shown, t)
	for s := c.setting.Load(); s != nil; s = c.setting.Load() {
		now := c.monotonic()
		span := s.at(now)
		left := time.Duration(t) - now - span.Earliest
		if left < 0 || left > span.longestLead() {
			break
		}
		if err := c.adrift(span, now); err != nil {
			return err
		}
		left = min(left+share(left, 2*wanderPPM)+time.Microsecond, lookAgainAfter) // the span widens meanwhile
		c.outwaited.Add(int64(left))
		if left <= MaxDoubt { // too short to turn an answer into a failure
			time.Sleep(left)
		} else if !wait.Sleep(ctx, left) {
			return ctx.Err()
		}
	}
	return nil
}

// longestLead is how far past this span's earliest another node's doubt can have put a stamp.
// Either node's span may lie wholly to one side of the agreed time.
func (s Span) longestLead() time.Duration { return 2*MaxDrift + 4*s.doubt() }

// Outwaited returns the time that all callers together have had to spend in Outwait.
func (c *Clock) Outwaited() time.Duration { return time.Duration(c.outwaited.Load()) }

// Token returns a timestamp that covers all that Outwait has been given, and every earlier token. That is Latest,
// unless doubt has put changes in flight so far ahead that other nodes would take it for the future.
func (c *Clock) Token() Timestamp {
	token, physical := c.Latest(), c.physical()
	if physical != 0 && token > physical.Add(MaxDoubt) && token <= physical.Add(c.setting.Load().span.longestLead()) {
		token = physical
	}
	raise(&c.shown, token)
	return Timestamp(c.shown.Load()).Lettered()
}
