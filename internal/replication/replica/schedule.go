package replica

import (
	"math/bits"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// checkpointSchedule has nodes with like loads take their checkpoints together. One takes a tenth of a busy node's time for
// some seconds. Jobs' batches go at the pace of their slowest node, so if the nodes took turns, each would lose that
// tenth nearly always. See journal/last-microseconds.md.
//
// A checkpoint falls on a multiple, in the agreed time, of the longest power of two in which no limit is passed.
type checkpointSchedule struct {
	maxLogBytes int64
	last        time.Time
	looked      hlc.Timestamp
}

// due takes what has gathered since it last reported true.
func (s *checkpointSchedule) due(now time.Time, agreed hlc.Timestamp, logBytes, dirtyBytes int64) bool {
	elapsed := now.Sub(s.last)
	used := max(float64(logBytes)/float64(s.maxLogBytes), float64(dirtyBytes)/checkpointDirtyBytes)
	// The roundest moment that has just passed is a multiple of period.
	period := time.Duration(uint64(1) << bits.Len64(uint64(agreed^s.looked)) >> 1)
	s.looked = agreed
	if elapsed < checkpointEvery && used < 1 && (used < 0.25 || 2*used*float64(period) <= float64(elapsed)) {
		return false
	}
	s.last = now
	return true
}
