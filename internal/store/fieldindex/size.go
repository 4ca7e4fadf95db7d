package fieldindex

import "bytes"

// rowOverheadBytes is the most that a row takes of the log beside its place: its period, its moment and their framing.
const rowOverheadBytes = periodPrefixBytes + 8 + 5

// RowBytes returns the size of the rows that a change of a key writes in all the indexes. Either value may be nil.
func (c *Catalog) RowBytes(key string, before, after []byte) (size int) {
	var from, to []byte
	row := func(sortKey []byte) int {
		if len(sortKey) == 0 {
			return 0
		}
		return len(sortKey) + len(key) + rowOverheadBytes
	}
	for i := range c.Indexes {
		if x := &c.Indexes[i]; x.Covers(key) {
			if from, to = x.AppendSortKey(from[:0], before), x.AppendSortKey(to[:0], after); !bytes.Equal(from, to) {
				size += 2*row(from) + row(to)
			}
		}
	}
	return size
}
