package spec

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
)

// testRandomResolves mixes resolves, single and in bulk, into random histories. Later rollbacks
// select those resolves like any other change.
func testRandomResolves(c caller) {
	c.forSeeds(*seeds, func(c caller, rng *rand.Rand) { newStory(c, rng).playAndResolve(14) })
}

func (s *story) playAndResolve(rounds int) {
	c, rng := s.caller, s.rng
	// moments has, for each rollback, the times since it completed at which a job may have been reviewed.
	moments := map[*model][]string{}
	for range rounds {
		if s.play(1 + rng.IntN(5)); len(s.done) == 0 {
			continue
		}
		m := recent(rng, s.done)
		moments[m] = append(moments[m], s.groups(m.id, "").AsOf)
		if rng.IntN(3) > 0 {
			key := pick(rng, s.log.keys())
			if open := m.open(); len(open) > 0 && rng.IntN(5) > 0 {
				key = pick(rng, open)
			}
			s.resolve(m, key, pick(rng, []string{"keep", "restore", "merge", "merge", "set"}))
		} else {
			s.resolveAll(m, jobOrder{
				action: pick(rng, []string{"keep", "restore", "merge", "merge"}), asOf: recent(rng, moments[m]),
				actor: pick(rng, []string{"", "", c.name("ann"), c.name("job")}), dry: rng.IntN(4) == 0,
			})
		}
		s.checkOne(m)
		s.checkGroups(m)
		s.checkMarks(m)
		if open := m.open(); len(open) > 0 {
			s.checkPath(m, pick(rng, open))
		}
	}
	s.checkAll()
	for _, m := range s.planned {
		s.checkGroups(m)
	}
}

func testResolves(c caller) {
	c.runAll(map[string]func(caller){
		"conditions":    testResolveConditions,
		"keys":          testResolutionKeys,
		"racing":        testRacingResolves,
		"merge":         testMergeKeepsText,
		"filters":       testConflictFilters,
		"preview":       testPreview,
		"plan's moment": testPlansMoment,
		"plan's names":  testPlansNamesAreItsOwn,
		"no names":      testMatchOnlyNeedsAName,
		"marker names":  testNamesThatLookLikeMarkers,
		"bad input":     testBadResolves,
	})
}

// spoil gives a key a good value, a bad one by the actor "job", and then a patch by another actor.
func (c caller) spoil(key, good, bad, editor, edit string) (version string) {
	c.Helper()
	c.set(key, raw(good))
	c.actingFor("job").set(key, raw(bad))
	return c.actingFor(editor).patch(key, object{"patch": raw(edit), "unconditional": true}).ok().Version
}

func (c caller) spoilPremium(key, editor, edit string) (version string) {
	c.Helper()
	return c.spoil(key, `{"premium":1}`, `{"premium":9}`, editor, edit)
}

func testResolveConditions(c caller) {
	key := c.name("k")
	seen := c.spoilPremium(key, "ann", `{"tax":1}`)
	plan := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID
	path, body := rollbackPath(plan)+"/resolve", object{"key": key, "action": "merge", "if_version": seen, "reason": "checked"}
	c.call("POST", path, body).fails("invalid")
	c.call("POST", rollbackPath(plan)+"/resolutions", object{"action": "keep"}).fails("invalid")
	c.control(plan, "start").ok()
	c.await(plan, "complete")

	body["if_version"] = c.patch(key, object{"patch": object{"tax": 2}, "if_version": seen}).ok().Version
	c.call("POST", path, object{"key": key, "action": "merge", "if_version": seen}).fails("version_mismatch")

	eve, suspension := c.as("eve", "resolver"), "/v1/suspensions/"+url.PathEscape(c.name("eve"))
	c.call("PUT", suspension, nil).ok()
	eve.call("POST", path, body).fails("actor_suspended")
	eve.call("POST", rollbackPath(plan)+"/resolutions", object{"action": "keep"}).fails("actor_suspended")
	c.call("DELETE", suspension, nil).ok()

	once := eve.with("Idempotency-Key", "once")
	first := once.on(0).call("POST", path, body).ok()
	same(c.T, "a repeat", once.on(1).call("POST", path, body).ok().record, first.record)
	eve.call("POST", path, body).fails("version_mismatch")
	body["action"] = "keep"
	once.call("POST", path, body).fails("invalid")
	written := c.history().newest(key)
	same(c.T, "the resolve", []string{written.Version, written.Actor, written.Reason, string(written.Value)},
		[]string{first.Version, c.name("eve"), "checked", `{"premium":1,"tax":2}`})

	j := once.finishJob(plan, object{"action": "keep"})
	same(c.T, "a repeated job", once.finishJob(plan, object{"action": "keep"}), j)
	once.call("POST", rollbackPath(plan)+"/resolutions", object{"action": "restore"}).fails("invalid")
}

