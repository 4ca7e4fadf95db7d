package store

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/room"
)

const (
	// sampledKeys tell what a floor would cost for all of a group's.
	sampledKeys = 256
	// The way to the highest floor is looked at in so many even stages.
	floorStages = 8
)

// heldSegment is a local segment that a higher floor would let go.
type heldSegment struct {
	column.Entry
	column int
}

// heldBetween returns, in order of their ends, those below some counts that a floor at to lets go, and one at from does not.
func (a *Archiving) heldBetween(from, to hlc.Timestamp, below func(col int) int) (held []heldSegment, err error) {
	from, fromErr := a.group.leaveLimit(from)
	to, err = a.group.leaveLimit(to)
	for i, col := range a.group.columns {
		err = errors.Join(err, a.segmentsBefore(i, col.Evicted(), below(i), to, func(e column.Entry) error {
			if e.Next > from {
				held = append(held, heldSegment{e, i})
			}
			return nil
		}))
	}
	slices.SortFunc(held, func(a, b heldSegment) int { return cmp.Compare(a.Next, b.Next) })
	return held, errors.Join(fromErr, err)
}

// ready returns the segments that wait only for a floor at some time.
func (a *Archiving) ready(to hlc.Timestamp) ([]heldSegment, error) {
	a.expire()
	marks, err := a.group.ArchiveMarks()
	if err != nil || a.waiting.IsZero() {
		return nil, err
	}
	return a.heldBetween(a.group.Floor(), to, func(col int) int { return min(a.readBack[col], marks.Released[col]) })
}

// Awaits reports whether some segment could be evicted as soon as the floor had risen to a time, and not before.
func (a *Archiving) Awaits(to hlc.Timestamp) (bool, error) {
	ready, err := a.ready(to)
	return len(ready) > 0, err
}

// HistoryBytes returns the size of the replica's local history.
func (a *Archiving) HistoryBytes() (total int64) {
	for _, col := range a.group.columns {
		total += col.StoredBytes()
	}
	return total
}

// FloorSteps returns some rising floors that end with a time, and about what each would cost, for room.Choose. It reads every head.
func (a *Archiving) FloorSteps(to hlc.Timestamp, step func() error) (floors []hlc.Timestamp, steps []room.Step, _ error) {
	g := a.group
	ready, err := a.ready(to)
	heads, headsErr := g.storedHeads(step)
	held, heldErr := a.heldBetween(g.Floor(), to, func(int) int { return math.MaxInt })
	inherited, shareErr := g.share()
	floors, floorsErr := a.floorsUpTo(to, ready, held, step)
	if err := cmp.Or(err, headsErr, heldErr, shareErr, floorsErr); err != nil {
		return nil, nil, g.notice(err)
	}
	// Heirs have one file of each inherited segment, which is freed only once each of them has taken its step. So a step is reckoned for all of them.
	heirs := int64(1)
	if len(held) > 0 && held[0].Next <= inherited.upTo {
		heirs = a.holders(held[0])
	}
	sample := kitSample{group: g, keys: len(heads), heads: sampleOf(heads, sampledKeys), sizes: map[hlc.Timestamp]int64{}, step: step}
	present, _, err := sample.at(g.Floor())
	var below hlc.Timestamp // what the step before lets go
	for i := 0; i < len(floors) && err == nil; i++ {
		wanted, lacking, sampleErr := sample.at(floors[i])
		limit, limitErr := g.leaveLimit(floors[i])
		// Kits that exist are written again too, a part at a time.
		s := room.Step{Writes: lacking*heirs + min(wanted-lacking, g.partBytes()), Loss: (wanted - present) * heirs}
		for _, e := range held {
			if e.Next <= min(limit, inherited.upTo) {
				s.Loss -= e.Size
			} else if e.Next <= limit {
				s.Loss -= e.Size * heirs
			}
		}
		s.Advance = i > 0 && (len(ready) == 0 || below >= ready[len(ready)-1].Next)
		below = limit
		if floors[i] <= g.LocalFrom() { // it only makes good what was lost
			s.Loss = 0
		}
		steps, err = append(steps, s), cmp.Or(sampleErr, limitErr)
	}
	return floors, steps, g.notice(err)
}

// floorsUpTo returns, in order, the floors that let go of one ready segment, of two, four and so on to all, of each
// stage of the held ones, and then the time itself.
func (a *Archiving) floorsUpTo(to hlc.Timestamp, ready, held []heldSegment, step func() error) ([]hlc.Timestamp, error) {
	g, floors := a.group, []hlc.Timestamp{to}
	if local := g.LocalFrom(); g.Floor() < local {
		floors = append(floors, local)
	}
	var ends []hlc.Timestamp
	for count := 1; count < 2*len(ready); count *= 2 {
		ends = append(ends, ready[min(count, len(ready))-1].Next)
	}
	for stage := range slices.Chunk(held, len(held)/floorStages+1) {
		ends = append(ends, stage[len(stage)-1].Next)
	}
	for _, end := range union(ends, nil) {
		low, high := end-1, to
		for low+1 < high {
			middle := low + (high-low)/2
			limit, err := g.leaveLimit(middle)
			if err := cmp.Or(err, step()); err != nil {
				return nil, err
			}
			if limit >= end {
				high = middle
			} else {
				low = middle
			}
		}
		floors = append(floors, max(high, g.LocalFrom()))
	}
	return union(floors, nil), nil
}

// holders counts the store's groups that have a segment.
func (a *Archiving) holders(s heldSegment) (count int64) {
	for _, col := range a.group.store.columnOfEach(s.column) {
		if e, err := col.Entry(s.Number); err == nil && e.SameBytes(s.Segment) {
			count++
		}
	}
	return max(count, 1)
}

// kitSample estimates the size of a group's kits from those of a few of its keys.
type kitSample struct {
	group *Group
	keys  int
	heads []hlc.Timestamp
	sizes map[hlc.Timestamp]int64
	step  func() error
}

// at returns the bytes of the kits that a floor wants, and of those among them that do not exist yet.
func (s *kitSample) at(floor hlc.Timestamp) (wanted, lacking int64, _ error) {
	versions, err := s.versionsAt(floor)
	var found kitBatch
	for left := slices.DeleteFunc(slices.Clone(versions), func(v hlc.Timestamp) bool { return s.sizes[v] > 0 }); len(left) > 0 && err == nil; left = left[len(found.versions):] {
		err = cmp.Or(s.step(), collectNextKits(s.group, left, &found), found.each(func(version hlc.Timestamp, kit []byte) error {
			s.sizes[version] = int64(len(kit))
			return nil
		}))
	}
	return s.scaled(versions), s.scaled(s.group.withoutKits(versions)), err
}

func (s *kitSample) versionsAt(floor hlc.Timestamp) (versions []hlc.Timestamp, _ error) {
	if floor == 0 {
		return nil, nil
	}
	r := s.group.borrowReader()
	defer r.giveBack()
	for _, at := range s.heads {
		var err error
		if at > floor {
			at, _, err = r.seekFrom(at, floor)
		}
		if err := cmp.Or(err, s.step()); err != nil {
			return nil, err
		}
		if at != 0 {
			versions = append(versions, at)
		}
	}
	return union(versions, nil), nil
}

func (s *kitSample) scaled(versions []hlc.Timestamp) int64 {
	var sum int64
	for _, version := range versions {
		sum += s.sizes[version]
	}
	return sum * int64(s.keys) / int64(max(len(s.heads), 1))
}
