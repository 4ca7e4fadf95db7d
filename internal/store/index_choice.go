package store

import "github.com/harbor-mutual/recant/internal/base/hlc"

const (
	// revisionsPerBlock take about as long to follow as one block of change records takes to search.
	revisionsPerBlock = 6
	// A key with fewVersions is not worth a seek to count them better.
	fewVersions = 16
)

// IndexIsShorter reports whether the changes in a range that have any of some terms are cheaper to read than the
// histories of some keys. It looks at no more keys than it must, and at most mostBlocks entries of the index. It says no if
// the range reaches into the archive, or on an error, which the reading will report.
func (g *Group) IndexIsShorter(span Range, anyOf []Term, keys []string, mostBlocks int, pace func() error) bool {
	meta := g.columns[metaColumn]
	if len(anyOf) == 0 || span.After+1 < g.LocalFrom() {
		return false
	}
	first, err := meta.BlockOf(span.After + 1)
	if err != nil {
		return false
	}
	blocks, counted, versions, shorter := 0, 0, 0, true
	err = g.eachListedBlock(prefixesOf(anyOf), first, span.UpTo, func(hlc.Timestamp) bool {
		for blocks++; blocks*revisionsPerBlock > versions && counted < len(keys) && pace() == nil; counted++ {
			if counted%PrefetchBatch == 0 {
				g.PrefetchVersions(keys[counted:min(counted+PrefetchBatch, len(keys))], span, 1)
			}
			versions += g.versionsWithin(keys[counted], span)
		}
		shorter = blocks <= mostBlocks && blocks*revisionsPerBlock <= versions && pace() == nil
		return shorter
	})
	return shorter && err == nil
}

// versionsWithin returns about how many versions a key has in a range.
func (g *Group) versionsWithin(key string, span Range) int {
	r := g.borrowReader()
	defer r.giveBack()
	last, _, err := r.seek(key, span.UpTo)
	if err != nil || last <= span.After {
		return 0
	}
	newest, err := r.revision(last)
	if err != nil || newest.ordinal < fewVersions {
		return int(newest.ordinal) + 1
	}
	_, first, _ := r.seekFrom(last, span.After)
	oldest, _ := r.revision(first)
	return int(newest.ordinal-oldest.ordinal) + 1
}

func prefixesOf(terms []Term) (prefixes []string) {
	for _, term := range terms {
		prefixes = append(prefixes, string(term.appendPrefix(nil)))
	}
	return prefixes
}
