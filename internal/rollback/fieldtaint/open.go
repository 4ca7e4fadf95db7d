package fieldtaint

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// openLookups finds those of some lookups that have a place in their range, without visiting the others.
type openLookups struct {
	// ranges are in order of Low. They are also a tree, in which the middle of each slice is the parent of its halves.
	ranges []asked
	// first has the verdicts, of which count are still to come.
	first            []string
	count            int
	earliest, latest hlc.Timestamp
	excused          func(lookup int, key string) bool
}

// asked is one range, with the lookups of it that have no verdict, in order of their moments.
type asked struct {
	fieldrange.Range
	lookups []lookup
	// highest is the greatest High in its subtree.
	highest string
}

type lookup struct {
	number int
	moment hlc.Timestamp
}

func newOpenLookups(scans []change.Scan) *openLookups {
	o := &openLookups{first: make([]string, len(scans)), count: len(scans), earliest: hlc.Max}
	byRange := map[fieldrange.Range][]lookup{}
	for i, scan := range scans {
		r := fieldrange.Of(scan.Proto())
		byRange[r], o.earliest, o.latest = append(byRange[r], lookup{i, scan.AsOf}), min(o.earliest, scan.AsOf), max(o.latest, scan.AsOf)
	}
	for r, lookups := range byRange {
		slices.SortFunc(lookups, func(a, b lookup) int { return cmp.Compare(a.moment, b.moment) })
		o.ranges = append(o.ranges, asked{Range: r, lookups: lookups})
	}
	slices.SortFunc(o.ranges, func(a, b asked) int { return strings.Compare(a.Low, b.Low) })
	summarize(o.ranges)
	return o
}

func summarize(tree []asked) (highest string) {
	if len(tree) == 0 {
		return ""
	}
	middle := len(tree) / 2
	tree[middle].highest = max(tree[middle].High, summarize(tree[:middle]), summarize(tree[middle+1:]))
	return tree[middle].highest
}

// settle makes a key the verdict of the lookups that have its place, and whose moments are from one time up to another.
func (o *openLookups) settle(sortKey, key string, from, until hlc.Timestamp) {
	if sortKey != "" && from <= o.latest && o.earliest < until {
		o.settleIn(o.ranges, sortKey+key, key, from, until)
	}
}

func (o *openLookups) settleIn(tree []asked, place, key string, from, until hlc.Timestamp) {
	for len(tree) > 0 && place < tree[len(tree)/2].highest {
		middle := len(tree) / 2
		o.settleIn(tree[:middle], place, key, from, until)
		a := &tree[middle]
		if place < a.Low {
			return
		}
		if place < a.High {
			i := sort.Search(len(a.lookups), func(i int) bool { return a.lookups[i].moment >= from })
			j, kept := i, i
			for ; j < len(a.lookups) && a.lookups[j].moment < until; j++ {
				if l := a.lookups[j]; o.excused != nil && o.excused(l.number, key) {
					a.lookups[kept], kept = l, kept+1
				} else {
					o.first[l.number] = key
				}
			}
			a.lookups, o.count = slices.Delete(a.lookups, kept, j), o.count-(j-kept)
		}
		tree = tree[middle+1:]
	}
}
