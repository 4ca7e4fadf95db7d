package budget

import (
	"maps"
	"time"
)

const (
	probeEvery = 5 * time.Millisecond
	// lateProbe is above the millisecond by which an idle process's timers may slip.
	lateProbe = 2 * time.Millisecond
)

// share is the allowance in cores. It follows how late a timer fires, which counts both the wait in
// Go's run queue and the wait for a core that other processes hold.
type share struct {
	cores, floor, ceiling float64
	probing               bool
}

func newShare(cores int) share {
	floor, ceiling := float64(cores)/10, float64(cores)/2
	return share{cores: 2 * floor, floor: floor, ceiling: ceiling}
}

// adjust settles where about one probe in twenty is late.
func (s *share) adjust(lateness time.Duration) {
	if lateness > lateProbe {
		s.cores = max(s.floor, s.cores*0.8)
	} else {
		s.cores = min(s.ceiling, s.cores*1.012)
	}
}

// watchDelay keeps a probe running for as long as there is background work.
func (b *Budget) watchDelay() {
	if b.share.probing {
		return
	}
	b.share.probing = true
	due := time.Now().Add(probeEvery)
	time.AfterFunc(probeEvery, func() {
		lateness := time.Since(due)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.share.adjust(lateness)
		b.share.probing = false
		maps.DeleteFunc(b.accounts, func(_ accountKey, a *account) bool { return time.Since(a.lastUsed) > accountLife })
		if b.running+len(b.waiting) > 0 {
			b.watchDelay()
		}
	})
}
