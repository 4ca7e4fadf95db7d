package hlc

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// newsPatience is how long a node waits to hear of a timestamp from its peers, which is several heartbeats.
const newsPatience = 500 * time.Millisecond

// admitAhead is Admit for a timestamp that is well past this node's time. The cluster may have issued it all the same:
// versions run ahead after the time has been set back, and a machine that was suspended wakes with its
// monotonic clock behind. The wall clock only decides how to refuse, so a wrong one lets nothing in.
func (c *Clock) admitAhead(ctx context.Context, t Timestamp) error {
	text := min(t, Max).Time().Format(time.RFC3339Nano)
	// In much doubt a node goes by its best guess, and a peer's may be as far beyond this one's span.
	span := c.setting.Load().at(c.monotonic())
	if t > max(c.Latest(), FromTime(time.Now()), c.physical().Add(4*span.doubt())).Add(maxLead) {
		return recantpb.Invalidf("%s (%s) is in the future", t, text)
	}
	for giveUp := c.monotonic() + newsPatience; t > c.Now(); {
		if c.monotonic() >= giveUp || !wait.Sleep(ctx, lookEvery) {
			return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node's time has not reached %s (%s), and may be behind the others'", t, text)
		}
	}
	return nil
}

// creepDivisor is how many times slower than time the versions move while they run ahead of it.
const creepDivisor = 16

// creep moves versions that run ahead. A restart forgets the newest tokens, and one just above the stored versions
// would otherwise be neither reached nor refused until the time had caught up.
type creep struct {
	// latest is the clock's, as of at. To build on that, and not on the present one, keeps nodes' steps from adding up.
	latest Timestamp
	at     time.Duration
}

func (p *creep) step(c *Clock, now time.Duration) {
	if c.Known() && p.latest > c.physical().Add(maxLead) {
		c.Observe(p.latest.Add((now - p.at) / creepDivisor))
	}
	p.latest, p.at = c.Latest(), now
}
