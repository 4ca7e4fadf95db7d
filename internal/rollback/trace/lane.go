package trace

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// lane is some groups that began together. They get the same requests, so that a node or a relay is sent each only once.
// To them it is a step: it has a name of its own, and numbers its requests. So no late copy can be taken for another request.
type lane struct {
	id   uint64
	head *stage
	// standsIn says that its groups look only for the readers of news.
	standsIn bool
	// These are counted for each call. behind have yet to answer head, more may have more to tell, and resting have come to the end.
	size, behind, more, resting int
}

// stage is one of a lane's requests. heard is how many of the log's entries it and those before it have.
type stage struct {
	req   *pb.StepRequest
	heard int
	next  *stage
}

// push makes a request a lane's next.
func (p *party) push(l *lane, req *pb.StepRequest, heard int) {
	s, turn := &stage{req: req, heard: heard}, uint32(1)
	if l.head != nil {
		l.head.next, turn = s, l.head.req.GetTurn()+1
	}
	d := p.driver
	l.head, req.Pass, req.Step, req.Turn, req.Settled, req.AtRest = s, d.Pass, l.id, turn, uint64(d.settled), d.AtRest()
	req.ReadBytes, req.MaxTainted = uint32(maxSentBytes/len(p.groups.IDs)), uint32(max(p.mostMentions()/len(p.groups.IDs), 1))
	if p.log.waiting() > p.mostMentions() {
		req.MaxTainted = 1
	}
}

// requests moves on each group that has answered. Those with nothing to do are asked again now and then, so that they keep the search and their leaders.
func (p *party) requests() (reqs Requests, busy bool) {
	full, leading, asked := 0, 0, p.asked
	for _, m := range p.members {
		if m.reply != nil && m.at.next != nil {
			m.at, m.reply, p.asked = m.at.next, nil, p.asked+1
		}
		if m.full {
			full++
		}
		if m.reply == nil && !m.lags() {
			leading++
		}
	}
	if p.asked > asked || p.turns == 0 {
		p.turns++
	}
	remind := p.calls%remindEvery == 0 || time.Since(p.remindedAt) > remindAfter
	polls, made := p.groups.Format.Has(format.PolledSteps), map[variant]*pb.StepRequest{}
	reqs = make(Requests, len(p.members))
	for g, m := range p.members {
		saved := m.do() == pb.StepRequest_CLOSE && hlc.Timestamp(m.reply.GetThrough()) >= p.UpTo
		if busy = busy || m.reply == nil; m.reply != nil && (!remind || saved) {
			continue
		}
		v := variant{of: m.at.req, poll: polls && (m.working || m.reply != nil)}
		if most := v.of.GetMaxTainted(); !v.poll && m.full && full <= p.fewApart() && most > 1 { // a few with much to name may name more
			v.most = max(most, uint32(p.groups.roomFor(p.driver.roundBytes, len(p.members), 0)))
		}
		if polls && m.lags() && 2*leading > len(p.members) { // the call is not to wait for it
			v.wait = max(p.groups.Turn/2, time.Millisecond)
		}
		if made[v] == nil {
			made[v] = v.request()
		}
		reqs[g] = made[v]
	}
	if remind || len(reqs) == len(p.members) {
		p.remindedAt = time.Now()
	}
	return reqs, busy
}

func (m *member) do() pb.StepRequest_Do { return m.at.req.GetDo() }

// lags reports whether it is out of step with most groups.
func (m *member) lags() bool { return m.working || m.attempts > 0 || m.at != m.lane.head }

// variant is a lane's request as some of its groups get it. Apart from of, its zero fields change nothing.
type variant struct {
	of   *pb.StepRequest
	poll bool
	most uint32
	wait time.Duration
}

func (v variant) request() *pb.StepRequest {
	of := v.of
	if v == (variant{of: of}) {
		return of
	}
	req := &pb.StepRequest{Pass: of.GetPass(), Step: of.GetStep(), Turn: of.GetTurn(), AtRest: of.GetAtRest(), Poll: true}
	if !v.poll {
		req = proto.CloneOf(of)
		req.MaxTainted = cmp.Or(v.most, of.GetMaxTainted())
	}
	req.WaitMicros = uint32(v.wait.Microseconds())
	return req
}
