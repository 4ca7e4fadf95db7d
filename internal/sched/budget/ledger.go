package budget

import (
	"maps"
	"strings"
	"time"
)

const (
	// queryCost is the CPU time on one node after which a listing is no longer a Query. It is about
	// two pages of a thousand rows.
	queryCost = 20 * time.Millisecond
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
	listings        map[listingKey]*account
	// listingsAtWork counts each caller's listings that have a job that waits or runs.
	listingsAtWork map[string]int
	swept          time.Time
}

type accountKey struct {
	class Class
	lane  Lane
}

func callerKey(class Class, lane Lane) accountKey {
	return accountKey{class, Lane{HolderOf(lane.Caller), lane.Reads}}
}

type listingKey struct {
	caller string
	id     Listing
}

func newLedger() ledger {
	return ledger{
		callers: map[accountKey]*account{}, people: map[accountKey]*account{}, listings: map[listingKey]*account{}, listingsAtWork: map[string]int{},
	}
}

// open settles the class and the accounts of a job's next turn.
func (l *ledger) open(j *Job, classes *[classCount]class, now time.Time) {
	if now.Sub(l.swept) > accountLife/4 {
		l.swept = now
		sweep(l.callers, now)
		sweep(l.people, now)
		sweep(l.listings, now)
	}
	if j.listingID != 0 {
		j.listing = join(l.listings, listingKey{j.lane.Caller, j.listingID}, 0)
		if j.listing.jobs == 1 {
			l.listingsAtWork[j.lane.Caller]++
		}
		if j.listing.used < queryCost {
			j.class = Query
		} else {
			j.class = j.costlyClass
		}
	}
	j.caller = join(l.callers, callerKey(j.class, j.lane), classes[j.class].level)
	j.person = join(l.people, accountKey{j.class, j.lane}, j.caller.level)
}

// close ends what open began.
func (l *ledger) close(j *Job, used time.Duration, now time.Time) {
	for _, a := range [...]*account{j.caller, j.person, j.listing} {
		if a != nil {
			a.used, a.jobs, a.lastUsed = a.used+used, a.jobs-1, now
		}
	}
	if j.listing != nil && j.listing.jobs == 0 {
		if l.listingsAtWork[j.lane.Caller]--; l.listingsAtWork[j.lane.Caller] == 0 {
			delete(l.listingsAtWork, j.lane.Caller)
		}
	}
}

func join[K comparable](accounts map[K]*account, key K, level time.Duration) *account {
	a := accounts[key]
	if a == nil {
		a = &account{}
		accounts[key] = a
	}
	a.used = max(a.used, level-longestTurn)
	a.jobs++
	return a
}

func sweep[K comparable](accounts map[K]*account, now time.Time) {
	maps.DeleteFunc(accounts, func(_ K, a *account) bool { return a.jobs == 0 && now.Sub(a.lastUsed) > accountLife })
}
