package peer

import (
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

func (t *Transport) voters(layout *cluster.Layout, isHub bool) hlc.Voters {
	v := hlc.Voters{Zones: map[hlc.NodeID]string{}, Central: isHub, Trusted: t.TrustWall}
	v.Sole = !slices.ContainsFunc(layout.AllGroups(), func(g cluster.GroupID) bool {
		return !slices.Equal(layout.Established(g), []cluster.NodeID{t.Identity.Self})
	})
	if layout.IsStandby(t.Identity.Self) {
		v.Sole = len(layout.Standby()) == 1
	}
	for _, n := range layout.Living(t.Identity.Self) {
		v.Zones[hlc.NodeID(n.ID)] = n.Zone
	}
	return v
}

// tellEvery is longer than an ordinary start, so that one logs nothing.
const tellEvery = 2 * time.Second

// timeNews logs each change in what is wrong with the node's time.
type timeNews struct {
	trouble string
	told    time.Time
}

func (n *timeNews) tell(t *Transport) {
	if time.Since(n.told) < tellEvery {
		return
	}
	var trouble string
	if err := t.Clock.Ready(); err != nil {
		trouble = err.Error()
	} else if t.Clock.Doubt() > hlc.MaxDoubt {
		trouble = "this node's time is in doubt by over " + hlc.MaxDoubt.String() + ", so replies wait to keep changes in order"
	}
	switch trouble {
	case n.trouble:
	case "":
		t.Log.Info("this node has the agreed time")
	default:
		t.Log.Warn(trouble)
	}
	n.trouble, n.told = trouble, time.Now()
}

func encodeReading(r hlc.Reading) *wire.ClockReading {
	m := &wire.ClockReading{
		Start: r.Start, SentNs: int64(r.Sent), EchoStart: r.EchoStart, EchoSentNs: int64(r.EchoSent), HeldNs: int64(r.Held),
		Keeper: r.News.Keeper, Term: r.News.Term, Known: r.News.Known, Followed: r.News.Followed, Heard: r.News.Heard, ApartNs: int64(r.News.Apart),
		AgeNs: int64(r.Age), Hops: r.Hops, EarliestNs: int64(r.Agreed.Earliest), LatestNs: int64(r.Agreed.Latest),
	}
	for _, v := range r.Votes {
		m.Votes = append(m.Votes, &wire.ClockVote{Node: uint32(v.Node), EarliestNs: int64(v.Wall.Earliest), LatestNs: int64(v.Wall.Latest)})
	}
	return m
}

func decodeReading(m *wire.ClockReading) hlc.Reading {
	if m == nil {
		return hlc.Reading{}
	}
	r := hlc.Reading{
		Start: m.Start, Sent: time.Duration(m.SentNs), EchoStart: m.EchoStart, EchoSent: time.Duration(m.EchoSentNs), Held: time.Duration(m.HeldNs),
		News: hlc.News{Keeper: m.Keeper, Term: m.Term, Known: m.Known, Followed: m.Followed, Heard: m.Heard, Apart: time.Duration(m.ApartNs)},
		Age:  time.Duration(m.AgeNs), Hops: m.Hops, Agreed: spanOf(m.EarliestNs, m.LatestNs),
	}
	for _, v := range m.Votes {
		r.Votes = append(r.Votes, hlc.Vote{Node: hlc.NodeID(v.Node), Wall: spanOf(v.EarliestNs, v.LatestNs)})
	}
	return r
}

func spanOf(earliestNs, latestNs int64) hlc.Span {
	return hlc.Span{Earliest: time.Duration(earliestNs), Latest: time.Duration(latestNs)}
}
