package audit

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/recantpb"
)

// Filter selects changes. All the fields that are given must match. System keys match only by key or prefix.
type Filter struct {
	Actors             []string
	Via, Run, Rollback string
	Keys               []string
	Prefix             string
	Txn                change.TxnID
}

// Matcher is a Filter made ready for use.
type Matcher struct {
	Filter
	actors, keys map[string]bool
	// followed, unless it is nil, spares the calls of one audit from each following the same keys.
	followed *followedPrefixes
}

// Compile returns the filter's matcher.
func (f Filter) Compile() *Matcher {
	return &Matcher{Filter: f, actors: setOf(f.Actors), keys: setOf(f.Keys)}
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// Matches reports whether the filter selects c.
func (m *Matcher) Matches(c *change.Change) bool {
	return m.matchesNames(c.Actor, c.Via, c.Run, c.Rollback) && (len(m.keys) == 0 || m.keys[c.Key]) && (m.Txn.Commit == 0 || m.Txn == c.Txn) &&
		strings.HasPrefix(c.Key, m.Prefix) && (m.byKey() || !recantpb.IsSystemKey(c.Key))
}

// scope returns the keys whose locks may hide a match.
func (f Filter) scope() locks.Scope { return locks.Scope{Keys: f.Keys, Prefix: f.Prefix} }

// byKey reports whether the filter says anything of keys.
func (m *Matcher) byKey() bool { return len(m.keys) > 0 || m.Prefix != "" }

func (m *Matcher) matchesNames(actor, via, run, rollback string) bool {
	return (m.Via == "" || m.Via == via) && (m.Run == "" || m.Run == run) && (m.Rollback == "" || m.Rollback == rollback) && m.matchesActor(actor)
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

// Late yields the matches that a moment shows and that are stored past it.
func (m *Matcher) Late(ctx context.Context, job *budget.Job, g *store.Group, moment hlc.Timestamp) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		overhang, err := g.Overhang(moment)
		if err != nil {
			yield(nil, err)
		}
		for _, span := range overhang {
			for c, err := range m.Changes(ctx, job, g, span) {
				if (err != nil || c.Commit() <= moment) && !yield(c, err) {
					return
				}
			}
		}
	}
}

// Candidates yields all the matches and as little else as the indexes allow. Of those that do not
// match, only the version, key and actor are sure to be set. It ends at an error.
func (m *Matcher) Candidates(ctx context.Context, job *budget.Job, g *store.Group, span store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		// The search for the first change takes a turn too. Where nothing matches, it is all the work.
		if err := job.Step(ctx); err != nil {
			yield(nil, err)
			return
		}
		if commit := m.Txn.Commit; commit != 0 {
			changesAround(ctx, job, g, commit, span)(yield)
			return
		}
		var indexed store.Range
		rest, terms := span, m.terms()
		if upTo, lacks := g.ArchiveLacks(span, terms); lacks {
			// Below the floor a key's history may lead into the archive, and the index does not.
			indexed = store.Range{After: upTo, UpTo: min(max(upTo, g.Floor()), span.UpTo)}
			rest.After = indexed.UpTo
		}
		parts := []iter.Seq2[*change.Change, error]{g.Changes(indexed, terms...)}
		switch {
		case rest.After >= rest.UpTo:
		case len(m.keys) > 0:
			parts = append(parts, m.changesOfNamedKeys(ctx, job, g, rest))
		case m.Prefix != "":
			parts = append(parts, m.changesUnderPrefix(ctx, job, g, rest))
		default:
			parts = append(parts, g.Changes(rest, terms...))
		}
		paced(ctx, job, parts...)(yield)
	}
}

// changesAround yields the changes in a span that may have a commit time.
func changesAround(ctx context.Context, job *budget.Job, g *store.Group, commit hlc.Timestamp, span store.Range) iter.Seq2[*change.Change, error] {
	overhang, err := g.Overhang(commit)
	if err != nil {
		return func(yield func(*change.Change, error) bool) { yield(nil, err) }
	}
	var parts []iter.Seq2[*change.Change, error]
	for _, r := range slices.Insert(overhang, 0, store.Range{After: commit - 1, UpTo: commit}) {
		parts = append(parts, g.Changes(store.Range{After: max(span.After, r.After), UpTo: min(span.UpTo, r.UpTo)}))
	}
	return paced(ctx, job, parts...)
}

// paced yields some runs of changes, one after another, and steps the job for each change. It ends at an error.
func paced(ctx context.Context, job *budget.Job, parts ...iter.Seq2[*change.Change, error]) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for _, changes := range parts {
			for c, err := range changes {
				if err = cmp.Or(err, job.Step(ctx)); !yield(c, err) || err != nil {
					return
				}
			}
		}
	}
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
