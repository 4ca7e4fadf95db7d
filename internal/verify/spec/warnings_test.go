package spec

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestRollbacksDoNotMislead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	start(t).runAll(map[string]func(caller){
		"a cancelled plan":      testCancelledPlan,
		"wide selectors":        testWideSelectors,
		"nothing selected":      testNothingSelected,
		"writes before from":    testWritesBeforeFrom,
		"no condition":          testUnconditionalWriters,
		"undoing a rollback":    testUndoingARollback,
		"putting others back":   testPuttingBackOtherReverts,
		"another's target":      testBringingBackAnothersTarget,
		"what a restore erases": testWhatARestoreErases,
	})
}

type nameCount struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
}

type earlier struct {
	Name    string `json:"name"`
	Changes int    `json:"changes"`
	First   string `json:"first"`
	Last    string `json:"last"`
}

type warned struct {
	MatchedNothing      bool        `json:"matched_nothing"`
	BeforeFrom          []earlier   `json:"before_from"`
	UnconditionalActors []nameCount `json:"unconditional_actors"`
	ResolvesLeft        int         `json:"resolves_left"`
	BringsBack          []nameCount `json:"brings_back"`
	UndoneBy            []nameCount `json:"undone_by"`
}

// wantWarned requires the status's fields, and a sentence with each of some words.
func (c caller) wantWarned(id string, want warned, words ...string) {
	c.Helper()
	r := c.call("GET", rollbackPath(id), nil).ok()
	same(c.T, "the warnings' fields", decode[warned](r), want)
	sentences := decode[struct {
		Warnings []string `json:"warnings"`
	}](r).Warnings
	if len(sentences) != len(words) {
		c.Fatalf("the warnings are %q, want one with each of %q", sentences, words)
	}
	for i, sentence := range sentences {
		if !strings.Contains(sentence, words[i]) {
			c.Errorf("the warning %q lacks %q", sentence, words[i])
		}
	}
}

func (c caller) plan(selector filter) string {
	c.Helper()
	return c.await(c.createRollback(object{"select": selector, "dry_run": true}).ID, "planned").ID
}

// edit is a conditional patch of a key's newest version.
func (c caller) edit(actor, key string, patch object) reply {
	c.Helper()
	return c.actingFor(actor).patch(key, object{"patch": patch, "if_version": c.get(key).Version}).ok()
}

func (c caller) spoilt(short string) (key string, bad reply) {
	c.Helper()
	key = c.name(short)
	c.set(key, object{"premium": 100})
	return key, c.edit("job", key, object{"premium": 1000})
}

func testCancelledPlan(c caller) {
	key, bad := c.spoilt("policy")
	c.edit("bob", key, object{"tax": 100})
	c.put(c.name("letter"), object{"value": 1, "reads": []ref{bad.ref()}}).ok()
	id := c.plan(c.everythingBy("job"))
	same(c.T, "the plan's open conflicts", c.status(id).Counts["open"], 2)
	for _, cancelled := range []status{decode[status](c.control(id, "cancel").ok()), c.status(id)} {
		n := cancelled.Counts
		same(c.T, "the status", []any{cancelled.State, cancelled.StartedBy, n["open"], n["derived"], n["keys"]}, []any{"cancelled", "", 0, 0, 0})
	}
	same(c.T, "the rows in its lists", c.list(rollbackPath(id)+"/conflicts", 10).rows()+c.list(rollbackPath(id)+"/keys", 10).rows()+
		c.list(rollbackPath(id)+"/conflicts", 10, "actor", c.name("bob")).rows(), 0)
	same(c.T, "its groups", decode[object](c.call("GET", rollbackPath(id)+"/groups?by=actors", nil).ok())["total"], any(0.0))
	same(c.T, "its preview", decode[object](c.call("GET", rollbackPath(id)+"/preview", nil).ok())["later_actors"], any([]any{}))
	c.call("GET", rollbackPath(id)+"/conflicts/"+key, nil).fails("not_found")
	c.call("GET", rollbackPath(id)+"/path/"+key, nil).fails("not_found")
	c.call("POST", rollbackPath(id)+"/resolve", object{"key": key, "action": "keep", "if_version": c.get(key).Version}).fails("invalid")
	c.call("POST", rollbackPath(id)+"/resolutions", object{"action": "restore"}).fails("invalid")
	for _, key := range []string{key, c.name("letter")} {
		same(c.T, "the mark on "+key, decode[object](c.get(key).ok())["open_conflicts"], nil)
	}
}

