package route

import (
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// TentativeCut is Now for a reader that goes on to ask a follower of each group. Those serve as the leaders' witnesses, which
// spares the probes. A deposed leader could only make the cut too early, so it is safe to read as of it, but
// nothing may be shown until Confirm has returned it. One goroutine uses it at a time, and a nil one lacks nothing.
type TentativeCut struct {
	At     hlc.Timestamp
	router *Router
	// lacking has the testimonies of which each unconfirmed leader needs one.
	lacking map[cluster.GroupID][]replica.Testimony
}

// TentativeNow begins a cut.
func (rt *Router) TentativeNow(ctx context.Context, groups []cluster.GroupID, after hlc.Timestamp) (*TentativeCut, error) {
	at, stamps, err := rt.askLeaders(ctx, groups, after, true)
	c := &TentativeCut{At: at, router: rt, lacking: map[cluster.GroupID][]replica.Testimony{}}
	for g, stamp := range stamps {
		if len(stamp.Testimonies) > 0 {
			c.lacking[g] = stamp.Testimonies
		}
	}
	return c, err
}

// Lacks reports whether a group's replica should be asked to testify.
func (c *TentativeCut) Lacks(g cluster.GroupID) bool { return c != nil && c.lacking[g] != nil }

// Hear takes a testimony that was given after the cut began.
func (c *TentativeCut) Hear(g cluster.GroupID, testimony replica.Testimony) {
	if c != nil && slices.Contains(c.lacking[g], testimony) {
		delete(c.lacking, g)
	}
}

// Confirm returns a cut as good as Now's. It has the leaders that still lack a witness send probes, so the cut may be later than At.
func (c *TentativeCut) Confirm(ctx context.Context) (hlc.Timestamp, error) {
	if len(c.lacking) == 0 {
		return c.At, nil
	}
	return c.router.Now(ctx, slices.Sorted(maps.Keys(c.lacking)), c.At)
}
