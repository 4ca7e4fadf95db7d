package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// party is the driver's part in a search. It adds what the groups name to a log (news.go), and each call takes to every group
// that is free the next piece that it lacks. When all have come to the end with nothing to add, the taint is known, and they close.
//
// A group that has lost the search, or the child of one that was split, searches its own share and reads the log, while the others go on.
// But on a cold node that may take longer than it takes for the next leader to change, and the log would then be long in ending. So after the
// first loss, a new leader only stands in: it hears what its group has missed, and searches its own share once the log is finished.
//
// Invariant: no group closes unless it, and some leader of every other, has heard all the log, and those have between them named exactly
// the log. The result is therefore that of a search in which nothing was lost.
type party struct {
	driver *Driver
	groups Groups
	store.Range
	log     news
	members map[cluster.GroupID]*member
	// lanes has the newest last.
	lanes []*lane
	// closing says that the log is finished, and save that the groups are then to save.
	closing, save bool

	allowance int64
	// wasted is the work of members that are gone. turns counts the calls that had a new request, and asked those requests.
	wasted, turns, asked int64
	// calls counts from the last interruption, and failures are the last calls in a row that lost some group.
	calls, failures int
	remindedAt      time.Time
	rejoined        int
	traffic
}

type member struct {
	lane *lane
	at   *stage
	// reply is nil until it has answered at's request. working says that it has begun to.
	reply   *pb.StepResponse
	working bool
	// full says that it last named as many as it might, and more that it may have more of any kind to tell.
	full, more bool
	// rejoined says that it has taken another's place, and so may name what the log has. attempts counts the
	// leaders that have tried to catch up. It is zero once one has named all that follows from the entries below horizon.
	rejoined          bool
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
}

// rests reports whether it has told all that follows from what it has heard.
func (m *member) rests() bool {
	return m.do() == pb.StepRequest_CLOSE || m.reply != nil && !m.more && m.do() != pb.StepRequest_OPEN
}

// A group that has had maxAttempts without catching up has leaders that do not last for its share.
const maxAttempts = 6

// remindAfter is well within the time for which a request keeps a group's leader from handing it over.
const remindAfter = 1500 * time.Millisecond

// interruption is a call that failed. The search can go on from there.
type interruption struct{ error }

func (i interruption) Unwrap() error { return i.error }

var (
	errOtherTaint = fmt.Errorf("%w: its new leader finds other taint", ErrLost)
	errMistaken   = fmt.Errorf("%w: it has taken one key for another", ErrLost)
)

func (d *Driver) newParty(r store.Range, allowance int64) *party {
	p := &party{
		driver: d, groups: d.groups, Range: r, allowance: allowance, members: map[cluster.GroupID]*member{},
		log: news{room: d.Memory.SearchBytes, scans: newHearing(d.FewScans), hashCut: d.cutOfHashes()}, traffic: newTraffic(),
	}
	l := &lane{id: max(rand.Uint64(), 1)}
	p.lanes = append(p.lanes, l)
	p.push(l, p.searching(), 0)
	for _, g := range p.groups.IDs {
		p.members[g] = &member{lane: l, at: l.head}
	}
	return p
}

func (p *party) searching() *pb.StepRequest {
	// Damage is seldom even, so a group may have twice its share.
	work := p.allowance * p.groups.sharing()
	return &pb.StepRequest{
		Do: pb.StepRequest_SEARCH, After: uint64(p.After), UpTo: uint64(p.UpTo), Allowance: min(2*work/int64(len(p.groups.IDs)), work),
		Join: p.groups.Format.Has(format.JoinedScans),
	}
}

func (p *party) mostMentions() int { return mentionsIn(p.driver.roundBytes) }

func (p *party) roomFor(groups int) int {
	return p.groups.roomFor(p.driver.roundBytes, groups, p.log.hashCut)
}

// fewApart is how many groups may need a copy of their own, beside those that the driver sends anyway.
func (p *party) fewApart() int { return max(p.groups.sends()/2, 1) }

// spent returns what the search has cost so far.
func (p *party) spent() int64 {
	work := p.wasted + p.asked*costOfCall
	for _, m := range p.members {
		work += m.cost
	}
	return p.groups.costOfSearch(work, p.log.all.count, p.log.all.count*int64(mentionBytes-p.log.hashCut)+p.log.hits, p.turns) + p.log.scans.join.cost
}

func (p *party) named() (all tally) {
	for _, m := range p.members {
		all.add(m.named)
	}
	return all
}

// run returns the groups' reports, once all have closed. After an interruption it can be called again.
// mustSave is asked once the taint is known.
func (p *party) run(ctx context.Context, mustSave func() bool) (Replies, error) {
	p.log.pace = paceOf(ctx, p.driver.Pacer)
	for p.calls = 0; ; p.calls++ {
		if err := p.plan(mustSave); err != nil {
			return nil, err
		}
		reqs, busy := p.requests()
		if !busy {
			reports := Replies{}
			for g, m := range p.members {
				reports[g] = m.reply
			}
			return reports, nil
		}
		p.driver.Pacer.Pause()
		replies, err := p.driver.Cluster.Call(ctx, reqs)
		switch p.count(p.groups, reqs, replies); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil:
			err = p.recover(err)
		default:
			p.failures, err = 0, p.hear(replies)
		}
		if err != nil {
			return nil, err
		}
	}
}