// A plan's list stays as it was shown, and is no ground for a resolution, since starting the plan decides each key afresh.
func testPlansMoment(c caller) {
	key := c.name("k")
	c.spoilPremium(key, "ann", `{"paid":1}`)
	id := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID
	reviewed := c.groups(id, "by=kind,mergeable")
	same(c.T, "the plan's groups", reviewed.Groups, []group{{Kind: "edited", Mergeable: true, Count: 1, Example: key}})
	c.control(id, "start").ok()
	c.await(id, "complete")
	same(c.T, "the groups as of the plan", c.groups(id, "by=kind,mergeable&as_of="+reviewed.AsOf), reviewed)
	c.call("POST", rollbackPath(id)+"/resolutions", object{"action": "restore", "as_of": reviewed.AsOf}).fails("invalid")
	same(c.T, "the keys merged after a new review", c.finishJob(id, object{"action": "merge", "as_of": c.groups(id, "").AsOf}).Counts["resolved"], 1)
}

// The key is edited in the plan and overtaken once that is started, at one version. Its onset is then earlier.
func testPlansNamesAreItsOwn(c caller) {
	key, _ := c.spoilt("k")
	c.edit("ann", key, object{"tax": 1})
	c.undo(c.everythingBy("ann"))
	revert := c.get(key).ref()
	c.edit("bob", key, object{"zone": 1})
	id := c.plan(filter{Changes: []ref{revert}})
	c.undo(c.everythingBy("bob"))
	c.undo(c.everythingBy("job"))
	c.edit("cy", key, object{"paid": 1})
	c.actingFor("di").patch(key, object{"patch": object{"due": 1}, "unconditional": true, "reads": []ref{revert}}).ok()
	onlyDi := []string{"actor", c.name("di"), "match", "only"}
	same(c.T, "the plan's keys that only di edited", c.conflictKeys(id, 10, onlyDi...), []string{key})
	c.control(id, "start").ok()
	c.await(id, "complete")
	same(c.T, "those keys once it is complete", c.conflictKeys(id, 10, onlyDi...), nil)
	same(c.T, "the keys that cy edited", c.conflictKeys(id, 10, "actor", c.name("cy")), []string{key})
}

func testMatchOnlyNeedsAName(c caller) {
	c.spoilPremium(c.name("k"), "bot", `{"zone":9}`)
	id := c.undo(c.everythingBy("job")).ID
	c.undo(c.everythingBy("bot"))
	same(c.T, "the open keys", c.conflictKeys(id, 10, "state", "open"), []string{c.name("k")})
	same(c.T, "those that only ann edited", c.conflictKeys(id, 10, "actor", c.name("ann"), "match", "only"), nil)
	same(c.T, "those that nobody edited", c.conflictKeys(id, 10, "actor", "(none)", "field", "(none)", "match", "exact"), []string{c.name("k")})
}

func testNamesThatLookLikeMarkers(c caller) {
	key := c.name("k")
	c.call("PATCH", recordPath(key), object{"patch": raw(`{"(more)":1}`), "if_version": c.spoilPremium(key, "ann", `{"(none)":1}`)}).ok()
	c.with("Recant-Actor", "(none)").call("PATCH", recordPath(key), object{"patch": raw(`{"(none)":2}`), "unconditional": true}).ok()
	id := c.undo(c.everythingBy("job")).ID
	for _, facet := range []string{"field", "actor"} {
		same(c.T, "those with no "+facet, c.conflictKeys(id, 10, facet, "(none)"), nil)
		same(c.T, "those with that "+facet, c.conflictKeys(id, 10, facet, `"(none)"`), []string{key})
	}
	same(c.T, "those with the other field", c.conflictKeys(id, 10, "field", `"(more)"`), []string{key})
}

