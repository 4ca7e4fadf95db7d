package audit

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// A key's versions are looked up a few at first, as most keys have few, and then in doubling runs.
const firstRun, longestRun = 16, 1024

// keyHistory is the part of one key's history that has not been yielded.
type keyHistory struct {
	key      string
	versions []store.KeyVersion
	// rest is where more may follow. It is empty once the key is exhausted.
	rest store.Range
	run  int
}

func (k *keyHistory) refill(g *store.Group) error {
	span := k.rest
	k.rest, k.run = store.Range{}, min(max(2*k.run, firstRun), longestRun)
	for found, err := range g.KeyVersions(k.key, span) {
		if err != nil {
			return err
		}
		if k.versions = append(k.versions, found); len(k.versions) == k.run {
			k.rest = store.Range{After: found.Version, UpTo: span.UpTo}
			break
		}
	}
	return nil
}

// keyChange is what a key's history tells of one of its changes.
type keyChange struct {
	key string
	store.KeyVersion
}

// changesOfNamedKeys is changesOfKeys for the filter's own. In the archive it may yield the actor's other changes too.
func (m *Matcher) changesOfNamedKeys(ctx context.Context, job *budget.Job, g *store.Group, span store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		keys, terms := slices.Collect(maps.Keys(m.keys)), m.terms()
		if upTo, beats := g.IndexBeatsKeys(span, terms, keys); beats {
			for c, err := range g.Changes(store.Range{After: span.After, UpTo: upTo}, terms...) {
				if !yield(c, err) || err != nil {
					return
				}
			}
			span.After = upTo
		}
		if span.After < span.UpTo {
			m.changesOfKeys(ctx, job, g, keys, span)(yield)
		}
	}
}

// To see whether the index is shorter than the keys' histories may cost about what following them has. That is
// blocksPerKey entries of the index at the start, and one for each version passed in vain, once those are firstInVain.
const blocksPerKey, firstInVain = 32, 256

// changesOfKeys yields the keys' changes, oldest first. If its actor rules one out, its record is not read.
// From where the filter's index is shorter, it yields that one's changes in their place.
func (m *Matcher) changesOfKeys(ctx context.Context, job *budget.Job, g *store.Group, keys []string, span store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		terms, rest, inVain, lookAt := m.terms(), span, 0, firstInVain
		tookIndex := func(mostBlocks int) bool {
			shorter := g.IndexIsShorter(rest, terms, keys, mostBlocks, func() error { return job.Step(ctx) })
			if shorter {
				g.Changes(rest, terms...)(yield)
			}
			return shorter
		}
		if len(keys) == 0 || tookIndex(blocksPerKey*len(keys)) {
			return
		}
		for found, err := range versionsOfKeys(ctx, job, g, keys, span) {
			c := &change.Change{Key: found.key, Version: found.Version, Actor: found.Actor}
			if err == nil && m.matchesActor(found.Actor) {
				c, err = g.Change(found.Version)
			}
			if !yield(c, err) || err != nil {
				return
			}
			if rest.After = found.Version; m.Matches(c) {
				continue
			}
			if inVain++; inVain == lookAt {
				if lookAt *= 2; tookIndex(inVain) {
					return
				}
			}
		}
	}
}

// versionsOfKeys merges the keys' histories, oldest first.
func versionsOfKeys(ctx context.Context, job *budget.Job, g *store.Group, keys []string, span store.Range) iter.Seq2[keyChange, error] {
	return func(yield func(keyChange, error) bool) {
		var queue []*keyHistory // sorted by next version, the oldest last
		enqueue := func(k *keyHistory) error {
			if len(k.versions) == 0 && k.rest.After < k.rest.UpTo {
				if err := cmp.Or(job.Step(ctx), k.refill(g)); err != nil {
					return err
				}
			}
			if len(k.versions) > 0 {
				i, _ := slices.BinarySearchFunc(queue, k, func(a, b *keyHistory) int { return cmp.Compare(b.versions[0].Version, a.versions[0].Version) })
				queue = slices.Insert(queue, i, k)
			}
			return nil
		}
		for i, key := range keys {
			if i%store.PrefetchBatch == 0 && job.Step(ctx) == nil {
				g.PrefetchVersions(keys[i:min(i+store.PrefetchBatch, len(keys))], span, firstRun)
			}
			if err := enqueue(&keyHistory{key: key, rest: span}); err != nil {
				yield(keyChange{}, err)
				return
			}
		}
		for len(queue) > 0 {
			k := queue[len(queue)-1]
			if !yield(keyChange{k.key, k.versions[0]}, nil) {
				return
			}
			k.versions, queue = k.versions[1:], queue[:len(queue)-1]
			if err := enqueue(k); err != nil {
				yield(keyChange{}, err)
				return
			}
		}
	}
}
