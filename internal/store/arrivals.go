package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// arrivalsFile, in a group's folder, lists the sealed segments that copies delivered before they
// broke off, so that the next need not send them again. It is written once they are durable.
const arrivalsFile = "arrivals"

// arrivals has each column's segments by number. It is replaced and never changed.
type arrivals [columnCount]map[int]column.Segment

func (g *Group) loadArrivals() error {
	r, err := g.store.readNote(g.store.fs.PathJoin(g.dir, arrivalsFile))
	var all arrivals
	for i := range all {
		all[i] = map[int]column.Segment{}
		for _, segment := range column.ReadState(&r).Segments {
			all[i][int(r.Uvarint())] = segment
		}
	}
	if !r.Done() {
		all = arrivals{}
	}
	g.arrived.Store(&all)
	return err
}

// noteArrival lists a received segment if it is sealed, and otherwise strikes out what had its number.
func (g *Group) noteArrival(col, number int, segment column.Segment) error {
	all := *g.arrived.Load()
	if _, listed := all[col][number]; !listed && !segment.Sealed() {
		return nil
	}
	all[col] = map[int]column.Segment{}
	maps.Copy(all[col], g.arrived.Load()[col])
	if all[col][number] = segment; !segment.Sealed() {
		delete(all[col], number)
	}
	var note []byte
	for _, segments := range all {
		var list column.State
		var numbers []byte
		for _, number := range slices.Sorted(maps.Keys(segments)) {
			list.Segments, numbers = append(list.Segments, segments[number]), codec.AppendUvarints(numbers, uint64(number))
		}
		note = append(list.Append(note), numbers...)
	}
	if err := durable.SyncDir(g.store.fs, g.dir); err != nil {
		return err
	}
	g.arrived.Store(&all)
	return g.store.writeNote(g.store.fs.PathJoin(g.dir, arrivalsFile), note)
}

func (g *Group) clearArrivals() error {
	g.arrived.Store(&arrivals{})
	return g.store.fs.RemoveAll(g.store.fs.PathJoin(g.dir, arrivalsFile))
}

// withArrivals adds to a column's own segments those that wait to be installed.
func (g *Group) withArrivals(col int, own []column.Segment) []column.Segment {
	var all []column.Segment
	for _, segment := range g.arrived.Load()[col] {
		if segment.Generation == g.columns[col].Generation()+1 {
			all = append(all, segment)
		}
	}
	all = append(all, own...)
	slices.SortStableFunc(all, func(a, b column.Segment) int { return cmp.Compare(a.First, b.First) })
	return slices.CompactFunc(all, func(a, b column.Segment) bool { return a.First == b.First })
}
