package budget

import (
	"maps"
	"strings"
	"time"
)

const (
	// queryCost is the CPU time on one node after which a listing is costly, and no longer a Query. A first page stays
	// one for firstPageCost, which is enough for the most rows that it can have.
	queryCost, firstPageCost = 20 * time.Millisecond, 100 * time.Millisecond
	// accountLife is how long past use is remembered once it has stopped. So a person who reads each
	// page before asking for the next starts afresh.
	accountLife = time.Second
)

// personMark parts a delegate's name from a person's. No name may contain it.
const personMark = "\x00"

// CallerFor returns the caller for the work of a token's holder, who may act for a person. The people
// behind one delegate divide its share evenly, and naming more of them does not enlarge it.
func CallerFor(holder, person string) string {
	if person == "" {
		return holder
	}
	return holder + personMark + person
}

// HolderOf returns the token's holder in a caller.
func HolderOf(caller string) string {
	holder, _, _ := strings.Cut(caller, personMark)
	return holder
}

// ledger is the CPU time that callers, people and listings have had lately. It is under the budget's lock.
type ledger struct {
	callers, people map[accountKey]*account
	listings        map[listingKey]*listing
	// atWork counts each caller's cheap listings that have a job that waits or runs, and its costly ones.
	atWork map[lineKey]int
	swept  time.Time
}

// listing is what a question has had.
type listing struct {
	account
	// costly is what it is counted as. heavy says that it will be, as a large page of it has begun.
	costly, heavy bool
}

type accountKey struct {
	class Class
	lane  Lane
	// A person's costly listings have an account of their own, so that cheap ones take turns with all of them together.
	costly bool
}

func callerKey(class Class, lane Lane) accountKey {
	return accountKey{class: class, lane: Lane{HolderOf(lane.Caller), lane.Reads}}
}

type listingKey struct {
	caller string
	id     Listing
}

func newLedger() ledger {
	return ledger{
		callers: map[accountKey]*account{}, people: map[accountKey]*account{}, listings: map[listingKey]*listing{}, atWork: map[lineKey]int{},
	}
}

// open settles the class and the accounts of a job's next turn.
func (l *ledger) open(j *Job, classes *[classCount]class, now time.Time) {
	if now.Sub(l.swept) > accountLife/4 {
		l.swept = now
		sweep(l.callers, now)
		sweep(l.people, now)
		maps.DeleteFunc(l.listings, func(_ listingKey, q *listing) bool { return q.stale(now) })
	}
	if j.listingID != 0 {
		q := l.listing(j.lane.Caller, j.listingID, now)
		l.count(j.lane.Caller, q, 1)
		if j.listing, j.class = q, Query; q.used >= j.listingID.queryCost() {
			j.class = j.costlyClass
		}
	}
	j.caller = join(l.callers, callerKey(j.class, j.lane), classes[j.class].level)
	j.person = join(l.people, accountKey{j.class, j.lane, j.listing != nil && j.listing.costly}, j.caller.level)
}

func (l *ledger) listing(caller string, id Listing, now time.Time) *listing {
	q := l.listings[listingKey{caller, id}]
	if q == nil {
		q = new(listing)
		l.listings[listingKey{caller, id}] = q
	}
	q.lastUsed = now
	return q
}

// count adds to a listing's jobs, and keeps atWork true.
func (l *ledger) count(caller string, q *listing, jobs int) {
	note := func(more int) {
		if key := (lineKey{caller, q.costly}); q.jobs > 0 {
			if l.atWork[key] += more; l.atWork[key] == 0 {
				delete(l.atWork, key)
			}
		}
	}
	note(-1)
	q.jobs, q.costly = q.jobs+jobs, q.heavy || q.used >= queryCost
	note(1)
}

// close ends what open began.
func (l *ledger) close(j *Job, used time.Duration, now time.Time) {
	for _, a := range [...]*account{j.caller, j.person} {
		a.used, a.jobs, a.lastUsed = a.used+used, a.jobs-1, now
	}
	if q := j.listing; q != nil {
		q.used, q.lastUsed = q.used+used, now
		l.count(j.lane.Caller, q, -1)
	}
}

func join(accounts map[accountKey]*account, key accountKey, level time.Duration) *account {
	a := accounts[key]
	if a == nil {
		a = &account{}
		accounts[key] = a
	}
	a.used = max(a.used, level-longestTurn)
	a.jobs++
	return a
}

func sweep(accounts map[accountKey]*account, now time.Time) {
	maps.DeleteFunc(accounts, func(_ accountKey, a *account) bool { return a.stale(now) })
}

func (a *account) stale(now time.Time) bool { return a.jobs == 0 && now.Sub(a.lastUsed) > accountLife }
