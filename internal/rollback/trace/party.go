package trace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// party is the driver's part in a search. It adds what the groups name to a log (news.go), and each group hears that at its own pace:
// as soon as it has answered, it is asked about all that it lacks (member.go). None waits for another, so a hop of a chain takes one
// round trip to the group that it concerns. When all have come to the end with nothing to add, the taint is known, and they close.
//
// A group that has lost the search, or the child of one that was split, searches its own share and reads the log, while the others go on.
// Of the entries that its group has heard before, it is told only the mentions that had readers there.
// But on a cold node that may take longer than it takes for the next leader to change, and the log would then be long in ending. So once its
// share is known, a new leader only stands in: it hears what its group has missed, and searches its own share once the log is finished, or sooner if it has time.
//
// Invariant: no group closes unless it, and some leader of every other, has heard all of the log that bears on it, and those have between them named exactly
// the log. The result is therefore that of a search in which nothing was lost.
type party struct {
	driver *Driver
	groups Groups
	store.Range
	log     news
	members map[cluster.GroupID]*member
	// telling is about how many of those have more to name.
	telling int
	// closing says that the log is finished, and save that the groups are then to save.
	closing, save bool

	post post
	// calling has the groups whose answers are awaited. Each has one call at a time, even if its member has been replaced.
	calling map[cluster.GroupID]bool
	// nextEntry is when the log may grow, while any are.
	nextEntry time.Time
	// large has the places of the entries that were given to the nodes.
	large []int

	account
	story
}

// interruption is a call that failed. The search can go on from there.
type interruption struct{ error }

func (i interruption) Unwrap() error { return i.error }

var (
	errOtherTaint = fmt.Errorf("%w: its new leader finds other taint", ErrLost)
	errManyHops   = fmt.Errorf("%w: it has met a chain of scans, and will join them", ErrLost)
	errMistaken   = fmt.Errorf("%w: it has taken one key for another", ErrLost)
)

const (
	// The log stays within mostAhead large entries of most groups, which bounds those on their way. One with no room
	// is forgotten as it is heard, so it stays within as many entries of the slowest.
	mostAhead = 8
	// The time between entries is a part in entriesPerWork of the longest work under way, up to longestGap. After a small one, shortWork is not counted.
	entriesPerWork, longestGap, shortWork = 4, 200 * time.Millisecond, 500 * time.Millisecond
)

func (d *Driver) newParty(r store.Range, allowance int64) *party {
	few := d.FewScans
	if d.joinsFew {
		few = 0
	}
	p := &party{
		driver: d, groups: d.groups, Range: r, members: map[cluster.GroupID]*member{},
		log: news{
			room: d.Memory.SearchBytes, byGroup: map[cluster.GroupID][][]byte{}, reliedBy: map[cluster.GroupID][][]byte{},
			scans: newHearing(few), hashCut: d.cutOfHashes(),
		},
		account: account{allowance: allowance, repeats: d.least > r.After}, story: newStory(),
	}
	for _, g := range p.groups.IDs {
		p.members[g] = newMember()
		p.push(p.members[g], p.searching(false))
	}
	return p
}

func (p *party) searching(onlyReaders bool) *pb.StepRequest {
	return &pb.StepRequest{
		Do: pb.StepRequest_SEARCH, After: uint64(p.After), UpTo: uint64(p.UpTo), Allowance: p.share(),
		Join: p.groups.Format.Has(format.JoinedScans), OnlyReaders: onlyReaders,
	}
}

func (p *party) mostMentions() int { return mentionsIn(p.driver.roundBytes) }

// flooded reports whether the groups are to keep what they find for now.
func (p *party) flooded() bool { return p.log.waiting > p.mostMentions() }

// room returns how many mentions an entry may have.
func (p *party) room() int { return p.groups.roomFor(p.driver.roundBytes, p.log.hashCut) }

// run returns the groups' reports, once all have closed. After an interruption it can be called again.
// mustSave is asked once the taint is known.
func (p *party) run(ctx context.Context, mustSave func() bool) (Replies, error) {
	p.log.pace, p.post, p.calling = paceOf(ctx, p.driver.Pacer), p.driver.newPost(ctx, p.driver.Cluster), map[cluster.GroupID]bool{}
	p.log.scans.join.crew = crew{ctx, p.driver.Pacer, p.driver.Helpers}
	defer p.hangUp()
	for _, e := range p.log.entries[p.log.forgotten:] {
		p.give(e)
	}
	for {
		if err := p.plan(mustSave); err != nil {
			return nil, err
		}
		reports := p.reports()
		until := p.ask(reports != nil)
		if reports != nil && len(p.calling) == 0 {
			return reports, nil
		}
		if (p.log.waiting > 0 || p.log.scans.hasNews()) && p.nextEntry.After(time.Now()) && p.nextEntry.Before(until) {
			until = p.nextEntry
		}
		p.driver.Pacer.Pause()
		answers := p.post.receive(until)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := p.hear(answers); err != nil {
			return nil, err
		}
		p.noteProgress()
	}
}

