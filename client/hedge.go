package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A leader that stands still, or is slower than the rest, would hold up every reader of its keys. So a person's read that is late
// is sent to a follower too, and the first answer counts. The follower makes sure of its own answer with a majority.
//
// A leader that has meanwhile answered other calls gets twice as long. Near the peak a tenth of the reads would otherwise be hedged.

// hedges reports whether reads for a purpose may be.
func (c *Client) hedges(which lane, why purpose) bool {
	return which == interactive && why == purpose{together: why.together, only: why.only} && c.routes.Load().takesHedges
}

// hedging is one attempt's hedges. The zero value makes none.
type hedging struct {
	client *Client
	began  time.Time
	timer  *time.Timer
	due    <-chan time.Time
	spares []*part
	// looks counts the times that the timer was due.
	looks int
}

// maxHedges of a part are made, one after another, each to another follower.
const maxHedges = 2

func (c *Client) startHedging() hedging {
	timer := time.NewTimer(c.hedgePolicy.After())
	return hedging{client: c, began: time.Now(), timer: timer, due: timer.C}
}

// nextAnswer returns one for a part that has none yet, and hedges those that are late. done needs room for maxHedges
// more answers for each. It reports false once ctx has ended and no answer is waiting.
func (h *hedging) nextAnswer(ctx context.Context, done <-chan answer, parts ...*part) (answer, bool) {
	for {
		var a answer
		select {
		case a = <-done:
		case <-h.due:
			if len(done) == 0 {
				h.hedge(parts...)
				continue
			}
			h.timer.Reset(0)
			a = <-done
		case <-ctx.Done():
			if len(done) == 0 {
				return answer{}, false
			}
			a = <-done
		}
		if h.settles(&a) {
			return a, true
		}
	}
}

func (h *hedging) hedge(parts ...*part) {
	c, again := h.client, false
	h.looks++
	for _, p := range parts {
		if p.answered || p.channel == nil {
			continue
		}
		if h.looks == 1 && p.channel.replies.Load() != p.repliesBefore { // it is only busy, so far
			again = true
			continue
		}
		follower := h.followerFor(p)
		if follower == nil || !c.hedgePolicy.Allow() {
			continue
		}
		l, err := follower.channel(interactive)
		if err != nil {
			continue
		}
		spare := &part{destination: destination{node: follower}, purpose: p.purpose, keys: p.keys, index: p.index, done: p.done, spareFor: p}
		spare.confirmation = recantpb.Confirmation_CONFIRMATION_BY_MAJORITY
		h.spares, p.hedges = append(h.spares, spare), p.hedges+1
		again = again || p.hedges < maxHedges
		l.submit(spare)
	}
	if again {
		h.timer.Reset(c.hedgePolicy.After())
	}
}

// followerFor returns the quickest of a part's first key's replicas that has not been asked, or nil. It passes on any key that it lacks.
func (h *hedging) followerFor(p *part) *node {
	others := slices.DeleteFunc(slices.Clone(h.client.routes.Load().groupOf(p.keys[0]).nodes), func(n *node) bool {
		return n == p.node || n.down.Load() || slices.ContainsFunc(h.spares, func(s *part) bool { return s.spareFor == p && s.node == n })
	})
	if len(others) == 0 || p.hedges == maxHedges {
		return nil
	}
	return slices.MinFunc(others, func(a, b *node) int { return cmp.Compare(a.reading.Load(), b.reading.Load()) })
}

// settles reports whether an answer is the one that its part has been waiting for. A hedge's is if it comes first
// and lacks nothing, and is then made to stand for the leader's.
func (h *hedging) settles(a *answer) bool {
	p := a.part.spareFor
	if p == nil {
		return !a.part.answered
	}
	if p.answered || a.err != nil || slices.ContainsFunc(a.records, func(r *recantpb.Record) bool { return r.Error != nil }) {
		return false
	}
	p.channel.stream.withdraw(p)
	a.part = p
	return true
}

// end takes back the hedges that have yet to be sent.
func (h *hedging) end() {
	if h.timer == nil {
		return
	}
	h.timer.Stop()
	h.client.hedgePolicy.Note(time.Since(h.began))
	for _, spare := range h.spares {
		spare.channel.stream.withdraw(spare)
	}
}
