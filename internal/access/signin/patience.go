package signin

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// In a slow cluster a node waits longer for news. It never goes by older news.

// askRounds cover a dial, the call, and the leader's own round.
const askRounds = 6

// askLimit ends a call that hangs although its node is alive.
func (f *Follower) askLimit() time.Duration { return f.host.Peers.Stretch(4*time.Second, askRounds) }

func (f *Follower) patient(first, now *state) bool {
	return time.Duration(now.inVain)*tick >= f.host.Peers.Stretch(longPatience*tick, askRounds) && now.ticks-first.ticks >= shortPatience
}

// overlaps reports whether a keeper is asked again before it has answered. Over a slow link, one call at a time would
// have every request wait for most of a round trip.
func (f *Follower) overlaps(keeper cluster.NodeID, lastAsked time.Time) bool {
	peers := f.host.Peers
	return peers.Running(keeper) && peers.PaceOf(keeper).Trip > trustFor/3 && time.Since(lastAsked) > 2*tick
}

// Informed returns nil if news keeps coming, so that requests will be judged. Over slow links they may first have to wait for more.
func (f *Follower) Informed(ctx context.Context) error {
	return f.Confirm(ctx, time.Now().Add(-2*f.host.Peers.Slowest().Trip))
}

// unsureError says that the node has given up waiting for news.
type unsureError struct{ cause *recantpb.Error }

func (e unsureError) Error() string { return e.cause.Error() }
func (e unsureError) Unwrap() error { return e.cause }

// unsure names the outage. The policy is only the first thing that a request needs from the cluster.
func (f *Follower) unsure() unsureError {
	layout := f.router.Layout()
	g := layout.GroupOf(auth.PolicyKey)
	return unsureError{recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE,
		"%s cannot answer now: %s. Every request needs %s from there, or from most nodes", layout.Describe(g), f.router.Outage(g), auth.PolicyKey)}
}