func testResolutionKeys(c caller) {
	key := c.name("k")
	seen := c.spoilPremium(key, "ann", `{"tax":1}`)
	plan := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID
	eve, suspension := c.actingFor("eve"), "/v1/suspensions/"+url.PathEscape(c.name("eve"))
	refused := func(idempotencyKey, code string) {
		c.Helper()
		eve.once(idempotencyKey).call("POST", rollbackPath(plan)+"/resolve", object{"key": key, "action": "restore", "if_version": seen}).fails(code)
		eve.once(idempotencyKey).call("POST", rollbackPath(plan)+"/resolutions", object{"action": "restore"}).fails(code)
	}
	refused("early", "invalid")
	c.control(plan, "start").ok()
	c.await(plan, "complete")
	c.call("PUT", suspension, nil).ok()
	refused("suspended", "actor_suspended")
	c.call("DELETE", suspension, nil).ok()
	refused("early", "invalid")
	refused("suspended", "actor_suspended")

	j := eve.once("job").finishJob(plan, object{"action": "keep"})
	same(c.T, "what the job resolved", j.Counts["resolved"], 1)
	c.actingFor("bob").once("job").call("POST", rollbackPath(plan)+"/resolutions", object{"action": "keep"}).fails("invalid")
	c.call("PUT", suspension, nil).ok()
	same(c.T, "a repeat while suspended", eve.once("job").finishJob(plan, object{"action": "keep"}), j)
}

// Jobs and single resolves that all reviewed the same moment write to each key once between them.
func testRacingResolves(c caller) {
	keys := c.numbered("k", 60)
	c.setAll(keys, object{"premium": 1})
	c.actingFor("job").setAll(keys, object{"premium": 9})
	edits := c.setAll(keys, object{"premium": 9, "tax": 1})
	id := c.undo(c.everythingBy("job")).ID
	asOf := c.groups(id, "").AsOf
	wins := together(3+len(keys)/2, func(i int) int {
		if i < 3 {
			return c.finishJob(id, object{"action": "merge", "as_of": asOf}).Counts["resolved"]
		}
		r := c.call("POST", rollbackPath(id)+"/resolve", object{"key": keys[i], "action": "merge", "if_version": edits[i].Version})
		if r.Error.Code == "" {
			return 1
		}
		r.fails("version_mismatch")
		return 0
	})
	total := 0
	for _, n := range wins {
		total += n
	}
	resolved := slices.Sorted(slices.Values(each(c.audit(filter{Rollback: id}), func(c change) string { return c.Key })))
	same(c.T, "the keys resolved", resolved, keys)
	same(c.T, "the resolves reported, and counted", []int{total, c.status(id).Counts["resolved"]}, []int{len(keys), len(keys)})
}

func testMergeKeepsText(c caller) {
	cases := []struct{ good, bad, edit, merged string }{
		{`{"z":1.10,"a":{"n":1E+2,"m":0}}`, `{"z":1.10,"a":{"n":5,"m":0}}`, `{"a":{"m":12345678901234567890.0}}`, `{"z":1.10,"a":{"n":1E+2,"m":12345678901234567890.0}}`},
		{`{"a":1,"gone":null,"b":2}`, `{"a":1,"b":2,"new":{"x":1}}`, `{"c":3}`, `{"a":1,"gone":null,"b":2,"c":3}`},
		{`{"list":[1,2]}`, `{"list":[9,2]}`, `{"list":[9,3]}`, ``},
		{`{"a":{"x":1}}`, `{"a":{"x":9}}`, `{"a":5}`, ``},
		{`[1]`, `{"a":1}`, `{"b":1}`, ``},
		{`{"a":{"x":1,"y":1}}`, `{"a":{"y":1}}`, `{"a":null}`, ``},
		{`{"a":{"x":1}}`, `{}`, `{"a":{"y":1}}`, ``},
	}
	keys := c.numbered("k", len(cases))
	for i, x := range cases {
		c.spoil(keys[i], x.good, x.bad, "ann", x.edit)
	}
	id := c.undo(c.everythingBy("job")).ID
	for i, x := range cases {
		same(c.T, "the merge offered", string(c.list(rollbackPath(id)+"/conflicts/"+keys[i], 10).Merged), x.merged)
	}
	c.finishJob(id, object{"action": "merge"})
	for i, x := range cases[:2] {
		c.wantValue(keys[i], x.merged)
	}
}

