package trace

import (
	"math/rand/v2"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// member is one leader's part in a search, as the driver sees it. To that leader it is a step: it has a name of its own, and numbers
// its requests. So no late copy can be taken for another request.
type member struct {
	step uint64
	// req is its last request. It had heard from of the log's entries before that, and has heard so many with it.
	req         *pb.StepRequest
	from, heard int
	// reply is nil until it has answered. working says that it has begun to, and more that it may have more of any kind to tell.
	reply         *pb.StepResponse
	working, more bool
	// lacksBelow is an entry. Its node did not hold some before that, so it is sent them all.
	lacksBelow int
	// pushedAt is when req was made, and askedAt its last call. failures are the last calls in a row that found it lost.
	pushedAt, askedAt time.Time
	failures          int

	// standsIn says that it looks only for the readers of news, and early that it began before all the shares were known.
	standsIn, early bool
	// digest stands for the entries that it has heard, until it has been sent.
	digest *pb.News
	// rejoined says that it has taken another's place, and so may name what the log has, which known then has.
	rejoined bool
	known    *sought
	// attempts counts the leaders that have tried to catch up. It is zero once one has named all that follows from the entries below horizon.
	attempts, horizon int
	named             tally
	// past is nil until some leader of its group has caught up.
	past        *past
	cost, found int64
}

// past says that a group's leaders have between them named its own share, and all that follows from so many entries. named is all that they have.
type past struct {
	named tally
	heard int
	// gaps is what the first of them knew of.
	gaps uint32
}

const (
	// remindAfter is well within the time for which a request keeps a group's leader from handing it over.
	remindAfter = 1500 * time.Millisecond
	// An entry of more than smallEntry bytes goes to each node once, and not to each group. A group waits awaitEntry for it, and is then asked again.
	smallEntry, awaitEntry = 2 << 10, 400 * time.Millisecond
)

func newMember() *member { return &member{step: max(rand.Uint64(), 1)} }

func (m *member) do() pb.StepRequest_Do { return m.req.GetDo() }

// rests reports whether it has told all that follows from what it has heard.
func (m *member) rests() bool {
	return m.do() == pb.StepRequest_CLOSE || m.reply != nil && !m.more && m.digest == nil && m.do() != pb.StepRequest_OPEN
}

func (m *member) closed() bool { return m.do() == pb.StepRequest_CLOSE && m.reply != nil }

// push makes a request a member's next.
func (p *party) push(m *member, req *pb.StepRequest) {
	d, groups := p.driver, len(p.groups.IDs)
	req.Pass, req.Step, req.Turn, req.Settled, req.AtRest = d.Pass, m.step, m.req.GetTurn()+1, uint64(d.settled), d.AtRest()
	req.ReadBytes, req.MaxTainted = uint32(maxSentBytes/groups), uint32(max(p.mostMentions()/groups, 1))
	if p.flooded() {
		req.MaxTainted = 1
	} else if m.more { // a few with much to name may name more
		req.MaxTainted = uint32(max(p.mostMentions()/max(p.telling, min(groups, windowsPart)), 1))
	}
	m.req, m.reply, m.from, m.pushedAt, p.asked = req, nil, m.heard, time.Now(), p.asked+1
}

// pushRound has a member hear the next entries, if there are any.
func (p *party) pushRound(m *member) {
	req, run := &pb.StepRequest{}, p.log.run(m.heard, p.room()*mentionBytes)
	if m.heard == 0 && m.more && !m.rejoined && p.mayStandIn() && !p.flooded() { // once it has named all of its share, its next leader can stand in
		run = nil
	}
	if p.groups.Format.Has(format.HeldNews) {
		req.Allowance = p.share()
		for i, e := range run {
			if e.given == nil || m.heard+i < m.lacksBelow {
				req.News = append(req.News, e.News)
			} else if req.News = append(req.News, &pb.News{Name: e.GetName()}); !isClosed(e.given) {
				req.WaitMicros = uint32(awaitEntry.Microseconds())
			}
		}
	} else {
		told, count := make([]*pb.StepRequest, len(run)), 0
		for i, e := range run {
			told[i], count = e.GetTold(), count+e.mentions
		}
		if req = joined(told); len(run) == 1 {
			req.Tainted = told[0].GetTainted()
		} else {
			all, _ := mentionsOf(told) // the hashes are whole
			req.Tainted = all.take(count, 0, p.log.pace)
		}
	}
	req.Do = pb.StepRequest_ROUND
	p.push(m, req)
	m.heard += len(run)
}

// ask calls each group that has a request to do, and returns when next to call. Those with nothing to do
// are asked again now and then, so that they keep the search and their leaders.
func (p *party) ask(allClosed bool) (next time.Time) {
	now := time.Now()
	next = now.Add(remindAfter)
	for _, g := range p.groups.IDs {
		m := p.members[g]
		due, saved := m.askedAt.Add(remindAfter), m.closed() && hlc.Timestamp(m.reply.GetThrough()) >= p.UpTo
		switch {
		case p.calling[g] || saved || allClosed:
		case m.reply == nil || !due.After(now):
			p.call(g, m, now)
		case due.Before(next):
			next = due
		}
	}
	return next
}

func (p *party) call(g cluster.GroupID, m *member, now time.Time) {
	req := m.req
	if (m.working || m.reply != nil) && p.groups.Format.Has(format.PolledSteps) {
		req = &pb.StepRequest{Pass: req.GetPass(), Step: req.GetStep(), Turn: req.GetTurn(), AtRest: req.GetAtRest(), Poll: true}
	}
	p.calling[g], m.askedAt, p.sent = true, now, p.sent+req.SizeVT()
	p.post.send(g, req)
}
