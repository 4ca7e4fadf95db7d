package trace

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sort"
	"strings"
	"sync"

	"github.com/tidwall/btree"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

var errInjected = errors.New("injected failure")

// entry is one event of a made-up history.
type entry struct {
	change.Change
	kind Kind
}

// world is a history in several groups, with rows in memory. Any of its calls may fail.
type world struct {
	groups      [][]*entry
	byRef       map[change.Ref]*entry
	batchEvents int

	mu        sync.Mutex
	rows      btree.Map[string, []byte]
	saves     int
	failOneIn int // zero for never
	rng       *rand.Rand
}

func newWorld(groups, batchEvents int, seed uint64) *world {
	return &world{groups: make([][]*entry, groups), byRef: map[change.Ref]*entry{}, batchEvents: batchEvents, rng: rand.New(rand.NewPCG(seed, 1))}
}

func (w *world) add(e *entry) {
	g := int(e.Key[len(e.Key)-1]) % len(w.groups)
	w.groups[g] = append(w.groups[g], e)
	if e.kind&^AfterCut < Conflict {
		w.byRef[change.Ref{Key: e.Key, Version: e.Version}] = e
	}
}

func (w *world) config(maxBacklogBytes int) Config {
	c := Config{Source: w, Rows: w, Pacer: w, MaxKeys: plenty, MaxBacklogBytes: maxBacklogBytes}
	for g := range w.groups {
		c.Groups = append(c.Groups, cluster.GroupID(g))
	}
	return c
}

func (w *world) fault() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failOneIn > 0 && w.rng.IntN(w.failOneIn) == 0 {
		return errInjected
	}
	return nil
}

func (w *world) Step(context.Context) error { return nil }

func (w *world) Pause() {}

func (w *world) Start(context.Context) (hlc.Timestamp, error) { return 1, w.fault() }

func (w *world) Pull(_ context.Context, g cluster.GroupID, r store.Range) (Batch, error) {
	entries := w.groups[g]
	events := NewEncoder()
	for n, e := range entries[sort.Search(len(entries), func(i int) bool { return entries[i].Version > r.After }):] {
		if e.Version > r.UpTo {
			break
		}
		events.Add(e.kind, &e.Change)
		if n+1 == w.batchEvents {
			r.UpTo = e.Version
		}
	}
	return Batch{events.Finish(), r.UpTo}, w.fault()
}

func (w *world) Exists(_ context.Context, ref change.Ref) (bool, error) {
	return w.byRef[ref] != nil, w.fault()
}

func (w *world) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	return func(yield func(store.Row, error) bool) {
		w.rows.Ascend(max(prefix, from), func(key string, value []byte) bool {
			return strings.HasPrefix(key, prefix) && yield(store.Row{Key: key, Value: value}, nil)
		})
	}
}

// Save, when it fails, keeps every other row.
func (w *world) Save(_ context.Context, rows []store.Row) error {
	err := w.fault()
	w.saves++
	for i, row := range rows {
		if err == nil || (i+w.saves)%2 == 0 {
			w.rows.Set(row.Key, row.Value)
		}
	}
	return err
}
