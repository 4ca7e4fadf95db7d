package audit

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// fewKeys under a prefix, in one group, are quicker to follow one by one than history is to read.
const fewKeys = 256

// Filter selects changes. All the fields that are given must match. System keys match only by key or prefix.
type Filter struct {
	Actors             []string
	Via, Run, Rollback string
	Keys               []string
	Prefix             string
}

// Matcher is a Filter made ready for use.
type Matcher struct {
	Filter
	actors, keys map[string]bool
}

// Compile returns the filter's matcher.
func (f Filter) Compile() *Matcher { return &Matcher{f, setOf(f.Actors), setOf(f.Keys)} }

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// Matches reports whether the filter selects c.
func (m *Matcher) Matches(c *change.Change) bool {
	return (m.Via == "" || m.Via == c.Via) && (m.Run == "" || m.Run == c.Run) && (m.Rollback == "" || m.Rollback == c.Rollback) &&
		m.matchesActor(c.Actor) && (len(m.keys) == 0 || m.keys[c.Key]) &&
		strings.HasPrefix(c.Key, m.Prefix) &&
		(len(m.keys) > 0 || m.Prefix != "" || !recantpb.IsSystemKey(c.Key))
}

func (m *Matcher) matchesActor(actor string) bool { return len(m.actors) == 0 || m.actors[actor] }

// Groups returns the groups that can hold a match.
func (m *Matcher) Groups(layout *cluster.Layout) []cluster.GroupID {
	if len(m.keys) == 0 {
		return layout.AllGroups()
	}
	groups := map[cluster.GroupID]bool{}
	for key := range m.keys {
		groups[layout.GroupOf(key)] = true
	}
	return slices.Sorted(maps.Keys(groups))
}

// Changes yields a group's matches in a range, oldest first. It steps the job for each change that it reads.
func (m *Matcher) Changes(ctx context.Context, job *budget.Job, g *store.Group, span store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for c, err := range m.Candidates(ctx, job, g, span) {
			if (err != nil || m.Matches(c)) && !yield(c, err) {
				return
			}
		}
	}
}

// Candidates yields all the matches and as little else as the indexes allow. Of those that do not
// match, only the version, key and actor are sure to be set. It ends at an error.
func (m *Matcher) Candidates(ctx context.Context, job *budget.Job, g *store.Group, span store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		if span.After >= span.UpTo {
			return
		}
		keys, few, err := m.fewKeys(g)
		if err != nil {
			yield(nil, err)
			return
		}
		changes := g.Changes(span, m.terms()...)
		if few {
			changes = m.changesOfKeys(ctx, job, g, keys, span)
		}
		for c, err := range changes {
			if err = cmp.Or(err, job.Step(ctx)); !yield(c, err) || err != nil {
				return
			}
		}
	}
}

// fewKeys returns the keys that can match, if the filter names them or has a narrow prefix.
func (m *Matcher) fewKeys(g *store.Group) (keys []string, few bool, err error) {
	if len(m.keys) > 0 || m.Prefix == "" {
		return slices.Collect(maps.Keys(m.keys)), len(m.keys) > 0, nil
	}
	for key, err := range g.Keys(m.Prefix, m.Prefix) {
		if keys = append(keys, key); err != nil || len(keys) > fewKeys {
			return nil, false, err
		}
	}
	return keys, true, nil
}

// terms returns the index terms that are likely to be the narrowest.
func (m *Matcher) terms() (terms []store.Term) {
	switch {
	case m.Rollback != "":
		return []store.Term{{Field: store.ByRollback, Name: m.Rollback}}
	case m.Run != "":
		return []store.Term{{Field: store.ByRun, Name: m.Run}}
	case len(m.actors) == 0 && m.Via != "":
		return []store.Term{{Field: store.ByVia, Name: m.Via}}
	}
	for actor := range m.actors {
		terms = append(terms, store.Term{Field: store.ByActor, Name: actor})
	}
	return terms
}
