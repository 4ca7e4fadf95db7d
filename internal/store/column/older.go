package column

import (
	"cmp"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// spareHandles is how many older segments that are not in use may gather before they are dropped.
const spareHandles = 32

// Remote reads a segment that is not on this disk. Its errors must not wrap codec.ErrDamaged.
type Remote interface {
	// ReadAt fills buf with bytes that it has checked.
	ReadAt(buf []byte, offset int64) error
	// Prefetch starts to get a part ready, and does not wait for it.
	Prefetch(offset, end int64)
	// Has reports whether ReadAt could give a part without waiting.
	Has(offset, end int64) bool
}

// loadedOlder returns the older segment that holds version, if there is a handle for it. The column is locked.
func (c *Column) loadedOlder(version hlc.Timestamp) *segment {
	i := sort.Search(len(c.older), func(i int) bool { return c.older[i].next > version })
	if i < len(c.older) && (c.older[i].First <= version || c.older[i].number == 0) {
		return c.older[i]
	}
	return nil
}

// loadOlder returns a handle for the segment that holds a version below all those in c.segments.
func (c *Column) loadOlder(k catalog, version hlc.Timestamp) (*segment, error) {
	var e Entry
	var remote Remote
	var err error
	switch {
	case k.Evicted > 0 && version < k.LocalFrom:
		e, remote, err = c.opts.Archived(version)
	case version < k.HeldFrom:
		err = ErrMissing
	default:
		e, err = k.find(version)
	}
	if err != nil {
		return nil, err
	}
	return c.handleFor(k, e, remote)
}

// handleFor returns the one handle for an older segment.
func (c *Column) handleFor(k catalog, e Entry, remote Remote) (*segment, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cacheID != k.id || (e.Number < c.extent.Evicted) != (remote != nil) {
		return nil, errReplaced
	}
	c.pruneOlder()
	i, found := slices.BinarySearchFunc(c.older, e.Number, func(s *segment, number int) int { return cmp.Compare(s.number, number) })
	if !found {
		seg := c.newSegment(e.Number, e.Segment)
		seg.next, seg.remote = e.Next, remote
		c.older = slices.Insert(c.older, i, seg)
	}
	return c.older[i], nil
}

// pruneOlder drops the handles that hold neither an index, of which Files bounds the number, nor news of
// damage. It waits until the list has doubled, so each handle pays for it once. The column is locked.
func (c *Column) pruneOlder() {
	if len(c.older) <= 2*c.olderKept+spareHandles {
		return
	}
	c.older = slices.Clone(slices.DeleteFunc(c.older, func(seg *segment) bool {
		return seg.index.Load() == nil && !seg.damaged.Load() && seg.tryRetire()
	}))
	c.olderKept = len(c.older)
}

// local returns a segment that is on this disk, and its description now. It returns errReplaced if there is none.
func (c *Column) local(number int) (*segment, Segment, error) {
	if seg, desc := c.segmentAt(number); seg != nil {
		return seg, desc, nil
	}
	k := c.catalog()
	if number < k.Held() || number >= k.Listed {
		return nil, Segment{}, errReplaced
	}
	var e Entry
	if err := k.each(number, number+1, func(found Entry) { e = found }); err != nil {
		return nil, Segment{}, err
	}
	seg, err := c.handleFor(k, e, nil)
	return seg, e.Segment, err
}
