package store

import "github.com/harbor-mutual/recant/internal/base/hlc"

// Each step along a key's history in the archive is a request, which waits for the last. To reach a past time takes
// about stepsToPast of them. A few blocks, leastBlocks, are always cheaper.
const stepsToPast, leastBlocks = 8, 32

// ArchiveLacks reports whether the index shows that no change in the archived part of a range has any of some terms.
// If so it returns where that part ends. It reads only this disk.
func (g *Group) ArchiveLacks(span Range, anyOf []Term) (upTo hlc.Timestamp, lacks bool) {
	upTo = min(span.UpTo, g.EvictedUpTo())
	if len(anyOf) == 0 || span.After >= upTo {
		return 0, false
	}
	// Only the archive knows where the range's first block begins, so this looks from the start of its segment.
	segment, _, err := g.findArchived(metaColumn, span.After+1)
	if err != nil {
		return 0, false
	}
	lacks = true
	err = g.eachListedBlock(prefixesOf(anyOf), segment.First, upTo, func(hlc.Timestamp) bool {
		lacks = false
		return false
	})
	return upTo, lacks && err == nil
}

// IndexBeatsKeys reports whether, in the part of a range that is in the archive, the changes that have any of some terms are
// cheaper to read than the histories of some keys. If so it returns where that part ends, and gets ready for Changes. The
// index is on this disk, so all its blocks share one wait.
func (g *Group) IndexBeatsKeys(span Range, anyOf []Term, keys []string) (upTo hlc.Timestamp, beats bool) {
	local := g.columns[metaColumn].LocalFrom()
	if len(anyOf) == 0 || span.After+1 >= local {
		return 0, false
	}
	steps := stepsToPast
	if span.UpTo >= local {
		// If the keys are young, following them works with the archive down.
		if steps = g.archivedVersions(keys, span.After); steps == 0 {
			return 0, false
		}
	}
	rows, err := g.cursor()
	if err != nil {
		return 0, false
	}
	defer rows.Close()
	listed, blocks := postings{unpack: unpacker{group: g}, rows: rows, upTo: min(span.UpTo, local-1)}, []hlc.Timestamp{span.After + 1}
	for _, term := range anyOf {
		listed.add(string(term.appendPrefix(nil)), span.After+1)
	}
	for block := listed.next(); block != 0; block = listed.next() {
		if blocks = append(blocks, block); len(blocks) > max(steps*len(keys), leastBlocks) {
			return 0, false
		}
	}
	g.columns[metaColumn].Prefetch(blocks[:min(len(blocks), PrefetchBatch)])
	return listed.upTo, true
}

// archivedVersions returns about how many versions each key has in the archive, going by the first that is sure to have
// one there after a time. It returns zero if none is. It reads only this disk.
func (g *Group) archivedVersions(keys []string, after hlc.Timestamp) int {
	r, floor, local := g.borrowReader(), g.Floor(), g.columns[dataColumn].LocalFrom()
	defer r.giveBack()
	if floor < local {
		return 0
	}
	for _, key := range keys[:min(len(keys), stepsToPast)] {
		at, _, err := r.seek(key, floor)
		for err == nil && at > after {
			var l revision
			if l, err = r.revision(at); err == nil && l.prev > after && l.prev < local {
				return int(l.ordinal)
			}
			if at = l.prev; l.skip >= local {
				at = l.skip
			}
		}
	}
	return 0
}
