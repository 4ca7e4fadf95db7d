package audit

import (
	"context"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	// versionsPerKey are found ahead. That takes about as long again as starting on the keys did.
	versionsPerKey = 4
	// maxFollowed prefixes, of at most 65,536 versions each, take at most 32 MB.
	maxFollowed = 64
)

// followedPrefixes keeps the versions that were last found under some prefixes. An audit asks each group
// a few times for each page, and to begin on thousands of keys costs far more than a page's rows do.
// A nil one keeps nothing.
type followedPrefixes struct {
	mu     sync.Mutex
	recent []*followedPrefix // the newest last
}

// followedPrefix is all of a group's versions under a prefix in a range. It never changes.
type followedPrefix struct {
	group  cluster.GroupID
	prefix string
	store.Range
	versions []hlc.Timestamp
	// chain, at UpTo, shows that no copy has replaced the history since.
	chain store.Hash
}

// find returns what is known of the versions that come next after one, or nil.
func (f *followedPrefixes) find(g *store.Group, prefix string, after hlc.Timestamp) *followedPrefix {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	recent := f.recent
	f.mu.Unlock()
	for _, p := range slices.Backward(recent) {
		if p.group == g.ID() && p.prefix == prefix && p.After <= after && after < p.UpTo {
			if chain, err := g.Chain(p.UpTo); err == nil && chain == p.chain {
				return p
			}
		}
	}
	return nil
}

// add follows all the keys under a prefix through the first part of a range, and keeps what it finds.
func (f *followedPrefixes) add(ctx context.Context, job *budget.Job, g *store.Group, prefix string, keys []string, span store.Range) (*followedPrefix, error) {
	p := &followedPrefix{group: g.ID(), prefix: prefix, Range: span}
	for found, err := range versionsOfKeys(ctx, job, g, keys, span) {
		if err == nil {
			err = job.Step(ctx)
		}
		if err != nil {
			return nil, err
		}
		if p.versions = append(p.versions, found.Version); len(p.versions) == versionsPerKey*len(keys) {
			p.UpTo = found.Version
			break
		}
	}
	var err error
	if p.chain, err = g.Chain(p.UpTo); err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent = append(slices.Clone(f.recent[max(len(f.recent)-maxFollowed+1, 0):]), p)
	return p, nil
}

func (p *followedPrefix) within(span store.Range) []hlc.Timestamp {
	from, _ := slices.BinarySearch(p.versions, span.After+1)
	to, _ := slices.BinarySearch(p.versions, span.UpTo+1)
	return p.versions[from:to]
}
