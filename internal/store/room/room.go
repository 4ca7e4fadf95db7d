// Package room decides how far a replica's live floor may rise on the disk that it has.
//
// History can leave only once the current values that rest on it have been copied, so the way to free space
// first takes some. On a short disk the floor therefore rises in steps, each of which is repaid before the next.
package room

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A disk's reserve is a tenth of it, or at most maxReserveBytes. It pays for writes in flight, checkpoints, elections, the
	// barriers that reads need, and essential writes.
	maxReserveBytes = 1 << 30
	// A disk is short once less than 1/shortDivisor of it is free.
	shortDivisor = 5
	// A step that is repaid only as more history is released may take 1/advanceDivisor of the room.
	advanceDivisor = 4
	// A loss of 1/trifleDivisor of the room is no reason to keep history.
	trifleDivisor = 1000
)

// Disk is the store's volume, in bytes. Writes are refused once less than Reserve is free, and a follower
// stops taking entries at half of that.
type Disk struct{ Free, Size, Reserve int64 }

// Of describes a volume.
func Of(usage vfs.DiskUsage) Disk {
	return Disk{int64(usage.AvailBytes), int64(usage.TotalBytes), int64(min(usage.TotalBytes/10, maxReserveBytes))}
}

// Room returns how much a step may write. While writes are taken, they keep a quarter of what they have. Once
// they are not, the reserve is there to be used.
func (d Disk) Room() int64 {
	if d.Free >= d.Reserve {
		return (d.Free - d.Reserve) / 4 * 3
	}
	return max(d.Free-d.Reserve/2, 0)
}

// Limit returns the free space at which a step that has begun is given up, as it was underestimated or others took its room.
func (d Disk) Limit() int64 {
	if d.Free >= d.Reserve {
		return d.Reserve + (d.Free-d.Reserve)/8
	}
	return d.Reserve / 2
}

// Ample reports whether so many bytes could be written with no thought of getting them back.
func (d Disk) Ample(bytes int64) bool { return bytes <= d.Room()/advanceDivisor && d.bears(bytes) }

func (d Disk) bears(loss int64) bool {
	return loss <= d.Room()/trifleDivisor || d.Free-loss >= d.Size/shortDivisor
}

// WantedShare returns how much of a node's live state must be wanted, for the rest to take no more than half of the room.
func (d Disk) WantedShare(liveBytes int64) float64 {
	return float64(liveBytes) / float64(liveBytes+d.Room()/2+1)
}

// Step is a raise of the floor from where it is now.
type Step struct {
	// Writes is the most that it takes of the disk.
	Writes int64
	// Loss is what it still takes once its history has left. It is negative for a step that pays.
	Loss int64
	// Advance says that some of its history is not yet ready to leave.
	Advance bool
}

// Choose returns the index of the highest of some rising steps that a disk allows. The first must be no advance.
// If none is allowed, it returns how much more must be free, which is then above zero.
//
// A loss that the disk cannot bear is taken only on the way to a step that makes it good, and only if there is room for
// the deepest loss on that way. Otherwise the disk would be left fuller than it was.
func Choose(d Disk, steps []Step) (chosen int, lacking int64) {
	goal, free := -1, int64(math.MaxInt64)
	var deepest int64
	for i, s := range steps {
		needed := deepest + steps[0].Writes
		enough := d.Reserve + (needed/3+1)*4
		if s.Loss > 0 {
			enough = max(enough, d.Size/shortDivisor+s.Loss)
		}
		if needed <= d.Room() && d.bears(s.Loss) {
			goal = i
		}
		free, deepest = min(free, enough), max(deepest, s.Loss)
	}
	for i, s := range slices.Backward(steps[:goal+1]) {
		if s.Writes <= d.Room()/advanceDivisor || !s.Advance && s.Writes <= d.Room() {
			return i, 0
		}
	}
	return 0, free - d.Free
}
