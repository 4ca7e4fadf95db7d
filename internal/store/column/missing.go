package column

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// ErrMissing says that a record is in a segment which a copy left out, and which has yet to arrive.
var ErrMissing = errors.New("this replica is still fetching that part of history")

// Held returns the number of the first segment that is on this disk.
func (x Extent) Held() int { return x.Evicted + x.Missing }

// Extent returns the extent by which reads go.
func (c *Column) Extent() Extent { return c.catalog().Extent }

// Expand returns a synced State with no catalog, for a copy. Segments has the local ones from that which
// holds a version on, and any before it are Missing. It reads the catalog only from there.
func (c *Column) Expand(state State, from hlc.Timestamp) (State, error) {
	k := c.catalog()
	if k.generation != state.Generation {
		return state, errReplaced
	}
	k.Extent = state.Extent
	x, recent := state.Extent, state.Segments
	first := x.Listed + sort.Search(len(recent), func(i int) bool { return recent[i].First > from }) - 1
	if first < x.Listed {
		first = x.Held()
		if first < x.Listed && from != 0 {
			e, err := k.find(from)
			if err != nil {
				return state, err
			}
			first = e.Number
		}
	}
	var segments []Segment
	if err := k.each(first, x.Listed, func(e Entry) { segments = append(segments, e.Segment) }); err != nil {
		return state, err
	}
	state.Segments = slices.Concat(segments, recent[max(first-x.Listed, 0):])
	state.Extent = Extent{From: x.Evicted, Evicted: x.Evicted, Missing: first - x.Evicted, Listed: first, LocalFrom: x.LocalFrom}
	if state.Missing > 0 {
		state.HeldFrom = state.Segments[0].First
		state.MissingBytes = x.MissingBytes + x.ListedBytes - x.EvictedBytes + totalSize(recent) - totalSize(state.Segments)
	}
	return state, nil
}

func totalSize(segments []Segment) (total int64) {
	for _, desc := range segments {
		total += desc.Size
	}
	return total
}

// Refill takes in the missing segments, from the newest back. It must not be used beside another, or across an Install.
type Refill struct {
	column *Column
	// want has the Number and Next of the segment that is to come.
	want Entry
	// arrived are durable, and not yet part of the column. The newest is first.
	arrived []Segment
}

// Refill returns a Refill that starts just before the segments that are held.
func (c *Column) Refill() *Refill {
	x := c.Extent()
	return &Refill{column: c, want: Entry{Number: x.Held() - 1, Next: x.HeldFrom}}
}

// Wants returns the next segment's number and its successor's first version, or false if none is missing.
func (r *Refill) Wants() (Entry, bool) { return r.want, r.want.Number >= r.column.Evicted() }

// Receive durably writes the next segment's file.
func (r *Refill) Receive(e Entry, next func() (chunk []byte, err error)) error {
	c := r.column
	x := c.Extent()
	if _, more := r.Wants(); !more || e.Number != r.want.Number || e.Next != r.want.Next || e.Number == x.Evicted && x.Evicted > 0 && e.First != x.LocalFrom {
		return fmt.Errorf("%s segment %d does not fit before this replica's", c.opts.Name, e.Number)
	}
	e.Generation = c.Generation()
	if err := c.Receive(e.Number, e.Segment, next); err != nil {
		return err
	}
	r.want, r.arrived = Entry{Number: e.Number - 1, Next: e.First}, append(r.arrived, e.Segment)
	return nil
}

// Finish makes what has arrived part of the column, for reads and for later States, and returns how many segments that is.
func (r *Refill) Finish() (int, error) {
	c, count := r.column, len(r.arrived)
	if count == 0 {
		return 0, nil
	}
	k := c.catalog()
	slices.Reverse(r.arrived)
	c.output.lock()
	err := c.writeCatalog(k.generation, k.From, k.Held()-count, append(r.arrived, Segment{First: k.HeldFrom}))
	c.output.unlock()
	if err != nil {
		return 0, err
	}
	if err := durable.SyncDir(c.fs, c.opts.Dir); err != nil {
		return 0, err
	}
	size := totalSize(r.arrived)
	c.output.lock() // list sets ListedBytes
	defer c.output.unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, x := range []*Extent{&c.extent, &c.stated} {
		x.Missing, x.HeldFrom, x.MissingBytes = x.Missing-count, r.want.Next, max(x.MissingBytes-size, 0)
		if x.ListedBytes += size; x.Missing == 0 {
			x.HeldFrom, x.MissingBytes = 0, 0
		}
	}
	return count, nil
}

// awaited reports whether a file has the name of a missing segment, and so may be arriving.
func (k catalog) awaited(path, name string) bool {
	if k.Missing == 0 {
		return false
	}
	var number int
	_, err := fmt.Sscanf(name, k.column.opts.Name+"-%d-", &number)
	return err == nil && number >= k.Evicted && number < k.Held() && path == k.column.pathOf(number, k.generation)
}
