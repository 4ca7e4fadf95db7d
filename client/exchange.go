package client

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// maxInteractiveItems is the largest call that still counts as one person's read or save.
const maxInteractiveItems = 8

// maxStalled calls of each lane may wait at a node for groups with no leader, and the rest back off. A stream takes 1,024
// requests at a time, and they would leave no room for the node's other groups.
const maxStalled = 512

func laneFor(items int) lane {
	if items <= maxInteractiveItems {
		return interactive
	}
	return bulk
}

// splitter sorts one attempt's items into parts by destination. It looks up each group once.
type splitter struct {
	client *Client
	routes *routes
	items  int
	parts  []*part
	groups map[*ring]*part
}

func (c *Client) newSplitter(items int) splitter {
	s := splitter{client: c, routes: c.routes.Load(), items: items}
	if items > 1 {
		s.groups = map[*ring]*part{}
	}
	return s
}

// add returns the part for key, with the item's index noted in it.
func (s *splitter) add(index int, key string) *part {
	group := s.routes.groupOf(key)
	p := s.groups[group]
	if p == nil {
		p = s.partFor(s.client.destinationOf(group))
		if s.groups != nil {
			s.groups[group] = p
		}
	}
	p.index = append(p.index, index)
	return p
}

// addItem is add for a write or a transaction.
func (s *splitter) addItem(index int, it *item) *part {
	if it.transaction != nil {
		if lost := s.routes.otherGroupOf(it.transaction, func(group *ring) bool { return group.leaderless }); lost != nil {
			to := s.client.destinationOf(s.routes.groupOf(it.message.Key))
			to.awaited = lost
			p := s.partFor(to)
			p.index = append(p.index, index)
			return p
		}
	}
	return s.add(index, it.message.Key)
}

func (s *splitter) partFor(to destination) *part {
	for _, p := range s.parts {
		if p.destination == to {
			return p
		}
	}
	p := &part{destination: to, bulk: s.items > recantpb.MaxForegroundItems, index: make([]int, 0, 2*s.items/len(s.routes.all.nodes))}
	s.parts = append(s.parts, p)
	return p
}

// exchange sends the parts and hands each one's answer to handle. Once it returns, nothing reads
// the caller's buffers.
func exchange(ctx context.Context, which lane, finalFrom time.Time, parts []*part, handle func(answer)) {
	var hedging hedging
	room := len(parts)
	if room > 0 && parts[0].keys != nil && parts[0].node.client.hedges(which, parts[0].purpose) {
		hedging, room = parts[0].node.client.startHedging(), room*(1+maxHedges)
		defer hedging.end()
	}
	done := make(chan answer, room)
	for _, p := range parts {
		p.done, p.finalFrom = done, finalFrom
		var stalled int32
		if p.awaited != nil || p.detour != nil && p.detour.leaderless {
			stalled = p.node.stalled[which].Add(1)
			defer p.node.stalled[which].Add(-1)
		}
		if ctx.Err() != nil {
			done <- answer{part: p, err: recantpb.Errorf(CodeUnavailable, "the call ended before it was sent")}
		} else if stalled > maxStalled {
			done <- answer{part: p, err: recantpb.Errorf(CodeOverloaded, "too many calls wait at %s for shards that have no leader", p.node.addr)}
		} else if l, err := p.node.channel(which); err != nil {
			done <- answer{part: p, err: err}
		} else {
			l.submit(p)
		}
	}
	for range parts {
		a, ok := hedging.nextAnswer(ctx, done, parts...)
		if !ok {
			break
		}
		a.part.answered = true
		handle(a)
	}
	for _, p := range parts {
		if !p.answered {
			code := lostCode(p.channel.stream.withdraw(p))
			handle(answer{part: p, err: recantpb.Errorf(code, "%s has not answered", p.node.addr)})
		}
	}
}

// blame steers key's next attempt away from the node that could not serve it.
func (c *Client) blame(ctx context.Context, key string, n *node, e *Error) {
	if unanswered(e) && ctx.Err() == nil && !n.down.Load() {
		c.avoid(c.routes.Load().groupOf(key), n)
	}
}
