package trace

// account is what a search has cost, in the unit of price.go, and says when to give it up for windows.
type account struct {
	allowance int64
	// wasted is the work of members that are gone, and asked counts the requests.
	wasted, asked int64
	// repeats says that the trace has been through some of the range. Windows would not follow the chains in that again.
	repeats bool
	// foundWhenDue is zero until the allowance has been spent.
	foundWhenDue int64
}

// What has been spent cannot be saved. So a search goes on past its allowance while its news is dying down: until it has found a part in
// lastGrowth more, and if it repeats, for no more than mostOverdue times as long.
const lastGrowth, mostOverdue = 4, 4

// share is what a group may spend on a request. Damage is seldom even, so that is twice its part.
func (p *party) share() int64 {
	work := p.allowance * p.groups.sharing()
	return min(2*work/int64(len(p.groups.IDs)), work)
}

// turns returns how many requests the mean group has had.
func (p *party) turns() int64 { return p.asked / int64(len(p.groups.IDs)) }

func (p *party) spent() int64 {
	work := p.wasted + p.asked*costOfCall
	for _, m := range p.members {
		work += m.cost
	}
	return p.groups.costOfSearch(work, p.log.all.count, p.log.all.count*int64(mentionBytes-p.log.hashCut)+p.log.hits, p.turns()) + p.log.scans.join.cost
}

// found returns about how many events the groups have found.
func (p *party) found() (events int64) {
	for _, m := range p.members {
		events += m.found
	}
	return events
}

func (p *party) costsTooMuch() bool {
	spent := p.spent()
	if spent <= p.allowance {
		return false
	}
	found := p.found() + 1
	if p.foundWhenDue == 0 {
		p.foundWhenDue = found
	}
	return found > p.foundWhenDue+p.foundWhenDue/lastGrowth || p.repeats && spent/mostOverdue > p.allowance
}

// A judging takes a group through all its events, at costOfShowing each. A few are usual, and a chain of scans needs one for each hop.
const usualJudgings, costOfShowing = 16, 3

// crawls reports whether the judgings have cost more than it would to search again, hop by hop, and to join the scans that were too few for that.
func (p *party) crawls() bool {
	h := p.log.scans
	return h.judgings > usualJudgings && len(h.join.known) > 0 && len(h.join.known) <= h.few &&
		int64(h.judgings)*p.found()*costOfShowing/p.groups.sharing() > p.spent()+p.groups.costOfTurns(p.turns())
}
