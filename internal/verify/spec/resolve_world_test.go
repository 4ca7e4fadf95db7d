package spec

import (
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/google/go-cmp/cmp/cmpopts"
)

type step struct {
	Key     string `json:"key"`
	Version string `json:"version"`
	Actor   string `json:"actor"`
	Omitted int    `json:"omitted"`
	Target  bool   `json:"target"`
}

func (s step) ref() ref { return ref{s.Key, s.Version} }

type skip struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

type job struct {
	ID     string         `json:"id"`
	State  string         `json:"state"`
	AsOf   string         `json:"as_of"`
	Counts map[string]int `json:"counts"`
}

type group struct {
	Kind         string   `json:"kind"`
	Prefix       string   `json:"prefix"`
	Actors       []string `json:"actors"`
	Fields       []string `json:"fields"`
	TargetFields []string `json:"target_fields"`
	Mergeable    bool     `json:"mergeable"`
	Count        int      `json:"count"`
	Example      string   `json:"example"`
}

type groups struct {
	AsOf   string  `json:"as_of"`
	Total  int     `json:"total"`
	Other  int     `json:"other"`
	Groups []group `json:"groups"`
}

func (c caller) groups(id, query string) groups {
	c.Helper()
	return decode[groups](c.call("GET", rollbackPath(id)+"/groups?"+query, nil).ok())
}

func (c caller) conflictKeys(id string, pageRows int, query ...string) []string {
	c.Helper()
	return each(c.list(rollbackPath(id)+"/conflicts", pageRows, query...).Conflicts, func(c conflict) string { return c.Key })
}

// finishJob starts a bulk resolution and waits for its end.
func (c caller) finishJob(id string, body object) job {
	c.Helper()
	path := rollbackPath(id) + "/resolutions"
	j := decode[job](c.call("POST", path, body).ok())
	for deadline := time.Now().Add(time.Minute); j.State == "running" || j.State == "planning"; time.Sleep(5 * time.Millisecond) {
		if j = decode[job](c.call("GET", path+"/"+j.ID, nil).ok()); time.Now().After(deadline) {
			c.Fatalf("the job never finished: %+v", j)
		}
	}
	return j
}

// resolve tries an action on a key, and requires the result or the refusal that the model calls for.
func (w *world) resolve(m *model, key, action string) (_ change, done bool) {
	w.Helper()
	body := object{"key": key, "action": action, "if_version": w.log.newest(key).Version}
	others := action
	if action == "set" {
		body["value"], _ = m.resolution(key, action)
		others = []string{"keep", "restore", "merge"}[len(w.log[key])%3]
	}
	keys, torn := m.linkedTo(key, others)
	if all, _ := m.linkedTo(key, "keep"); len(all) > 1 || torn {
		if body["as_of"] = w.latest; action == "set" {
			body["others"], torn = others, torn || len(keys) < len(all)
		}
	}
	actionOf := func(other string) string { return map[bool]string{true: action, false: others}[other == key] }
	r := w.with("Recant-After", w.latest).call("POST", rollbackPath(m.id)+"/resolve", body)
	f, listed := m.finding(key)
	if !listed {
		r.fails("not_found")
		return change{}, false
	}
	if f.state != "open" || torn || slices.ContainsFunc(keys, func(key string) bool { return actionOf(key) == "merge" && !m.mergeable(key) }) {
		r.fails("invalid")
		return change{}, false
	}
	got := w.audit(filter{Prefix: w.space, From: r.ok().Version})
	w.requireTogether(got, func(string) []string { return keys })
	w.expectResolves(m, actionOf, "", keys, got)
	return w.log.newest(key), true
}