func (p *party) hangUp() {
	for _, e := range p.log.entries[p.log.forgotten:] {
		if !isClosed(e.given) {
			e.given = nil
		}
	}
	p.driver.Pacer.Pause()
	p.post.close()
}

// give sends a large entry to the nodes, unless they have it.
func (p *party) give(e *logged) {
	if e.given == nil && e.bytes > cmp.Or(p.driver.SmallNews, smallEntry) && p.groups.Format.Has(format.HeldNews) {
		e.given, p.sent = p.post.give(e.News), p.sent+e.bytes
	}
}

// reports returns nil until every group has closed.
func (p *party) reports() Replies {
	if !p.closing {
		return nil
	}
	reports := Replies{}
	for g, m := range p.members {
		if reports[g] = m.reply; !m.closed() {
			return nil
		}
	}
	return reports
}

// plan adds to the log, and gives each member that is ready for one its next request.
func (p *party) plan(mustSave func() bool) error {
	named, atRest := p.survey()
	if standIns := p.standIns(); atRest && p.log.waiting == 0 && len(standIns) > 0 {
		p.finished(false)
		if err := p.begin(standIns, false); err != nil {
			return err
		}
		named, atRest = p.survey()
	}
	if err := p.begin(p.haveTimeForShares(), false); err != nil {
		return err
	}
	heard, lagging := len(p.log.entries), 0
	for _, m := range p.members {
		if m.reply != nil {
			m.from = m.heard
		}
		if heard = min(heard, m.from); len(p.large) >= mostAhead && m.from <= p.large[len(p.large)-mostAhead] {
			lagging++
		}
	}
	p.log.forget(heard)
	switch ahead := len(p.log.entries) - heard; {
	case atRest && p.log.waiting == 0 && (p.closing || !p.grow(true)):
		if err := p.close(named, mustSave); err != nil {
			return err
		}
	case (len(p.calling) == 0 || !p.nextEntry.After(time.Now())) && 2*lagging <= len(p.members) && (p.log.room >= 0 || ahead < mostAhead):
		p.grow(false)
	}
	if !p.closing && p.costsTooMuch() {
		return errTooDear
	} else if !p.closing && p.crawls() {
		return errManyHops
	}
	for _, g := range p.groups.IDs {
		switch m := p.members[g]; {
		case m.reply == nil || p.calling[g] || m.do() == pb.StepRequest_CLOSE:
		case m.do() == pb.StepRequest_OPEN:
			p.pushSearch(g, m)
		case m.digest != nil:
			p.push(m, &pb.StepRequest{Do: pb.StepRequest_ROUND, Allowance: p.share(), News: []*pb.News{m.digest}})
			m.digest = nil
		case m.heard < len(p.log.entries) || m.more && !p.flooded():
			p.pushRound(m)
		}
	}
	return nil
}

// grow adds an entry to the log, if there is anything to tell. Each costs every group a call and a pass over its index. So the next
// waits for about as long as this one takes to send, and longer while some group is at long work, before whose end the search cannot end.
func (p *party) grow(atRest bool) bool {
	if !p.log.grow(p.room(), atRest) {
		return false
	}
	e := p.log.entries[len(p.log.entries)-1]
	p.give(e)
	now, longest := time.Now(), time.Duration(0)
	for _, m := range p.members {
		if m.reply == nil {
			longest = max(longest, now.Sub(m.pushedAt))
		}
	}
	if e.given == nil { // it may be a hop of a chain
		longest -= shortWork
	} else {
		p.large = append(p.large, len(p.log.entries)-1)
	}
	p.nextEntry = now.Add(max(p.groups.timeToTell(e.bytes), min(longest/entriesPerWork, longestGap)))
	return true
}

// survey reports whether some leader of every group has come to the end of the log, and what those have named.
// A group's new leader so holds up no other's close, however often leaders change.
func (p *party) survey() (named tally, atRest bool) {
	atRest, p.telling = true, 0
	for _, m := range p.members {
		if m.more || m.do() == pb.StepRequest_SEARCH && m.reply == nil {
			p.telling++
		}
		switch {
		case p.isAtEnd(m):
			named.add(m.named)
		case m.past != nil && m.past.heard == len(p.log.entries):
			named.add(m.past.named)
		default:
			atRest = false
		}
	}
	return named, atRest
}

