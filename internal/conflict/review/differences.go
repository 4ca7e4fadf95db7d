package review

import (
	"bytes"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

const maxDifferences = 20

// Differences returns the first few of the changed leaves that fit in so many bytes, and counts the rest.
func Differences(leaves iter.Seq[jsondoc.FieldChange], room int) (shown []*recantpb.Difference, omitted uint32) {
	for leaf := range leaves {
		if len(shown) < maxDifferences {
			d := &recantpb.Difference{Field: FieldName(leaf), Before: leaf.Before, After: leaf.After}
			if size := d.SizeVT(); size <= room {
				d.Before, d.After = bytes.Clone(d.Before), bytes.Clone(d.After) // so as not to hold the whole values
				shown, room = append(shown, d), room-size
				continue
			}
		}
		omitted++
	}
	return shown, omitted
}