func testWideSelectors(c caller) {
	key, bad := c.spoilt("policy")
	for _, selector := range []filter{{To: bad.after()}, {Via: c.name("app")}, {Via: c.name("app"), To: bad.after()}, {Keys: []string{key}, To: bad.after()}} {
		c.call("POST", "/v1/rollbacks", object{"select": selector, "dry_run": true}).fails("invalid")
	}
	c.plan(filter{Via: c.name("app"), AllTime: true})
	c.plan(filter{Keys: []string{key}, AllTime: true})
}

func testNothingSelected(c caller) {
	c.spoilt("policy")
	undo := c.as("op", "operator").undo(c.everythingBy("job")).ID
	c.wantWarned(undo, warned{})
	for _, dry := range []bool{true, false} {
		refusal := c.call("POST", "/v1/rollbacks", object{"select": c.everythingBy("op"), "dry_run": dry, "suspend_actor": true}).fails("invalid")
		if !strings.Contains(refusal.Error.Message, "--rollback "+undo) || c.listedAsSuspended("op") {
			c.Errorf("refused with %q; suspended: %t", refusal.Error.Message, c.listedAsSuspended("op"))
		}
	}
	nothing := c.undo(c.everythingBy("nobody")).ID
	for _, id := range []string{nothing, c.plan(filter{Run: c.name("typo")}), c.undo(filter{Rollback: nothing}).ID, c.plan(filter{Keys: []string{c.name("none")}, AllTime: true})} {
		c.wantWarned(id, warned{MatchedNothing: true}, "No change matches")
	}
}

func testWritesBeforeFrom(c caller) {
	_, first := c.spoilt("a")
	_, second := c.spoilt("b")
	_, third := c.spoilt("c")
	job := []string{c.name("job")}
	want := warned{BeforeFrom: []earlier{{job[0], 2, first.Version, second.Version}}}
	c.wantWarned(c.plan(filter{Actor: job, From: first.Version}), warned{})
	id := c.plan(filter{Actor: job, From: third.Version})
	c.wantWarned(id, want, "just before")
	c.control(id, "start").ok()
	c.wantWarned(c.await(id, "complete").ID, want, "just before")
}

func testUnconditionalWriters(c caller) {
	blind := func(actor, key string) {
		c.actingFor(actor).patch(key, object{"patch": object{"tax": 100}, "unconditional": true}).ok()
	}
	early, other := c.name("early"), c.name("other")
	c.setAll([]string{early, other}, object{})
	blind("before", early)
	c.edit("job", early, object{"premium": 1})
	edited, _ := c.spoilt("edited")
	blind("ann", edited)
	blind("elsewhere", other)
	c.edit("careful", edited, object{"note": 1})

	id, ann := c.plan(c.everythingBy("job")), nameCount{c.name("ann"), 1}
	c.wantWarned(id, warned{UnconditionalActors: []nameCount{ann}}, c.name("ann"))
	c.control(id, "start").ok()
	c.await(id, "complete")
	blind("bob", early) // he read it before the undo
	c.actingFor("bob").put(early, object{"value": 1, "overwrite": true}).ok()
	c.wantWarned(id, warned{UnconditionalActors: []nameCount{{c.name("bob"), 2}, ann}}, c.name("bob"))
}

func testUndoingARollback(c caller) {
	c.spoilt("a")
	b, _ := c.spoilt("b")
	edited, _ := c.spoilt("edited")
	c.edit("bob", edited, object{"tax": 1})
	first := c.undo(c.everythingBy("job")).ID
	c.call("POST", rollbackPath(first)+"/resolve", object{"key": edited, "action": "merge", "if_version": c.get(edited).Version}).ok()

	undo := c.plan(filter{Rollback: first})
	c.wantWarned(undo, warned{ResolvesLeft: 1, BringsBack: []nameCount{{first, 2}}}, "1 resolve", first)
	c.wantWarned(first, warned{})
	c.control(undo, "start").ok()
	c.await(undo, "complete")
	c.wantWarned(first, warned{UndoneBy: []nameCount{{undo, 2}}}, undo)

	redo := c.undo(filter{Rollback: undo}).ID
	c.wantWarned(first, warned{})
	listed := c.undo(filter{Changes: []ref{c.get(b).ref()}}).ID
	c.wantWarned(redo, warned{UndoneBy: []nameCount{{listed, 1}}}, listed)
	c.wantWarned(first, warned{UndoneBy: []nameCount{{undo, 1}}}, undo)
}