// isAtEnd reports whether a member has all of its group's taint, as far as the log goes.
func (p *party) isAtEnd(m *member) bool {
	return !m.standsIn && m.rests() && m.heard == len(p.log.entries)
}

func (p *party) standIns() (groups []cluster.GroupID) {
	for _, g := range p.groups.IDs {
		if p.members[g].standsIn {
			groups = append(groups, g)
		}
	}
	return groups
}

// close is for when the log is finished. It has each member close that has come to its end.
func (p *party) close(named tally, mustSave func() bool) error {
	var ready []*member
	behind := false
	for _, m := range p.members {
		if !p.isAtEnd(m) {
			behind = true
		} else if m.do() != pb.StepRequest_CLOSE {
			ready = append(ready, m)
		}
	}
	switch {
	case len(ready) == 0:
		return nil
	case !p.log.isSound():
		p.driver.hashCut = 0
		return errMistaken
	case named != p.log.all && behind:
		return nil // where a search was kept, the past may lack some of what a group's earlier leaders named. Its present one will tell
	case named != p.log.all:
		return errOtherTaint
	case !p.closing:
		p.closing, p.save = true, mustSave()
		p.finished(true)
	}
	for _, m := range ready {
		p.push(m, &pb.StepRequest{Do: pb.StepRequest_CLOSE, Save: p.save})
	}
	return nil
}

// hear takes the answers that have come.
func (p *party) hear(answers []answer) error {
	var lost []cluster.GroupID
	var failed []answer
	for _, a := range answers {
		delete(p.calling, a.group)
		m := p.members[a.group]
		if m == nil || m.step != a.req.GetStep() || m.req.GetTurn() != a.req.GetTurn() {
			continue
		}
		if p.answered(a, m); a.err != nil {
			failed = append(failed, a)
			continue
		}
		m.cost, m.found, m.failures = max(m.cost, a.reply.GetCost()), max(m.found, a.reply.GetFound()), 0
		switch {
		case a.reply.GetLost():
			lost = append(lost, a.group)
		case a.reply.GetTooDear():
			return errTooDear
		case m.reply != nil:
		case a.reply.GetPending():
			m.working = true
		default:
			if err := p.take(a.group, m, a.reply); err != nil {
				return err
			}
		}
	}
	p.driver.found.Store(p.found())
	if p.closing || p.log.scans.join.isDue() {
		p.log.scans.join.match(p.log.pace)
	}
	if p.log.scans.join.bytes > p.driver.Memory.SearchBytes {
		return errTooDear
	}
	if p.closing && (p.log.waiting > 0 || p.log.scans.hasNews()) {
		return errOtherTaint
	}
	if err := p.rejoin(lost); err != nil || len(failed) == 0 {
		return err
	}
	return p.recover(failed)
}

// take adds to the log what a group has just named, apart from what it has.
func (p *party) take(g cluster.GroupID, m *member, reply *pb.StepResponse) error {
	encoded := reply.GetTainted()
	named, err := tallyOf(encoded, p.log.pace)
	if err := errors.Join(err, p.log.rely(g, reply.GetRelied()), p.log.scans.hear(reply, p.log.pace)); err != nil {
		return err
	}
	m.reply = &pb.StepResponse{Checkpoint: reply.GetCheckpoint(), Through: reply.GetThrough(), Gaps: reply.GetGaps()}
	m.working, m.more = false, named.count >= int64(m.req.GetMaxTainted()) || reply.GetMore()
	if reply.GetLacks() {
		if m.heard = m.from; m.req.GetWaitMicros() == 0 {
			m.lacksBelow, p.lacked = len(p.log.entries), p.lacked+1
		}
	}
	if !m.standsIn {
		m.named.add(named)
	}
	if m.rejoined && named.count > 0 {
		if m.known == nil {
			m.known = p.log.namedBy(g)
		}
		encoded = m.known.strikeFrom(encoded, p.log.pace)
		named, _ = tallyOf(encoded, p.log.pace)
	}
	if p.log.add(g, encoded, named); m.past != nil {
		m.past.named.add(named)
	}
	if !m.rests() || m.heard < m.horizon {
		return nil
	}
	if m.past = cmp.Or(m.past, &past{named: m.named, gaps: reply.GetGaps()}); !p.closing {
		m.attempts = 0
	}
	if m.past.heard = m.heard; m.named.count > m.past.named.count {
		m.past.named = m.named
	}
	return nil
}
