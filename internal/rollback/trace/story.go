package trace

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// story is where a search's time has gone, for the log. Its moments are since the search began.
type story struct {
	traffic
	rejoined, lacked int
	// shares has when each group had first searched its own, in order.
	shares   []time.Duration
	searched map[cluster.GroupID]bool
	// bulk is when a group last heard a large entry, chains when the log was first at rest, and known when the groups began to close.
	bulk, chains, known time.Duration
	// busy is how long each group's calls have taken.
	busy    map[cluster.GroupID]time.Duration
	notedAt time.Time
}

func newStory() story {
	return story{traffic: newTraffic(), searched: map[cluster.GroupID]bool{}, busy: map[cluster.GroupID]time.Duration{}, notedAt: time.Now()}
}

func (s *story) age() time.Duration { return time.Since(s.began).Round(time.Millisecond) }

func (s *story) answered(a answer, m *member) {
	s.received, s.busy[a.group] = s.received+a.reply.SizeVT(), s.busy[a.group]+time.Since(m.askedAt)
	switch {
	case a.err != nil || m.reply != nil || a.reply.GetPending() || a.reply.GetLost() || s.chains > 0:
	case m.do() == pb.StepRequest_SEARCH && !s.searched[a.group]:
		s.searched[a.group], s.shares = true, append(s.shares, s.age())
	case slices.ContainsFunc(m.req.GetNews(), func(e *pb.News) bool { return e.GetTold() == nil }):
		s.bulk = s.age()
	}
}

// finished is told when the log has come to rest, and whether the groups then close.
func (s *story) finished(closes bool) {
	if s.chains = cmp.Or(s.chains, s.age()); closes {
		s.known = s.age()
	}
}

// summary returns the attributes of the search's line in the log.
func (p *party) summary() []any {
	all := []any{
		"turns", p.turns(), "entries", len(p.log.entries), "named", p.log.all.count, "rejoined", p.rejoined, "lacked", p.lacked,
		"priced", timeOf(p.spent()), "allowed", timeOf(p.allowance),
	}
	if n := len(p.shares); n > 0 {
		groups := slices.SortedFunc(maps.Keys(p.busy), func(a, b cluster.GroupID) int { return cmp.Compare(p.busy[a], p.busy[b]) })
		busiest := groups[len(groups)-1]
		all = append(all, "half_of_shares_by", p.shares[n/2], "shares_by", p.shares[n-1], "bulk_by", p.bulk, "chains_by", p.chains, "closing_from", p.known,
			"median_busy", p.busy[groups[len(groups)/2]].Round(time.Millisecond), "most_busy", p.busy[busiest].Round(time.Millisecond), "busiest_group", busiest)
	}
	return all
}

// noteProgress says now and then which groups a long search is waiting for: those that have heard least.
func (p *party) noteProgress() {
	const mostShown = 6
	if time.Since(p.notedAt) < slowStep {
		return
	}
	p.notedAt = time.Now()
	behind := slices.DeleteFunc(slices.Clone(p.groups.IDs), func(g cluster.GroupID) bool { return p.members[g].reply != nil })
	slices.SortStableFunc(behind, func(a, b cluster.GroupID) int { return p.members[a].from - p.members[b].from })
	var last []string
	for _, g := range behind[:min(len(behind), mostShown)] {
		last = append(last, fmt.Sprintf("%d:%v@%d", g, p.members[g].do(), p.members[g].from))
	}
	p.driver.note(p.age(), "a search goes on", "took", p.age(), "entries", len(p.log.entries), "named", p.log.all.count, "unsent", p.log.waiting,
		"rejoined", p.rejoined, "at_work", len(behind), "last", last)
}
