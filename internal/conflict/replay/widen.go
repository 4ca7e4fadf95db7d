package replay

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// tenure is some moments through all of which a key had a version.
type tenure struct {
	change.Ref
	// prefix is the key through its first slash.
	prefix        string
	from, through uint64
}

// widen declares as one scan the sources under a prefix that were current at one moment. That reads the keys between them too,
// so another rollback may list more than it must, and never less.
func (g *graph) widen(b *basis) {
	var all []tenure
	b.sources = slices.DeleteFunc(b.sources, func(ref change.Ref) bool {
		through := g.keys[ref.Key].lastMomentOf(uint64(ref.Version), g.scope.AsOf)
		if through != 0 {
			all = append(all, tenure{ref, ref.Key[:strings.IndexByte(ref.Key, '/')+1], min(uint64(ref.Version), through), through})
		}
		return through != 0
	})
	slices.SortFunc(all, func(a, b tenure) int { return cmp.Or(cmp.Compare(a.prefix, b.prefix), cmp.Compare(a.from, b.from)) })
	for len(all) > 0 {
		n, moment, low, high := 0, all[0].through, all[0].Key, all[0].Key
		for ; n < len(all) && all[n].prefix == all[0].prefix && all[n].from <= moment; n++ {
			moment, low, high = min(moment, all[n].through), min(low, all[n].Key), max(high, all[n].Key)
		}
		if n == 1 {
			b.sources = append(b.sources, all[0].Ref)
		} else {
			b.ranges = append(b.ranges, change.Scan{Prefix: readset.CommonPrefix(low, high), Through: high, AsOf: hlc.Timestamp(moment)})
		}
		all = all[n:]
	}
	b.sources = change.SortRefs(b.sources)
}

// lastMomentOf returns the last moment up to now at which the key is known to have had a version, or zero.
func (l *line) lastMomentOf(version, now uint64) (last uint64) {
	if version == recantpb.NeverExisted {
		return 0
	} else if l.base != nil && version >= l.base.Version {
		if next := l.after(version); next < len(l.changes) {
			return l.changes[next].Commit - 1
		}
		return now
	}
	for _, t := range l.at {
		if t.Version == version {
			last = t.through
		}
	}
	return last
}
