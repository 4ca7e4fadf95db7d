package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/client"
)

// Half of a long history's changes are to its busy keys. A job changes neighbours keys at once, and people make one change in twenty.
const busyKeys, neighbours, jobActors, staffActors = 500, 100, 100, 5000

// loggedChange is a write that was acknowledged. Jobs come first among the actors.
type loggedChange struct {
	version             client.Version
	key, actor, counter int
}

func historyKey(n int) string   { return fmt.Sprintf("policy/%06d", n) }
func historyActor(n int) string { return fmt.Sprint("actor-", n) }
func historyRun(n int) string   { return fmt.Sprint("run-", n) }

func (c loggedChange) write() client.Write {
	return client.Write{
		Op: client.OpPatch, Key: historyKey(c.key), Value: fmt.Appendf(nil, `{"n":%d}`, c.counter),
		Actor: historyActor(c.actor), Run: historyRun(c.actor), Unconditional: true,
	}
}

func inHistoryOrder(a, b loggedChange) int {
	return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.key, b.key))
}

// longHistory is the callers' own log. Each list is in history's order.
type longHistory struct {
	documents      documents
	otherKeys      int
	all            []loggedChange
	byKey, byActor map[int][]loggedChange
}

func (c *cluster) makeLongHistory(ctx context.Context, versions int) (*longHistory, error) {
	h := &longHistory{documents: newDocuments(2000), otherKeys: 50 * versions, byKey: map[int][]loggedChange{}, byActor: map[int][]loggedChange{}}
	keys, job := busyKeys+h.otherKeys, 0
	for n := range keys + 2*busyKeys*versions {
		if n%neighbours == 0 {
			job = rand.N(jobActors)
		}
		change := loggedChange{key: n, actor: job, counter: n}
		if edit := n - keys; edit >= 0 {
			if change.key = edit % (2 * busyKeys); change.key >= busyKeys {
				change.key = busyKeys + edit%h.otherKeys
			}
			if rand.N(20) == 0 {
				change.actor = jobActors + rand.N(staffActors)
			}
		}
		h.all = append(h.all, change)
	}
	for _, changes := range [][]loggedChange{h.all[:keys], h.all[keys:]} {
		made, err := c.load(ctx, len(changes), func(i int) client.Write {
			w := changes[i].write()
			if changes[i].counter < keys {
				w.Op, w.Value, w.Unconditional = client.OpPut, h.documents.value(i, i), false
			}
			return w
		})
		if err != nil {
			return nil, err
		}
		for i := range changes {
			changes[i].version = made[i]
		}
	}
	slices.SortFunc(h.all, inHistoryOrder)
	for _, change := range h.all {
		h.byKey[change.key], h.byActor[change.actor] = append(h.byKey[change.key], change), append(h.byActor[change.actor], change)
	}
	return h, nil
}

// questionKind says what a filter names. Its keys are busy ones.
type questionKind struct {
	name       string
	keys, rows int
	// It names one of some actors from firstActor on, or with byRun that actor's run.
	firstActor, actors      int
	byRun, byPrefix, fields bool
}

var questionKinds = []questionKind{
	{name: "everything"},
	{name: "job", actors: jobActors},
	{name: "person", firstActor: jobActors, actors: staffActors},
	{name: "key", keys: 1},
	{name: "key, 1000 rows", keys: 1, rows: 1000},
	{name: "key, before and fields", keys: 1, fields: true},
	{name: "100 keys", keys: neighbours},
	{name: "100 keys, job", keys: neighbours, actors: jobActors},
	{name: "100 keys, person", keys: neighbours, firstActor: jobActors, actors: staffActors},
	{name: "100 keys, nobody", keys: neighbours, firstActor: jobActors + staffActors, actors: 1},
	{name: "key, job's run", keys: 1, actors: jobActors, byRun: true},
	{name: "prefix", keys: neighbours, byPrefix: true},
	{name: "prefix, person", keys: neighbours, byPrefix: true, firstActor: jobActors, actors: staffActors},
}

// question is a request as HTTP takes it, and its filter in the log's terms.
type question struct {
	Actor  []string       `json:"actor,omitzero"`
	Run    string         `json:"run,omitzero"`
	Keys   []string       `json:"keys,omitzero"`
	Prefix string         `json:"prefix,omitzero"`
	From   client.Version `json:"from,omitzero"`
	Limit  int            `json:"limit"`
	Before bool           `json:"before,omitzero"`
	Fields bool           `json:"fields,omitzero"`

	kind            questionKind
	firstKey, actor int
}

// question begins half of its audits at some time within the history.
func (h *longHistory) question(kind questionKind) question {
	q := question{kind: kind, Limit: cmp.Or(kind.rows, 100), Before: kind.fields, Fields: kind.fields}
	if rand.N(2) == 0 {
		q.From = h.all[rand.N(len(h.all))].version
	}
	if kind.actors > 0 {
		if q.actor = kind.firstActor + rand.N(kind.actors); kind.byRun {
			q.Run = historyRun(q.actor)
		} else {
			q.Actor = []string{historyActor(q.actor)}
		}
	}
	if kind.keys > 0 {
		q.firstKey = rand.N(busyKeys/kind.keys) * kind.keys
	}
	for i := range kind.keys {
		q.Keys = append(q.Keys, historyKey(q.firstKey+i))
	}
	if kind.byPrefix {
		q.Prefix, q.Keys = q.Keys[0][:len(q.Keys[0])-len("00")], nil
	}
	return q
}

// check compares a first page with the log. It passes over rows that are newer than that.
func (h *longHistory) check(q question, rows []row) error {
	lists := [][]loggedChange{h.all}
	if q.kind.actors > 0 {
		lists[0] = h.byActor[q.actor]
	} else if q.kind.keys > 0 {
		lists = nil
		for i := range q.kind.keys {
			lists = append(lists, h.byKey[q.firstKey+i])
		}
	}
	var want []loggedChange
	for _, list := range lists {
		had := len(want)
		for _, c := range list[sort.Search(len(list), func(i int) bool { return list[i].version >= q.From }):] {
			if q.kind.keys == 0 || c.key >= q.firstKey && c.key < q.firstKey+q.kind.keys {
				if want = append(want, c); len(want) == had+q.Limit {
					break
				}
			}
		}
	}
	slices.SortFunc(want, inHistoryOrder)
	want = want[:min(len(want), q.Limit)]
	rows = slices.DeleteFunc(rows, func(r row) bool { return r.Version > h.all[len(h.all)-1].version })
	if !slices.EqualFunc(rows, want, func(r row, c loggedChange) bool {
		return r.Version == c.version && r.Key == historyKey(c.key) && bytes.Equal(r.Value, h.documents.value(c.counter, c.key))
	}) {
		return fmt.Errorf("the page's %d rows are not the log's %d", len(rows), len(want))
	}
	return nil
}
