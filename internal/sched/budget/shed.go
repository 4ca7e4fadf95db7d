package budget

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// People's calls take no turns, so too many of them queue in the sockets, and with them Raft's messages and every turn. Each of a commit's
// dozen steps then waits as long. So a node whose own callers keep that queue long refuses some of their calls, until it is short. See journal/shedding.md.
const (
	// Shedding begins once the usual wait for a core is over shedFrom, and then aims at shedTo. A wait counts as longestSample at most,
	// so it takes about a quarter of a second of long ones, and no pause of the process does it.
	shedFrom, shedTo, longestSample = 8 * time.Millisecond, 4 * time.Millisecond, 12 * time.Millisecond
	sampleEvery, samplesAveraged    = 10 * time.Millisecond, 16
	// Each sample moves the level by up to levelStep, either way. So a host's stutters, which no refusal would cure, count for little.
	levelStep = 0.005
	// From a usual wait of fullFrom, no core is ever idle.
	fullFrom = 3 * time.Millisecond
	// Writes are refused only from writesFrom on, as a write ends the work that reads began.
	writesFrom, highestLevel = 0.5, 0.95
	// The calls are the cause only if, in a period, the node served so many for each second of its cores and of its CPU time.
	// Otherwise to refuse them would cure nothing.
	callsPeriod, leastCallsPerCore, leastCallsPerCPU = 100 * time.Millisecond, 1000, 3500
	// watchEveryCalls is how often a call sees to it that the node is watched.
	watchEveryCalls = 256
	// A refusal costs half of what a read does. So those who are refused are asked back slowly enough to be one call in returningPart, within these bounds.
	returningPart, soonestReturn, latestReturn = 16, 50 * time.Millisecond, 3 * time.Second
	// sheddingLasts after the level has reached zero.
	sheddingLasts = 2 * time.Second
)

// shedder has its own lock, which a call takes only while the node sheds.
type shedder struct {
	served       atomic.Int64
	watching, on atomic.Bool
	// full says that calls leave no core idle, whether or not any are refused.
	full atomic.Bool

	mu sync.Mutex
	// level is the part of the busiest caller's reads that is refused.
	level float64
	// calls counts each token holder's, and is halved in each period. mostCalls is the highest.
	calls     map[string]int
	mostCalls int
	// The refused have been asked back until returnsUntil, one each returnGap.
	returnsUntil time.Time
	returnGap    time.Duration
}

// AdmitSingle fails with the code "overloaded" if a person's call is among those that the node has no time for.
func (b *Budget) AdmitSingle(lane Lane) error {
	s := &b.shedder
	if s.on.Load() {
		if err := s.judge(lane); err != nil {
			return err
		}
	}
	if s.served.Add(1)%watchEveryCalls == 0 && b.machine.waitForCore != nil && !s.watching.Swap(true) {
		go b.watchCalls()
	}
	return nil
}

// judge refuses a caller who sends under half of what the busiest does that much less often.
func (s *shedder) judge(lane Lane) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	holder, chance := HolderOf(lane.Caller), s.level
	s.calls[holder]++
	s.mostCalls = max(s.mostCalls, s.calls[holder])
	if !lane.Reads {
		chance = (chance - writesFrom) / (1 - writesFrom)
	}
	if part := min(2*float64(s.calls[holder])/float64(s.mostCalls), 1); rand.Float64() >= chance*part*part {
		return nil
	}
	now := time.Now()
	after := min(max(s.returnsUntil.Sub(now), 0)+s.returnGap, latestReturn)
	s.returnsUntil = now.Add(after)
	return &recantpb.Error{
		Code: recantpb.Code_CODE_OVERLOADED, Message: "this node has more single calls than its cores can serve; wait and send it again, or send keys in batches",
		RetryAfterMs: uint32(max(after, soonestReturn).Milliseconds()),
	}
}

// watchCalls runs for as long as there are many.
func (b *Budget) watchCalls() {
	s := &b.shedder
	defer s.watching.Store(false)
	defer s.on.Store(false)
	defer s.full.Store(false)
	var usual time.Duration
	var needed time.Time
	for cause := false; ; {
		began, cpu, served := time.Now(), b.machine.processCPU(), s.served.Load()
		for time.Since(began) < callsPeriod {
			time.Sleep(sampleEvery)
			wait := min(b.machine.waitForCore(), longestSample)
			if usual += (wait - usual) / samplesAveraged; !cause {
				wait = 0
			}
			if s.steer(wait, cause && usual > shedFrom) {
				needed = time.Now()
			}
			s.full.Store(cause && usual > fullFrom || s.on.Load())
		}
		took, calls := time.Since(began), float64(s.served.Load()-served)
		many := calls >= leastCallsPerCore*float64(b.cores)*took.Seconds()
		cause = many && calls >= leastCallsPerCPU*(b.machine.processCPU()-cpu).Seconds()
		if s.endPeriod(time.Duration(returningPart * float64(took) / max(calls, 1))); time.Since(needed) > sheddingLasts {
			if s.on.Store(false); !many {
				return
			}
		}
	}
}

// steer takes a wait for a core, and reports whether any calls are being refused.
func (s *shedder) steer(wait time.Duration, begin bool) bool {
	if !begin && !s.on.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.on.Swap(true) {
		s.calls, s.mostCalls = map[string]int{}, 0
	}
	s.level = min(max(s.level+levelStep*float64(min(wait-shedTo, shedTo))/float64(shedTo), 0), highestLevel)
	return s.level > 0
}

func (s *shedder) endPeriod(returnGap time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.returnGap, s.mostCalls = returnGap, s.mostCalls/2
	for holder, calls := range s.calls {
		if s.calls[holder] = calls / 2; calls < 2 {
			delete(s.calls, holder)
		}
	}
}
