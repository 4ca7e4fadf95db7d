package store

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// The scheduler gives an export the time that cores have to spare, and cores are idle while others wait for the disk. So
// an export would keep the disk busy, and each of those waits would be longer. journal/storage-large.md has the figures.
const (
	// spareWave values are read at once, by one export for every two cores.
	spareWave = 24
	// It then rests for spareRest times as long, or as longestSpareWave. So it takes less as the disk gets busier.
	spareRest, longestSpareWave = 8, 2 * time.Millisecond
	// But it gets a value for every wantedForSpare current ones. A change in Harbor's mix reads 1.6 of those.
	wantedForSpare = 10
	// That holds for wantedFor after a current value has been read from the disk.
	wantedFor = 20 * time.Millisecond
)

// spareReads shares out the disk among work that nobody waits for.
type spareReads struct {
	closing <-chan struct{}
	turns   chan struct{}
	// earned has a token for each wave that the current values have paid for, and cuts a rest short. Once
	// it is full, the turns are too slow for that, so further tokens go to owed and need no turn.
	earned, owed chan struct{}
	// wanted counts those values, and wantedAt is when one was last read from the disk, in nanoseconds since 1970.
	wanted, wantedAt atomic.Int64
}

// savedWaves let an export make up for the time that it spends away from the disk.
const savedWaves = 16

func newSpareReads(closing <-chan struct{}) *spareReads {
	return &spareReads{
		closing: closing, turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
		earned: make(chan struct{}, savedWaves), owed: make(chan struct{}, 1),
	}
}

func (s *spareReads) noteWanted(values int) {
	const price = spareWave * wantedForSpare
	s.wantedAt.Store(time.Now().UnixNano())
	if s.wanted.Add(int64(values))%price < int64(values) {
		select {
		case s.earned <- struct{}{}:
		default:
			wait.Nudge(s.owed)
		}
	}
}

func (s *spareReads) scarce() bool {
	return time.Since(time.Unix(0, s.wantedAt.Load())).Abs() < wantedFor
}

func (s *spareReads) wave(read func()) {
	select {
	case s.turns <- struct{}{}:
	case <-s.owed:
		read()
		return
	}
	began := time.Now()
	read()
	rested := time.After(spareRest * min(time.Since(began), longestSpareWave))
	go func() {
		select {
		case <-rested:
		case <-s.earned:
		case <-s.closing:
		}
		<-s.turns
	}()
}

// DiskScarce reports whether an export that has reached a version should use GatherSpare.
func (g *Group) DiskScarce(version hlc.Timestamp) bool {
	return g.store.spare.scarce() && version >= g.LocalFrom()
}

// GatherSpare is Gather, but leaves most of the disk to others.
func (p *Past) GatherSpare(versions []hlc.Timestamp) (held int) {
	p.Release()
	for some := range slices.Chunk(versions, spareWave) {
		p.group.store.spare.wave(func() { held = p.gatherMore(some, false) })
	}
	return held
}
