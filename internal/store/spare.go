package store

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// The scheduler gives an export the time that cores have to spare, and cores are idle while others wait for the disk. So
// an export would keep the disk busy, and each of those waits would be longer. journal/storage-large.md has the figures.
const (
	// spareWave values are read at once, by one export for every two cores.
	spareWave = 24
	// It then rests for spareRest times as long, or as longestSpareWave.
	spareRest, longestSpareWave = 1, 2 * time.Millisecond
	// That holds for wantedFor after a current value has been read from the disk.
	wantedFor = 20 * time.Millisecond
)

// spareReads shares out the disk among work that nobody waits for.
type spareReads struct {
	turns chan struct{}
	// wantedAt is when a current value was last read from the disk, in nanoseconds since 1970.
	wantedAt atomic.Int64
}

func newSpareReads() *spareReads {
	return &spareReads{turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))}
}

func (s *spareReads) noteWanted() { s.wantedAt.Store(time.Now().UnixNano()) }

func (s *spareReads) scarce() bool {
	return time.Since(time.Unix(0, s.wantedAt.Load())).Abs() < wantedFor
}

func (s *spareReads) wave(read func()) {
	s.turns <- struct{}{}
	began := time.Now()
	read()
	time.AfterFunc(spareRest*min(time.Since(began), longestSpareWave), func() { <-s.turns })
}

// DiskScarce reports whether an export that has reached a version should use PrefetchSpare.
func (g *Group) DiskScarce(version hlc.Timestamp) bool {
	return g.store.spare.scarce() && version >= g.LocalFrom()
}

// PrefetchSpare is PrefetchValues, but leaves most of the disk to others.
func (g *Group) PrefetchSpare(versions []hlc.Timestamp) {
	for some := range slices.Chunk(versions, spareWave) {
		g.store.spare.wave(func() { g.PrefetchValues(some) })
	}
}