// expectResolves requires that the changes are one resolve for each of the keys, and notes them.
func (w *world) expectResolves(m *model, actionOf func(key string) string, run string, keys []string, got []change) {
	w.Helper()
	want := each(slices.Sorted(slices.Values(keys)), func(key string) change {
		action := actionOf(key)
		value, _ := m.resolution(key, action)
		return change{Key: key, Actor: rootSubject, Op: "resolve", Prev: w.log.newest(key).Version, Rollback: m.id, Run: run, Value: value, Reads: m.readsOf(key, action)}
	})
	slices.SortStableFunc(got, func(a, b change) int { return strings.Compare(a.Key, b.Key) })
	same(w.T, "the resolves", got, want, cmpopts.IgnoreFields(change{}, "Version", "Time", "Txn"))
	for _, c := range got {
		w.note(c)
	}
}

type jobOrder struct {
	action, asOf string
	actor        string // if set, only conflicts that have this later actor
	dry          bool
}

// resolveAll runs a bulk resolution, checks it against the model, and returns each matched key's fate.
func (w *world) resolveAll(m *model, order jobOrder) map[string]string {
	w.Helper()
	then, fates := m.asOf(order.asOf), map[string]string{}
	counts := map[string]int{"matched": 0, "resolved": 0, "skipped": 0, "changed": 0, "not_mergeable": 0}
	var resolved []string
	var skipped []skip
	passes := func(key string) bool {
		return order.actor == "" || slices.Contains(actorsOf(then.later(key)), order.actor)
	}
	for _, key := range then.open() {
		if !passes(key) || fates[key] != "" {
			continue
		}
		keys, torn := then.linkedTo(key, order.action)
		fate := "resolved"
		switch {
		case slices.ContainsFunc(keys, func(key string) bool { return w.log.newest(key).Version > order.asOf }):
			fate = "changed"
		case slices.ContainsFunc(keys, func(key string) bool {
			f, _ := then.finding(key)
			_, offered := then.resolution(key, order.action)
			return !offered || order.action == "restore" && f.adrift
		}):
			fate = "not_mergeable"
		case torn || slices.ContainsFunc(keys, func(key string) bool { return !passes(key) && !then.untouched(key) }):
			fate = "linked"
		}
		if fate != "resolved" {
			skipped, keys = append(skipped, skip{key, fate}), keys[:1]
		} else if !order.dry {
			resolved = append(resolved, keys...)
		}
		for _, key := range keys {
			fates[key] = fate
			counts[fate]++
		}
	}
	counts["matched"], counts["skipped"] = len(fates), len(skipped)

	body := object{"action": order.action, "as_of": order.asOf, "dry_run": order.dry}
	if order.actor != "" {
		body["filter"] = object{"actor": order.actor}
	}
	j := w.finishJob(m.id, body)
	same(w.T, "the job", j, job{j.ID, map[bool]string{true: "planned", false: "complete"}[order.dry], order.asOf, counts})
	same(w.T, "the skipped keys", w.list(rollbackPath(m.id)+"/resolutions/"+j.ID+"/skipped", w.pageRows).Skipped, skipped)
	got := w.audit(filter{Run: j.ID})
	w.requireTogether(got, func(key string) []string {
		keys, _ := then.linkedTo(key, order.action)
		return keys
	})
	w.expectResolves(m, func(string) string { return order.action }, j.ID, resolved, got)
	return fates
}

// checkReview compares what a conflict's detail offers with the model.
func (c caller) checkReview(detail page, m *model, key string) {
	c.Helper()
	if f, _ := m.finding(key); f.state == "open" {
		same(c.T, "the later actors of "+key, detail.Actors, actorsOf(m.later(key)))
		same(c.T, "the later fields of "+key, detail.Fields, m.history.touched(m.later(key)))
		keys, torn := m.linkedTo(key, "restore")
		same(c.T, "the conflicts linked to "+key, each(detail.Linked, func(c conflict) string { return c.Key }), keys[1:])
		same(c.T, "whether a restore would divide a transaction of "+key, detail.NoRestore != "", torn)
	} else {
		same(c.T, "the actors of the resolved "+key, detail.Actors, actorsOf(f.settled))
		same(c.T, "the fields of the resolved "+key, detail.Fields, m.history.touched(f.settled))
	}
	if slices.ContainsFunc(m.history[key], func(c change) bool { return fieldsOf(c.Value)["."] != nil }) {
		return // not a world's values
	}
	same(c.T, "the merge of "+key, detail.Merged, m.merged(key))
}

