package column

import (
	"errors"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// BlockEnds returns the last version that each full block can hold, for the first blocks that end above
// after and at or below upTo, at most limit of them. It reads no block.
func (c *Column) BlockEnds(after, upTo hlc.Timestamp, limit int) (ends []hlc.Timestamp, err error) {
	for len(ends) < limit {
		p, err := c.locate(after+1, func([]byte) {})
		if errors.Is(err, errReplaced) {
			continue
		}
		if err != nil || p.next == 0 || p.next-1 > upTo {
			return ends, err
		}
		after = p.next - 1
		ends = append(ends, after)
	}
	return ends, nil
}