// plan gives each lane that is ready for one its next request.
func (p *party) plan(mustSave func() bool) error {
	named, atRest := p.survey()
	if standIns := p.standIns(); atRest && p.log.waiting() == 0 && len(standIns) > 0 {
		if err := p.begin(standIns, false); err != nil {
			return err
		}
		named, atRest = p.survey()
	}
	if atRest && p.log.waiting() == 0 && (p.closing || !p.log.grow(p.roomFor(len(p.members)), true)) {
		if err := p.close(named, mustSave); err != nil {
			return err
		}
	}
	sent := len(p.log.entries)
	for _, l := range p.lanes {
		// Each that is left behind will need its own copy of every request, so a lane waits for all but a few.
		ready := l.behind <= min(p.fewApart(), l.size/2) && l.head.req.GetDo() != pb.StepRequest_CLOSE
		if ready && (l.head.heard < len(p.log.entries) || p.log.grow(p.roomFor(len(p.members)), false) || l.more > 0) {
			if over := p.spent() > p.allowance; over && p.closing {
				return ErrLost
			} else if over {
				return errTooDear
			}
			req, heard := p.log.round(l.head.heard, p.roomFor(l.size))
			p.push(l, req, heard)
		}
		sent = min(sent, l.head.heard)
	}
	p.log.forget(sent)
	return nil
}

// survey counts each lane's members. It reports whether some leader of every group has come to the end of the log, and what those have named.
// A group's new leader so holds up no other's close, however often leaders change.
func (p *party) survey() (named tally, atRest bool) {
	for _, l := range p.lanes {
		l.size, l.behind, l.more, l.resting = 0, 0, 0, 0
	}
	atRest = true
	for _, m := range p.members {
		l := m.lane
		if l.size++; m.reply == nil || m.at != l.head {
			l.behind++
		} else if m.more {
			l.more++
		}
		switch end := len(p.log.entries); {
		case !l.standsIn && m.rests() && m.at.heard == end && (m.at == l.head || p.closing):
			l.resting++
			named.add(m.named)
		case m.past != nil && m.past.heard == end:
			named.add(m.past.named)
		default:
			atRest = false
		}
	}
	p.lanes = slices.DeleteFunc(p.lanes, func(l *lane) bool { return l.size == 0 })
	return named, atRest
}

func (p *party) standIns() (groups []cluster.GroupID) {
	for _, g := range p.groups.IDs {
		if p.members[g].lane.standsIn {
			groups = append(groups, g)
		}
	}
	return groups
}

// close is for when the log is finished. It has each lane close that has come to its end.
func (p *party) close(named tally, mustSave func() bool) error {
	for _, l := range p.lanes {
		if l.resting < l.size || l.head.req.GetDo() == pb.StepRequest_CLOSE {
			continue
		}
		if !p.log.isSound() {
			p.driver.hashCut = 0
			return errMistaken
		}
		if named != p.log.all {
			// Where a search was kept, the past may lack some of what a group's earlier leaders named. Its present one will tell.
			if slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.resting < l.size }) {
				return nil
			}
			return errOtherTaint
		}
		if !p.closing {
			p.closing, p.save = true, mustSave()
		}
		p.push(l, &pb.StepRequest{Do: pb.StepRequest_CLOSE, Save: p.save}, l.head.heard)
	}
	return nil
}

// hear takes one call's replies.
func (p *party) hear(replies Replies) error {
	var lost []cluster.GroupID
	told := map[*member]*mentions{}
	var found int64
	for _, g := range p.groups.IDs {
		m, reply := p.members[g], replies[g]
		m.cost, m.found = max(m.cost, reply.GetCost()), max(m.found, reply.GetFound())
		switch found += m.found; {
		case reply.GetLost():
			lost = append(lost, g)
		case reply.GetTooDear():
			return errTooDear
		case reply == nil || m.reply != nil:
		case reply.GetPending():
			m.working = true
		default:
			var named mentions
			if err := errors.Join(named.addEncoded(reply.GetTainted(), p.log.pace), p.log.relied.addEncoded(reply.GetRelied(), p.log.pace),
				p.log.scans.hear(reply, p.log.pace)); err != nil {
				return err
			}
			m.reply = &pb.StepResponse{Checkpoint: reply.GetCheckpoint(), Through: reply.GetThrough()}
			m.working, m.full = false, named.len() >= int(m.at.req.GetMaxTainted())
			m.more = m.full || reply.GetMore()
			told[m] = &named
		}
	}
	p.driver.found.Store(found)
	p.enter(told)
	if p.log.scans.join.match(p.log.pace); p.log.scans.join.bytes > p.driver.Memory.SearchBytes {
		return errTooDear
	}
	if p.closing && (p.log.waiting() > 0 || p.log.scans.hasNews()) {
		return errOtherTaint
	}
	return p.rejoin(lost)
}

// enter adds to the log what some groups have just named, apart from what it has.
func (p *party) enter(told map[*member]*mentions) {
	orphans := p.named() != p.log.all // some mentions were named only by members that are gone
	var perhapsKnown mentions
	for m, named := range told {
		if m.rejoined && orphans {
			perhapsKnown.addAll(named)
		}
	}
	fresh := soughtOf(*p.log.without(&perhapsKnown), 0, p.log.pace)
	for m, named := range told {
		if !m.lane.standsIn {
			m.named.add(named.tally())
		}
		if m.rejoined && orphans {
			named = named.among(fresh)
		}
		if p.log.add(named); m.past != nil {
			m.past.named.add(named.tally())
		}
		if !m.rests() || m.at.heard < m.horizon {
			continue
		}
		if m.past = cmp.Or(m.past, &past{named: m.named}); !p.closing {
			m.attempts = 0
		}
		if m.past.heard = m.at.heard; m.named.count > m.past.named.count {
			m.past.named = m.named
		}
	}
}
