package peer

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

const (
	helloEvery = 100 * time.Millisecond
	// silentAfter is when a peer is silent, whatever its link has been like.
	silentAfter  = longestPatience
	unheardAfter = 3 * time.Second
)

// greet sends every peer a heartbeat with this node's clocks, and keeps the agreed time, until ctx ends.
func (t *Transport) greet(ctx context.Context) {
	news := timeNews{told: time.Now()}
	for followed := (*cluster.Layout)(nil); ctx.Err() == nil; {
		if late := t.awake.beginRound(); late > shortestPatience {
			t.Log.Info("this process stood still", "for", late.Round(time.Millisecond))
		}
		if layout := t.View.Layout(); layout != followed {
			t.follow(ctx, layout)
			followed, t.sharesGroupsWith = layout, layout.PeersOf(t.Identity.Self)
		}
		t.measureSpeed()
		t.measurePace()
		t.measureStrain()
		t.agreement.Settle()
		news.tell(t)
		for _, l := range *t.links.Load() {
			if l.needed.Load() {
				l.keep()
			} else if time.Since(*l.lastNeeded.Load()) > spareFor {
				t.endLink(l)
			}
			t.sendHello(l)
			l.redialIfUnheard(unheardAfter + l.gaps.trip())
		}
		if t.Clock.Known() {
			wait.Sleep(ctx, helloEvery)
		} else {
			wait.Sleep(ctx, helloEvery/5)
		}
	}
}

func (t *Transport) sendHello(l *link) {
	speed := t.speed.Load()
	t.Send(l.node.ID, hello, Encode(&wire.Heartbeat{
		Reading:       encodeReading(t.agreement.ReadingFor(hlc.NodeID(l.node.ID))),
		LayoutVersion: t.View.Layout().Version, Needed: l.needed.Load(),
		RoundTrips: speed.GetRoundTrips(), Sync: speed.GetSync(), RunNs: int64(t.Odometer.Read()),
		Hung: t.hangs != nil && t.hangs(), Strained: t.saysStrained.Load(),
	}))
}

func (t *Transport) receiveHello(l *link, payload []byte) error {
	var h wire.Heartbeat
	if err := strict.Unmarshal(payload, &h); err != nil {
		return err
	}
	now := time.Now()
	l.heard.Store(new(t.awake.now()))
	l.gaps.rearm()
	l.speed.Store(&h)
	if h.Needed {
		l.keep()
	}
	t.Odometer.Raise(time.Duration(h.RunNs))
	t.View.Heard(l.node.ID, h.LayoutVersion)
	age, echoed := t.agreement.Receive(hlc.NodeID(l.node.ID), decodeReading(h.Reading))
	if echoed {
		l.echoed.Store(new(now.Add(-age)))
		trip := age - time.Duration(h.Reading.GetHeldNs())
		l.trips.add(trip)
		l.gaps.setTrip(l.tripPace.add(trip))
	}
	return nil
}
