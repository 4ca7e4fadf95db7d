package peer

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/internal/wire"
)

const (
	helloEvery = 100 * time.Millisecond
	// silentAfter is when a peer stops being anyone's first choice.
	silentAfter  = 600 * time.Millisecond
	unheardAfter = 3 * time.Second
)

// greet sends every peer a heartbeat with this node's clocks, and keeps the agreed time, until ctx ends.
func (t *Transport) greet(ctx context.Context) {
	for followed := (*cluster.Layout)(nil); ctx.Err() == nil; {
		t.awake.beginRound()
		if layout := t.View.Layout(); layout != followed {
			t.follow(ctx, layout)
			followed = layout
		}
		t.agreement.Settle()
		for _, l := range *t.links.Load() {
			if l.needed.Load() {
				l.keep()
			} else if time.Since(*l.lastNeeded.Load()) > spareFor {
				t.endLink(l)
			}
			t.sendHello(l)
			l.redialIfUnheard(unheardAfter)
		}
		if t.Clock.Known() {
			wait.Sleep(ctx, helloEvery)
		} else {
			wait.Sleep(ctx, helloEvery/5)
		}
	}
}

func (t *Transport) sendHello(l *link) {
	r := t.agreement.ReadingFor(l.node.Name)
	t.Send(l.node.ID, hello, Encode(&wire.Hello{
		Start: r.Start, SentNs: int64(r.Sent), WallNs: int64(r.Wall), AgreedNs: int64(r.Agreed),
		EchoStart: r.EchoStart, EchoSentNs: int64(r.EchoSent), HeldNs: int64(r.Held),
		LayoutVersion: t.View.Layout().Version, Needed: l.needed.Load(),
	}))
}

func (t *Transport) receiveHello(l *link, payload []byte) error {
	var h wire.Hello
	if err := h.UnmarshalVT(payload); err != nil {
		return err
	}
	now := time.Now()
	l.heard.Store(new(t.awake.now()))
	if h.Needed {
		l.keep()
	}
	t.View.Heard(l.node.ID, h.LayoutVersion)
	age, echoed := t.agreement.Receive(l.node.Name, hlc.Reading{
		Start: h.Start, Sent: time.Duration(h.SentNs), Wall: time.Duration(h.WallNs), Agreed: time.Duration(h.AgreedNs),
		EchoStart: h.EchoStart, EchoSent: time.Duration(h.EchoSentNs), Held: time.Duration(h.HeldNs),
	})
	if echoed {
		l.echoed.Store(new(now.Add(-age)))
	}
	return nil
}

// Silent reports whether a node that should be sending this one heartbeats has stopped.
func (t *Transport) Silent(id cluster.NodeID) bool {
	l := t.linkTo(id)
	if l == nil {
		return false
	}
	heard := l.heard.Load()
	return heard == nil || t.awake.now()-*heard > silentAfter
}
