package archiver

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/archive"
	"github.com/harbor-mutual/recant/internal/store/room"
)

const (
	// Raising a floor reads all the heads, so it is done at the pace of idle rounds, but with this upper bound.
	longestBetweenFloors = 6 * time.Hour
	// raisingShare keeps a replica from spending more than that part of its time on raising its floor.
	raisingShare = 3
	// A disk that has ample room for roughFactor times a replica's history is spared a closer estimate.
	roughFactor = 4
)

var errTurnedOff = errors.New("the archive was turned off")

// raising is what is remembered of the raises of one replica's floor.
type raising struct {
	next time.Time
	// The floors that were last considered, and their costs, are kept until one is reached. So a
	// replica that waits for room looks only at the disk, until they are stale.
	floors []hlc.Timestamp
	steps  []room.Step
	stale  time.Time
}

func (r *raising) due() bool { return !time.Now().Before(r.next) }

func (a *Archiver) betweenFloors() time.Duration {
	return min(a.host.Layout().Archive.KeepLocal/roundsPerKeep, longestBetweenFloors)
}

// raiseFloor raises it towards a time, if that lets a segment go at once. It also does so, and with no wait, for a
// replica that has lost its live state, and so needs the archive for current values.
func (a *Archiver) raiseFloor(job archive.Job, g *store.Group, p *progress, to hlc.Timestamp) (raised bool, _ error) {
	r := &p.raising
	if floor := g.Floor(); floor < g.LocalFrom() {
		to = max(to, g.LocalFrom())
	} else if to <= floor || !r.due() {
		return false, nil
	} else if awaits, err := p.work.Awaits(to); !awaits || err != nil {
		return false, err
	}
	began := time.Now()
	if err := a.estimate(job, p, to); err != nil {
		return false, err
	}
	disk := a.host.Store.Disk()
	chosen, lacking := room.Choose(disk, r.steps)
	if lacking > 0 {
		return false, fmt.Errorf("it needs about %d MiB more free space before history can leave for the archive, as current values must first be copied out of it", lacking>>20+1)
	}
	floor := r.floors[chosen]
	err := g.RaiseFloor(floor, func() error {
		if a.host.Layout().Archive.Off && floor > g.LocalFrom() {
			return errTurnedOff
		}
		return job.Step()
	})
	switch {
	case errors.Is(err, errTurnedOff):
		return false, nil
	case errors.Is(err, syscall.ENOSPC):
		for i := chosen; i < len(r.steps); i++ {
			r.steps[i].Writes = max(r.steps[i].Writes, 2*disk.Room())
		}
		fallthrough
	case err != nil:
		return false, fmt.Errorf("copying current values out of old history: %w", err)
	}
	rest := raisingShare * time.Since(began)
	if floor == to {
		rest = max(rest, a.betweenFloors())
	}
	*r = raising{next: time.Now().Add(rest)}
	return true, nil
}

// estimate brings a replica's steps up to date.
func (a *Archiver) estimate(job archive.Job, p *progress, to hlc.Timestamp) error {
	r, rough := &p.raising, roughFactor*p.work.HistoryBytes()
	switch {
	case r.steps != nil && time.Now().Before(r.stale) && r.floors[len(r.floors)-1] <= to:
		return nil
	case r.steps == nil && a.host.Store.Disk().Ample(rough):
		r.floors, r.steps = []hlc.Timestamp{to}, []room.Step{{Writes: rough}}
		return nil
	}
	began := time.Now()
	floors, steps, err := p.work.FloorSteps(to, job.Step)
	if err != nil {
		return fmt.Errorf("measuring the current values in old history: %w", err)
	}
	r.floors, r.steps, r.stale = floors, steps, time.Now().Add(max(a.betweenFloors(), longestPause, raisingShare*time.Since(began)))
	return nil
}
