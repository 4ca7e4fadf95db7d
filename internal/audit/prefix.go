package audit

import (
	"context"
	"iter"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// The changes under a prefix can be found by following its keys, which costs what their number does, or by
// reading history, which costs what its length does. Neither is known beforehand, nor how soon the caller
// will have enough. So a group reads history, and lists the keys as it goes. Once it has read in vain for as
// long as following them all would take, it follows them instead. That costs at most about twice the better way.
const (
	// changesPerKey take as long to read in order as one key takes to follow, or one of its changes to fetch.
	changesPerKey = 64
	// fewKeys are followed at once. More are listed that many at a time.
	fewKeys = 256
	// maxFollowedKeys bounds the memory, to about 20 MB with the longest keys, and the time before the first answer.
	maxFollowedKeys = 1 << 14
)

// changesUnderPrefix yields the changes to keys with the filter's prefix, oldest first, and perhaps others.
func (m *Matcher) changesUnderPrefix(ctx context.Context, job *budget.Job, g *store.Group, span store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for span.UpTo = min(span.UpTo, g.Applied().Stamp); span.After < span.UpTo; {
			known := m.followed.find(g, m.Prefix, span.After)
			if known == nil {
				listed := g.Applied().Stamp // the listing will have every key that has a change up to here
				keys, follow, err := m.readUntilListed(g, &span, yield)
				switch {
				case err == nil && !follow:
					return
				case err == nil && (m.followed == nil || len(keys) <= fewKeys || len(m.actors) > 0):
					m.changesOfKeys(ctx, job, g, keys, span)(yield)
					return
				case err == nil:
					known, err = m.followed.add(ctx, job, g, m.Prefix, keys, store.Range{After: span.After, UpTo: listed})
				}
				if err != nil {
					yield(nil, err)
					return
				}
			}
			for _, version := range known.within(span) {
				if !yield(g.Change(version)) {
					return
				}
			}
			span.After = known.UpTo
		}
	}
}

// readUntilListed yields the changes in a range, and takes them off it, until it is better to follow the
// keys under the prefix. It then returns those.
func (m *Matcher) readUntilListed(g *store.Group, span *store.Range, yield func(*change.Change, error) bool) (keys []string, follow bool, err error) {
	listing, inVain := keyListing{group: g, prefix: m.Prefix}, 0
	if err := listing.extend(); err != nil || listing.complete {
		return listing.keys, true, err
	}
	for c, err := range g.Changes(*span, m.terms()...) {
		if err != nil || !yield(c, nil) {
			return nil, false, err
		}
		if span.After, inVain = c.Version, inVain+1; strings.HasPrefix(c.Key, m.Prefix) {
			inVain -= changesPerKey
		}
		if listed := len(listing.keys); inVain >= listed*changesPerKey && listed < maxFollowedKeys {
			if err := listing.extend(); err != nil || listing.complete {
				return listing.keys, true, err
			}
		}
	}
	return nil, false, nil
}

// keyListing is the first of a group's keys under a prefix.
type keyListing struct {
	group    *store.Group
	prefix   string
	keys     []string
	complete bool
}

func (l *keyListing) extend() error {
	from, limit := l.prefix, len(l.keys)+fewKeys
	if n := len(l.keys); n > 0 {
		from = l.keys[n-1] + "\x00"
	}
	for key, err := range l.group.Keys(l.prefix, from) {
		if err != nil || len(l.keys) == limit {
			return err
		}
		l.keys = append(l.keys, key)
	}
	l.complete = true
	return nil
}