// checkPath requires a chain of tainted changes from the key's first tainted flagged one to a target.
func (w *world) checkPath(m *model, key string) []step {
	w.Helper()
	steps := w.list(rollbackPath(m.id)+"/path/"+url.PathEscape(key), w.pageRows).Steps
	f, _ := m.finding(key)
	var allowed []ref
	if f.firstTainted.Version != "" {
		allowed = []ref{f.firstTainted.ref()}
	}
	for _, s := range steps {
		c, _ := m.history.find(s.ref())
		if !slices.Contains(allowed, s.ref()) || !m.tainted(s.ref()) || s.Target != m.isTarget(c) || s.Actor != c.Actor {
			w.Fatalf("the path of %s has %+v where one of %v should be: %+v", key, s, allowed, steps)
		}
		for range s.Omitted {
			c, _ = m.history.find(ref{c.Key, c.Prev})
		}
		switch allowed = m.history.readBy(c); {
		case s.Target:
			allowed = nil
		case c.Op == "revert":
			allowed = []ref{{c.Key, c.Restores}}
		}
	}
	if len(allowed) > 0 {
		w.Fatalf("the path of %s does not reach a target: %+v", key, steps)
	}
	return steps
}

// checkGroups compares the groups of open conflicts with the model, and each with its filtered list.
func (w *world) checkGroups(m *model) {
	w.Helper()
	want, members := map[string]group{}, map[string][]string{}
	for _, key := range m.open() {
		f, _ := m.finding(key)
		set, torn := m.linkedTo(key, "merge")
		whole := !torn && !slices.ContainsFunc(set, func(key string) bool { return !m.mergeable(key) })
		g := group{Kind: f.kind, Actors: actorsOf(m.later(key)), Mergeable: whole, Example: key}
		for example, other := range want {
			if other.Kind == g.Kind && other.Mergeable == g.Mergeable && slices.Equal(other.Actors, g.Actors) {
				g = want[example]
			}
		}
		g.Count++
		want[g.Example], members[g.Example] = g, append(members[g.Example], key)
	}
	got := map[string]group{}
	reply := w.groups(m.id, "state=open&by=kind,actors,mergeable")
	for _, g := range reply.Groups {
		got[g.Example] = g
	}
	same(w.T, "the groups", got, want)
	same(w.T, "the total", reply.Total, len(m.open()))
	for _, example := range slices.Sorted(maps.Keys(want)) {
		if g := want[example]; len(g.Actors) <= 1 {
			mergeable := map[bool]string{true: "true", false: "false"}[g.Mergeable]
			keys := w.conflictKeys(m.id, w.pageRows, "state", "open", "kind", g.Kind, "actor", append(g.Actors, "(none)")[0], "match", "exact", "mergeable", mergeable)
			same(w.T, "the members of a group", keys, members[example])
		}
	}
}

// checkMarks requires reads to name the rollback exactly where it has an open conflict. The marks
// are up to date once a grouping has been, unless a leader has just changed.
func (w *world) checkMarks(m *model) {
	w.Helper()
	w.groups(m.id, "")
	marked := func() []string {
		return slices.DeleteFunc(w.log.keys(), func(key string) bool {
			return !slices.Contains(decode[struct {
				OpenConflicts []string `json:"open_conflicts"`
			}](w.get(key)).OpenConflicts, m.id)
		})
	}
	for deadline := time.Now().Add(10 * time.Second); !slices.Equal(marked(), m.open()); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatalf("reads mark %v, and the open conflicts are %v", marked(), m.open())
		}
	}
	w.checkOtherMarks(m)
}
