package column

import (
	"errors"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// BytesBetween returns about the stored size of the blocks that a scan between two versions would read. It
// reads none of them.
func (c *Column) BytesBetween(after, upTo hlc.Timestamp) (int64, error) {
	for {
		from, fromErr := c.position(after)
		to, toErr := c.position(upTo)
		if err := errors.Join(fromErr, toErr); !errors.Is(err, errReplaced) {
			return max(to-from, 0), err
		}
	}
}

// position returns about the stored bytes before a version's block. It takes the segments in the catalog
// to be of one size, and each one's versions to be evenly spread, so that it opens none of those.
func (c *Column) position(version hlc.Timestamp) (int64, error) {
	p, _, err := c.locateSegment(version, func([]byte) {})
	if err != nil {
		return 0, err
	}
	if x := c.catalog().Extent; p.seg != nil && p.seg.number < x.Listed {
		within := float64(max(version, p.seg.First)-p.seg.First) / float64(p.next-p.seg.First)
		return int64((float64(p.seg.number-x.From) + within) * float64(x.ListedBytes) / float64(max(x.Listed-x.From, 1))), nil
	}
	p, err = c.locate(version, func([]byte) {})
	c.mu.RLock()
	defer c.mu.RUnlock()
	p.offset += c.extent.ListedBytes
	for _, s := range c.segments {
		if p.seg == nil || s.number < p.seg.number {
			p.offset += s.Size
		}
	}
	return p.offset, err
}
