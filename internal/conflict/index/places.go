package index

// A lookup reads a damaged record that has had a place in its range at any time since just before the damage (package fieldtaint).
// The index of the field has only the present places, so a leader finds the others in history, and keeps them while it is asked.

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/semaphore"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/rollback/fieldtaint"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
)

const (
	// keepPlaces is how long they outlast their last use.
	keepPlaces = time.Minute
	// Placing a key takes about as long as passing over changesPerKey changes, and to begin afresh as long as placing fewestKeys.
	changesPerKey, fewestKeys = 16, 1000
)

// damage is a conflict index, and the history that it is about.
type damage struct {
	saved
	group *store.Group
	step  func() error
}

// placesByField has a term's places.
type placesByField struct {
	mu  sync.Mutex
	all map[placesName]*places
	// unindexed is the only one of those that has no index. A caller may declare lookups of any number of fields, and each holds every damaged key.
	unindexed placesName
}

type placesName struct{ source, prefix, field string }

// places are where one conflict index's damaged keys under a prefix have been, by one field.
type places struct {
	// expiry runs while they have no users. The lock of their placesByField guards both.
	expiry *time.Timer
	users  int
	// turn guards the rest.
	turn *semaphore.Weighted
	// They have each key that was damaged at whole, and others. Each has all its places up to through.
	whole, through hlc.Timestamp
	keys           map[string]bool
	// byPlace is by sort key and then key.
	byPlace btree.Map[string, place]
	// moved has the keys with a place other than their present one, each with the first moment at which any lookup read it damaged.
	moved btree.Map[string, hlc.Timestamp]
	// unplaced are the keys that have yet to be read, each from a version on. So a call that runs out of time leaves its work to the next.
	unplaced map[string]hlc.Timestamp
}

type place struct {
	key string
	// from is the first moment at which a lookup of it read a damaged record.
	from hlc.Timestamp
}

// of returns some places, which are kept until a while after done.
func (b *placesByField) of(source string, lookup change.Scan, catalog *fieldindex.Catalog) (_ *places, done func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	name := placesName{source, strings.Clone(lookup.Prefix), strings.Clone(lookup.Field)}
	if b.all[name] == nil {
		b.add(name, isIndexed(lookup, catalog))
	}
	p := b.all[name]
	p.expiry.Stop()
	p.users++
	return p, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if p.users--; p.users == 0 && b.all[name] == p {
			p.expiry.Reset(keepPlaces)
		}
	}
}

func (b *placesByField) add(name placesName, indexed bool) {
	if b.all == nil {
		b.all = map[placesName]*places{}
	}
	if !indexed {
		if last := b.all[b.unindexed]; last != nil {
			last.expiry.Stop()
			delete(b.all, b.unindexed)
		}
		b.unindexed = name
	}
	b.all[name] = &places{turn: semaphore.NewWeighted(1), expiry: time.AfterFunc(keepPlaces, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.all, name)
	})}
}

func isIndexed(lookup change.Scan, catalog *fieldindex.Catalog) bool {
	return slices.ContainsFunc(catalog.Indexes, func(x fieldindex.Index) bool { return x.Prefix == lookup.Prefix && x.Field == lookup.Field })
}

// keysReadBy yields the damaged keys that a lookup read, among some that no longer are. The caller must have no turn of the budget.
// With blind, all that have moved come first, so that their past places make no difference.
func (p *places) keysReadBy(ctx context.Context, d damage, lookup change.Scan, blind bool) (iter.Seq2[string, error], error) {
	if err := p.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.turn.Release(1)
	if err := p.noteChanges(d, lookup); err != nil {
		return nil, err
	}
	if err := p.place(d, lookup.Field); err != nil {
		return nil, err
	}
	all, moved, within := p.byPlace.Copy(), p.moved.Copy(), fieldrange.Of(lookup.Proto())
	return func(yield func(string, error) bool) {
		more := true
		if blind {
			moved.Scan(func(key string, from hlc.Timestamp) bool {
				more = from > lookup.AsOf || yield(key, nil)
				return more
			})
		}
		if !more {
			return
		}
		all.Ascend(within.Low, func(name string, at place) bool {
			return name < within.High && (at.from > lookup.AsOf || yield(at.key, nil))
		})
	}, nil
}

// noteChanges moves whole and through to the present. Only a change of a key can give it a place, or damage that a lookup can read.
func (p *places) noteChanges(d damage, lookup change.Scan) error {
	news := store.Range{After: p.through, UpTo: d.group.Applied().Stamp}
	if d.whole > p.whole {
		news.After = min(p.through, p.whole)
	}
	changes, err := d.group.AboutChanges(news)
	if err != nil {
		return err
	}
	if p.keys == nil || changes > changesPerKey*int64(max(len(p.keys), fewestKeys)) {
		return p.begin(d, lookup, news.UpTo)
	}
	others := map[string]bool{}
	for c, err := range d.group.Skim(news) {
		if err := cmp.Or(err, d.step()); err != nil {
			return err
		}
		switch _, waits := p.unplaced[c.Key]; {
		case waits || !strings.HasPrefix(c.Key, lookup.Prefix):
		case p.keys[c.Key] && c.Version > p.through:
			p.unplaced[strings.Clone(c.Key)] = c.Version
		case !p.keys[c.Key] && p.whole < c.Version && c.Version <= d.whole:
			others[strings.Clone(c.Key)] = true
		}
	}
	for key := range others {
		h, err := d.packs.HistoryOf(d.rows, key, d.whole)
		if err := cmp.Or(err, d.step()); err != nil {
			return err
		}
		if h.Damaged(d.whole) {
			p.add(h)
		}
	}
	p.whole, p.through = max(p.whole, d.whole), news.UpTo
	return nil
}

// begin starts afresh, from the conflict index.
func (p *places) begin(d damage, lookup change.Scan, now hlc.Timestamp) error {
	p.keys, p.unplaced = map[string]bool{}, map[string]hlc.Timestamp{}
	p.byPlace.Clear()
	p.moved.Clear()
	for h, err := range d.histories(lookup) {
		if err != nil {
			p.keys = nil
			return err
		}
		p.add(h)
	}
	p.whole, p.through = d.whole, now
	return nil
}

func (p *places) add(h *trace.History) { p.keys[h.Key], p.unplaced[h.Key] = true, h.FirstChanged() }

// place reads the history of the unplaced keys.
func (p *places) place(d damage, field string) error {
	path, pathErr := jsondoc.ParseName(field)
	var key, present string
	var failed error
	keys := func(yield func(string, []fieldtaint.Spell) bool) {
		for key = range maps.Keys(p.unplaced) {
			var head store.Record
			if head, failed = d.group.Record(key, hlc.Max); failed != nil {
				return
			}
			present = fieldtaint.SortKey(head.Value, path)
			if !yield(key, []fieldtaint.Spell{{From: p.unplaced[key], Until: hlc.Max}}) {
				return
			}
			delete(p.unplaced, key)
		}
		p.unplaced = map[string]hlc.Timestamp{} // a map does not shrink
	}
	err := fieldtaint.Places(fieldtaint.Case{History: d.group, Keys: keys, Pace: d.step}, field, hlc.Max, func(sortKey string, from, _ hlc.Timestamp) {
		name := sortKey + key
		if had, ok := p.byPlace.Get(name); ok && had.from <= from {
			from = had.from
		} else {
			p.byPlace.Set(name, place{name[len(sortKey):], from})
		}
		if first, ok := p.moved.Get(key); sortKey != present && (!ok || from < first) {
			p.moved.Set(key, from)
		}
	})
	return cmp.Or(pathErr, err, failed)
}