func testConflictFilters(c caller) {
	a, b, both, clash := c.name("p/a"), c.name("p/b"), c.name("q/both"), c.name("top")
	c.spoilPremium(a, "ann", `{"billing":{"tax":1}}`)
	c.spoilPremium(b, "bob", `{"note":1}`)
	c.spoilPremium(both, "ann", `{"billing":{"tax":1}}`)
	c.spoilPremium(clash, "bob", `{"premium":5}`)
	id := c.undo(c.everythingBy("job")).ID
	before := c.groups(id, "by=actors").AsOf
	c.actingFor("bob").patch(both, object{"patch": object{"note": 1}, "unconditional": true}).ok()

	ann, bob := url.QueryEscape(c.name("ann")), url.QueryEscape(c.name("bob"))
	for query, want := range map[string][]string{
		"actor=" + ann:                                    {a, both},
		"actor=" + ann + "&match=only":                    {a},
		"actor=" + ann + "&match=only&as_of=" + before:    {a, both},
		"actor=" + ann + "&actor=" + bob + "&match=only":  {a, b, both, clash},
		"actor=" + ann + "&actor=" + bob + "&match=exact": {both},
		"field=billing.tax":                               {a, both},
		"field=billing":                                   nil,
		"field=note&prefix=" + c.name("p/"):               {b},
		"actor=" + bob + "&mergeable=false":               {clash},
		"actor=" + bob + "&state=resolved":                nil,
	} {
		listed := decode[page](c.call("GET", rollbackPath(id)+"/conflicts?"+query, nil).ok()).Conflicts
		same(c.T, query, each(listed, func(c conflict) string { return c.Key }), want)
		same(c.T, "the total of "+query, c.groups(id, query).Total, len(want))
	}
	got := c.groups(id, "by=prefix,target_fields&limit=2&prefix="+c.space)
	same(c.T, "the groups by prefix", got, groups{got.AsOf, 4, 1, []group{
		{Prefix: c.name("p/"), TargetFields: []string{"premium"}, Count: 2, Example: a},
		{Prefix: c.name("q/"), TargetFields: []string{"premium"}, Count: 1, Example: both},
	}})
}

func testPreview(c caller) {
	type nameCount struct {
		Name  string `json:"name"`
		Count int    `json:"count"`
	}
	type sample struct {
		Key         string `json:"key"`
		Outcome     string `json:"outcome"`
		Differences raw    `json:"differences"`
	}
	type preview struct {
		Samples      []sample    `json:"samples"`
		Sampled      int         `json:"sampled"`
		TargetFields []nameCount `json:"target_fields"`
		LaterActors  []nameCount `json:"later_actors"`
		LaterFields  []nameCount `json:"later_fields"`
		Mergeable    int         `json:"mergeable"`
	}
	keys := c.numbered("k", 40)
	c.setAll(keys, raw(`{"premium":1.0}`))
	c.actingFor("job").setAll(keys, raw(`{"premium":9}`))
	c.spoil(c.name("x"), `{"premium":1}`, `{"premium":9,"a":{"b":1}}`, "ann", `{"tax":1}`)
	id := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID

	want := preview{
		Sampled: 41, TargetFields: []nameCount{{"premium", 41}, {"a.b", 1}},
		LaterActors: []nameCount{{c.name("ann"), 1}}, LaterFields: []nameCount{{"tax", 1}}, Mergeable: 1,
	}
	for _, key := range keys[:5] {
		want.Samples = append(want.Samples, sample{key, "reverted", raw(`[{"field":"premium","before":1.0,"after":9}]`)})
	}
	want.Samples = append(want.Samples, sample{c.name("x"), "conflict", raw(`[{"field":"premium","before":1,"after":9},{"field":"a.b","after":1}]`)})
	same(c.T, "the preview", decode[preview](c.call("GET", rollbackPath(id)+"/preview", nil).ok()), want)
	blind := decode[preview](c.as("olga", "operator").call("GET", rollbackPath(id)+"/preview", nil).ok())
	same(c.T, "what an operator alone sees", string(blind.Samples[0].Differences), `[{"field":"premium"}]`)
}

