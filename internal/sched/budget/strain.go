package budget

import "time"

// A node whose batches have queued for long is strained for a while, and its upkeep then rests while they get more. See journal/strain.md.
const (
	// A queue that has been long for strainAfter is more than a checkpoint or a collection causes.
	strainAfter = 200 * time.Millisecond
	// strainLasts outlasts the moments in which the jobs queue at some other node.
	strainLasts = 3 * time.Second
	// Jobs then have strainedReserves times their reserve. With three, an undo would miss its pace.
	strainedReserves = 2
	// The scrub is put off for putOffPart of the time at most, and for longestPutOff at once. Its reserve allows for that.
	putOffPart, longestPutOff = 1.0 / 24, 10 * time.Minute
)

// strain is under the budget's lock.
type strain struct {
	until time.Time
	// putOff pays for each moment of strain.
	putOff allowance
}

func newStrain() strain {
	return strain{putOff: allowance{cores: putOffPart, saves: time.Duration(float64(longestPutOff) / putOffPart)}}
}

func (s *strain) on(now time.Time) bool { return now.Before(s.until) }

// note takes the time for which the batches' queue has been long.
func (s *strain) note(long time.Duration, now time.Time) {
	if long < strainAfter {
		return
	}
	until := now.Add(strainLasts)
	if s.putOff.debt(now) <= 0 {
		s.putOff.charge(now, min(until.Sub(s.until), strainLasts))
	}
	s.until = until
}

// price returns what a turn costs its class's reserve.
func (s *strain) price(class Class, used time.Duration, now time.Time) time.Duration {
	if class == batch && s.on(now) {
		return used / strainedReserves
	}
	return used
}

// rest returns for how long a class must take no turn. Upkeep keeps its small reserve, and takes no spare time, as its reads of the disk would slow the jobs'.
func (s *strain) rest(class Class, debt time.Duration, now time.Time) time.Duration {
	switch {
	case !s.on(now):
	case class == Scrub && s.putOff.debt(now) <= 0:
		return s.until.Sub(now)
	case class == Scrub, class == Upkeep:
		return min(debt, s.until.Sub(now))
	}
	return 0
}

// Strained reports whether jobs' batches have lately queued for long.
func (b *Budget) Strained() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.strain.on(time.Now())
}

// Waits are how long some batch has been waiting for its turn, since the node started.
type Waits struct {
	All time.Duration
	// Held is the part in which it could not have taken an idle core, as too many turns waited for the disk or a lock, or for a quota.
	Held time.Duration
}

// Waits tells why a node has idle cores while jobs fall behind. In the rest of the time they were at some other node.
func (b *Budget) Waits() Waits {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waits
}