// One list undoes the reverts of two rollbacks, and a change that is no revert.
func testPuttingBackOtherReverts(c caller) {
	newest := func(keys ...string) filter {
		return filter{Changes: each(keys, func(key string) ref { return c.get(key).ref() })}
	}
	home, _ := c.spoilt("home")
	flat, _ := c.spoilt("flat")
	homes := c.undo(newest(home, flat)).ID
	car, _ := c.spoilt("car")
	cars := c.undo(newest(car)).ID
	plain, _ := c.spoilt("plain")
	list := c.undo(newest(home, flat, car, plain)).ID
	wantUndone := func(id string, keys int) {
		c.Helper()
		c.wantWarned(id, warned{UndoneBy: []nameCount{{list, keys}}}, list)
	}

	c.undo(newest(plain))
	wantUndone(homes, 2)
	wantUndone(cars, 1)
	putBack := c.undo(newest(car)).ID
	wantUndone(homes, 2)
	c.wantWarned(cars, warned{})
	c.undo(filter{Rollback: putBack})
	wantUndone(cars, 1)

	c.edit("bob", home, object{"tax": 1}) // so this one is a conflict, and is not put back
	c.undo(filter{Rollback: list})
	wantUndone(homes, 1)
	c.wantWarned(cars, warned{})
}

func testBringingBackAnothersTarget(c caller) {
	key, _ := c.spoilt("policy")
	c.edit("fix", key, object{"premium": 5})
	c.actingFor("fix").set(c.name("new"), 1)
	c.control(c.plan(c.everythingBy("job")), "cancel").ok()
	c.wantWarned(c.plan(c.everythingBy("fix")), warned{})
	first := c.undo(c.everythingBy("job")).ID
	c.wantWarned(c.plan(c.everythingBy("fix")), warned{BringsBack: []nameCount{{first, 1}}}, first)
}

func testWhatARestoreErases(c caller) {
	type job struct {
		ID         string         `json:"id"`
		State      string         `json:"state"`
		Counts     map[string]int `json:"counts"`
		Deleted    int            `json:"deleted"`
		LostActors []nameCount    `json:"lost_actors"`
		LostFields []nameCount    `json:"lost_fields"`
	}
	paid, bad := c.spoilt("paid")
	c.edit("billing", paid, object{"payment": 50})
	invoice := c.name("invoice")
	c.actingFor("billing").put(invoice, object{"value": object{"due": 1000}, "reads": []ref{bad.ref()}}).ok()
	// This one is not flagged, and is lost all the same.
	c.actingFor("clerk").put(invoice, object{"value": object{"due": 1000, "payment": 9}, "overwrite": true}).ok()
	jobs := rollbackPath(c.undo(c.everythingBy("job")).ID) + "/resolutions"
	run := func(action string, dry bool) job {
		j := decode[job](c.call("POST", jobs, object{"action": action, "dry_run": dry}).ok())
		for j.State != "planned" && j.State != "complete" {
			j = decode[job](c.call("GET", jobs+"/"+j.ID, nil).ok())
		}
		return j
	}
	if kept := run("keep", true); kept.Deleted != 0 || len(kept.LostActors)+len(kept.LostFields) > 0 {
		c.Errorf("keeping loses nothing, and gave %+v", kept)
	}
	for _, dry := range []bool{true, false} {
		j := run("restore", dry)
		same(c.T, "the resolves and the deletions", []int{j.Counts["resolved"], j.Deleted}, []int{2, 1})
		same(c.T, "the actors", j.LostActors, []nameCount{{c.name("billing"), 2}, {c.name("clerk"), 1}})
		same(c.T, "the commonest field", j.LostFields[:1], []nameCount{{"payment", 2}})
	}
	c.get(invoice).fails("not_found")
}