func testBadResolves(c caller) {
	key := c.name("k")
	version := c.spoilPremium(key, "ann", `{"tax":1}`)
	rollback, before := rollbackPath(c.undo(c.everythingBy("job")).ID), c.history()
	for _, rest := range []string{
		`"action":"keep"`, `"if_version":%q`, `"if_version":%q,"action":"drop"`, `"if_version":%q,"action":"set"`,
		`"if_version":%q,"action":"keep","value":1`, `"if_version":%q,"action":"set","value":{"a":1,"a":2}`, `"if_version":%q,"action":"keep","run":"r"`,
	} {
		if rest != `"action":"keep"` {
			rest = fmt.Sprintf(rest, version)
		}
		c.call("POST", rollback+"/resolve", fmt.Sprintf(`{"key":%q,%s}`, key, rest)).fails("invalid")
	}
	for _, body := range []string{
		`{}`, `{"action":"set"}`, `{"action":"keep","as_of":"2200-01-01T00:00:00Z"}`, `{"action":"keep","filter":{"actor":[]}}`,
		`{"action":"keep","filter":{"actor":""}}`, `{"action":"keep","filter":{"prefix":""}}`, `{"action":"keep","filter":{"kind":""}}`,
		`{"action":"keep","filter":{"state":"resolved"}}`, `{"action":"keep","filter":{"match":"only"}}`, `{"action":"keep","filter":{"actors":"a"}}`,
	} {
		c.call("POST", rollback+"/resolutions", body).fails("invalid")
		c.once(body).call("POST", rollback+"/resolutions", body).fails("invalid")
	}
	for _, vague := range []object{{"prefix": ""}, {"keys": nil}} {
		vague["actor"], vague["all_time"] = c.name("ann"), true
		c.once(fmt.Sprint(vague)).call("POST", "/v1/rollbacks", object{"select": vague}).fails("invalid")
	}
	for _, query := range []string{"/groups?by=", "/groups?by=colour", "/groups?mergeable=1", "/conflicts?actor=", "/conflicts?as_of=2200-01-01T00:00:00Z"} {
		c.call("GET", rollback+query, nil).fails("invalid")
	}
	for _, path := range []string{rollback + "/resolutions/rs-none", rollback + "/path/" + c.name("none"), "/v1/rollbacks/none/resolutions", "/v1/rollbacks/none/preview"} {
		c.call("GET", path, nil).fails("not_found")
	}
	c.call("POST", rollback+"/resolve", object{"key": c.name("none"), "action": "keep", "if_version": version}).fails("not_found")
	c.call("PUT", "/v1/settings/second_operator", `{}`).fails("invalid")
	same(c.T, "the history", c.history(), before)
}

// The setting is the whole cluster's, so this test has one to itself.
func TestSecondOperator(t *testing.T) {
	t.Parallel()
	c := start(t)
	const setting = "/v1/settings/second_operator"
	key, ann, bob, app := c.name("k"), c.as("ann", "operator"), c.as("bob", "operator"), c.as("app", "operator", "delegate")
	c.actingFor("job").set(key, 1)
	ann.call("PUT", setting, object{"required": true, "reason": "policy 12"}).ok()

	ann.call("POST", "/v1/rollbacks", object{"select": c.everythingBy("job"), "suspend_actor": true}).fails("forbidden")
	c.actingFor("job").set(key, 2)
	plan := object{"select": c.everythingBy("job"), "dry_run": true}
	id, delegated := ann.createRollback(plan).ID, app.actingFor("cat").createRollback(plan).ID
	ann.control(id, "start").fails("forbidden")
	app.actingFor("ann").control(id, "start").fails("forbidden")
	app.actingFor("dan").control(delegated, "start").fails("forbidden")
	c.wantValue(key, "2")

	started := decode[object](bob.control(id, "start").ok())
	same(t, "who planned and started it", []any{started["planned_by"], started["started_by"]}, []any{c.name("ann"), c.name("bob")})
	c.await(id, "complete")
	c.get(key).fails("not_found")

	bob.call("PUT", setting, object{"required": false}).ok()
	ann.undo(filter{Rollback: id})
	same(t, "the setting's history", each(c.audit(filter{Prefix: "_setting/"}), func(c change) string { return c.Actor + " " + string(c.Value) }),
		[]string{c.name("ann") + ` {"required":true,"reason":"policy 12"}`, c.name("bob") + ` {"required":false}`})
}
