package spec

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

func testGuards(c caller) {
	c.runAll(map[string]func(caller){
		"writes":                   testGuardedWrites,
		"transactions":             guardedTransactions,
		"partitioned transactions": partitioned(guardedTransactions),
		"repeats":                  testGuardedRepeats,
		"suspends":                 testGuardSuspends,
		"lost races":               testGuardSparesALostRace,
		"several":                  severalGuards,
		"several in a partition":   partitioned(severalGuards),
		"many actors":              testGuardSuspendsEveryActor,
		"delegates":                testGuardOfADelegate,
		"hidden reasons":           testSuspensionsHideTheirReasons,
		"warns":                    testGuardWarns,
		"limits":                   testGuardLimits,
		"resolves":                 testGuardedResolves,
		"linked resolves":          testGuardedLinkedResolves,
		"trial":                    testGuardTrial,
		"tokens":                   testGuardTokens,
		"bad input":                testBadGuards,
	})
}

const ratioRule = "before == null || after == null || after.premium <= before.premium * 1.5"

func (c caller) guardName() string { return strings.ReplaceAll(c.space, "/", "-") + "guard" }

func (c caller) guardPath() string { return "/v1/guards/" + c.guardName() }

// guard sets the test's one guard, over its space.
func (c caller) guard(body object) reply {
	c.Helper()
	if _, given := body["prefix"]; !given {
		body["prefix"] = c.space
	}
	return c.call("PUT", c.guardPath(), body)
}

type listedGuard struct {
	Name     string `json:"name"`
	Breaches *struct {
		Count int `json:"count"`
	} `json:"breaches"`
}

func (c caller) listedGuard() *listedGuard {
	for _, g := range decode[struct {
		Guards []listedGuard `json:"guards"`
	}](c.call("GET", "/v1/guards", nil).ok()).Guards {
		if g.Name == c.guardName() {
			return &g
		}
	}
	return nil
}

func (c caller) wantBreaches(want int) {
	c.Helper()
	same(c.T, "the breaches", c.listedGuard().Breaches.Count, want)
}

func premium(amount string) raw { return raw(`{"premium":` + amount + `}`) }

func (c caller) raise(key, amount string) reply {
	c.Helper()
	return c.patch(key, object{"patch": premium(amount), "unconditional": true})
}

func raising(key, amount string) object {
	return object{"op": "patch", "key": key, "patch": premium(amount), "unconditional": true}
}

func testGuardedWrites(c caller) {
	keys := c.numbered("policy/", 60)
	c.setAll(keys, premium("0.3"))
	c.guard(object{"prefix": c.name("policy/"), "rule": ratioRule}).ok()
	var bad, good []object
	for _, key := range keys {
		bad, good = append(bad, raising(key, "3")), append(good, raising(key, "0.45"))
	}
	for _, result := range c.batch(bad...) {
		same(c.T, "the bad job", result.Error.Code, "guard_violated")
	}
	for _, result := range c.batch(good...) {
		same(c.T, "the good job", result.Error.Code, "")
	}
	same(c.T, "the changes", len(c.audit(filter{Prefix: c.name("policy/")})), 2*len(keys))

	refused := c.put(keys[0], object{"value": premium("1"), "overwrite": true}).fails("guard_violated")
	same(c.T, "the refusal", []any{refused.status, decode[object](refused)["error"].(map[string]any)["guard"]}, []any{http.StatusUnprocessableEntity, c.guardName()})
	c.raise(keys[0], "null").fails("guard_violated") // the whole value after the patch has no premium
	c.patch(keys[0], object{"patch": object{"tax": 1}, "unconditional": true}).ok()
	c.put(keys[0], object{"value": premium("1")}).fails("exists") // a failed condition is no breach
	c.delete(keys[0], object{"overwrite": true}).ok()
	c.set(c.name("other"), premium("1"))
	c.raise(c.name("other"), "9").ok()
	c.wantBreaches(len(keys) + 2)

	c.guard(object{"rule": `conditional && run == "r" && actor.endsWith("job") && key.endsWith("new")`, "actors": []string{c.name("job")}}).ok()
	c.raise(keys[1], "9").ok()
	job := c.actingFor("job")
	job.put(c.name("new"), object{"value": 1, "run": "r", "overwrite": true}).fails("guard_violated")
	job.put(c.name("new"), object{"value": 1}).fails("guard_violated")
	job.put(c.name("new"), object{"value": 1, "run": "r"}).ok()
	c.call("DELETE", c.guardPath(), nil).ok()
	job.raise(keys[2], "9").ok()
	c.call("DELETE", c.guardPath(), nil).fails("not_found")
}

func guardedTransactions(c caller) {
	var keys []string
	for i := range 8 {
		keys = append(keys, c.member(fmt.Sprint(i)))
	}
	c.setAll(keys, premium("100"))
	c.guard(object{"rule": ratioRule}).ok()
	writes := each(keys, func(key string) object { return raising(key, "150") })
	for i, key := range keys {
		some := slices.Clone(writes)
		some[i] = raising(key, "151")
		same(c.T, "the key", refusedKey(c.transact(object{}, some...).fails("guard_violated")), any(key))
	}
	same(c.T, "the changes", len(c.audit(filter{Prefix: c.space})), len(keys))
	c.wantBreaches(len(keys))

	// Judged again, its repeat would breach this rule.
	c.guard(object{"rule": "after.premium > before.premium", "mode": "suspend"}).ok()
	once := c.actingFor("job").with("Idempotency-Key", c.name("once"))
	same(c.T, "a repeat", string(once.transact(object{}, writes...).ok().body), string(once.transact(object{}, writes...).ok().body))
	c.wantBreaches(len(keys))
	c.actingFor("job").transact(object{}, raising(keys[0], "160"), raising(keys[7], "1")).fails("guard_violated")
	c.actingFor("job").raise(keys[3], "160").fails("actor_suspended")
	c.call("DELETE", "/v1/suspensions/"+url.PathEscape(c.name("job")), nil).ok()

	c.guard(object{"max_changes_per_run": 2 * len(keys)}).ok()
	for range 2 {
		c.transact(object{"run": "r"}, writes...).ok()
		c.read(object{"keys": keys}) // every part has been written
	}
	c.transact(object{"run": "r"}, writes...).fails("guard_violated")
}

func testGuardedRepeats(c caller) {
	key := c.name("k")
	c.set(key, premium("1"))
	landed, refused := c.with("Idempotency-Key", c.name("landed")), c.with("Idempotency-Key", c.name("refused"))
	first := landed.raise(key, "9").ok()
	c.guard(object{"rule": "false"}).ok()
	same(c.T, "a repeat of a write from before the guard", landed.raise(key, "9").ok().Version, first.Version)
	refused.raise(key, "2").fails("guard_violated")
	refused.raise(key, "2").fails("guard_violated")
	c.wantBreaches(1)
	c.call("DELETE", c.guardPath(), nil).ok()
	refused.raise(key, "2").fails("guard_violated")
}

func testGuardSuspends(c caller) {
	keys, job := c.numbered("k", 20), c.actingFor("job")
	c.setAll(keys, premium("1"))
	c.guard(object{"rule": ratioRule, "mode": "suspend"}).ok()
	for round := range 2 {
		once := job.with("Idempotency-Key", c.name(fmt.Sprint(round)))
		once.raise(keys[0], "9").fails("guard_violated")
		for _, key := range keys {
			job.raise(key, "1").fails("actor_suspended")
		}
		c.raise(keys[0], "1").ok() // its delegate is not
		c.call("DELETE", "/v1/suspensions/"+url.PathEscape(c.name("job")), nil).ok()
		once.raise(keys[0], "9").fails("guard_violated") // a repeat suspends nobody
		for _, key := range keys {
			job.raise(key, "1").ok()
		}
	}
}

func testGuardWarns(c caller) {
	keys := c.numbered("k", 6)
	c.setAll(keys, premium("1"))
	c.guard(object{"rule": ratioRule, "mode": "warn"}).ok()
	c.raise(keys[0], "9").ok()
	c.raise(keys[0], "10").ok()
	c.commit(each(keys, func(key string) object { return raising(key, "11") })...)
	c.read(object{"keys": keys}) // every part has been written
	c.wantBreaches(len(keys))
	c.guard(object{"max_changes_per_run": 2, "mode": "warn"}).ok()
	for range 5 {
		c.patch(keys[0], object{"patch": object{}, "unconditional": true, "run": "r"}).ok()
	}
	c.wantBreaches(len(keys) + 3)
}

func testGuardLimits(c caller) {
	landed := func(actor, run string, count int) (n int) {
		writes := each(c.numbered("k", count), func(key string) object {
			return object{"op": "put", "key": key, "value": 1, "overwrite": true, "actor": c.name(actor), "run": run}
		})
		for _, result := range c.batch(writes...) {
			if result.Error.Code == "" {
				n++
			} else {
				same(c.T, "the refusal", result.Error.Code, "guard_violated")
			}
		}
		return n
	}
	c.guard(object{"max_changes_per_run": 5}).ok()
	for i, key := range c.numbered("one", 9) {
		if written := c.put(key, object{"value": 1, "run": "small"}); i < 5 {
			written.ok()
		} else {
			written.fails("guard_violated")
		}
	}
	c.guard(object{"max_changes_per_run": 500}).ok()
	same(c.T, "a run at its limit", landed("job", "fits", 500), 500)
	same(c.T, "another actor's run of that name", landed("ann", "fits", 100), 100)
	first := landed("job", "big", 3000)
	ascending(c.T, "a run that is too large", 499, first, 551)
	c.guard(object{"max_changes_per_run": 1000}).ok()
	ascending(c.T, "that run under a higher limit", 999, first+landed("job", "big", 3000), 1101)
}

func testGuardedResolves(c caller) {
	keys, seen := c.numbered("k", 6), map[string]string{}
	for _, key := range keys {
		seen[key] = c.spoil(key, `{"premium":100}`, `{"premium":1}`, "ann", `{"tax":1}`)
	}
	c.set(c.name("plain"), premium("100"))
	c.actingFor("job").set(c.name("plain"), premium("1"))
	c.guard(object{"rule": ratioRule, "mode": "suspend"}).ok()
	id := c.undo(c.everythingBy("job")).ID
	same(c.T, "a revert", string(c.get(c.name("plain")).ok().Value), `{"premium":100}`)

	eve := c.as("eve", "resolver", "writer")
	resolve := func(key, action string, value raw) reply {
		body := object{"key": key, "action": action, "if_version": seen[key]}
		if value != nil {
			body["value"] = value
		}
		return eve.call("POST", rollbackPath(id)+"/resolve", body)
	}
	resolve(keys[0], "restore", nil).ok()
	resolve(keys[1], "merge", nil).ok()
	// The old value is the last good one, and not the present.
	resolve(keys[2], "set", premium("151")).fails("guard_violated")
	resolve(keys[2], "set", premium("150")).ok()
	patch := func(amount string) reply {
		return eve.patch(keys[3], object{"patch": premium(amount), "if_version": seen[keys[3]], "resolves": id})
	}
	patch("151").fails("guard_violated")
	patch("150").ok()
	together := func(amount string) reply {
		return eve.transact(object{"resolves": id}, each(keys[4:], func(key string) object {
			return object{"op": "put", "key": key, "value": premium(amount), "if_version": seen[key]}
		})...)
	}
	together("151").fails("guard_violated")
	together("150").ok()
	c.wantBreaches(3)
}

func testGuardedLinkedResolves(c caller) {
	keys := c.numbered("k", 2)
	c.setAll(keys, premium("100"))
	c.actingFor("job").commit(raising(keys[0], "1"), raising(keys[1], "1"))
	seen := c.patch(keys[0], object{"patch": object{"tax": 1}, "unconditional": true}).ok().Version
	id := c.undo(c.everythingBy("job")).ID
	c.guard(object{"rule": `after.premium == before.premium + 1`}).ok()
	set := func(amount string) reply {
		return c.call("POST", rollbackPath(id)+"/resolve", object{"key": keys[0], "action": "set", "value": premium(amount), "others": "restore", "if_version": seen})
	}
	set("2").fails("guard_violated")
	same(c.T, "the other", string(c.get(keys[1]).ok().Value), `{"premium":1}`)
	set("101").ok()
	same(c.T, "the other", string(c.get(keys[1]).ok().Value), `{"premium":100}`)
	c.wantBreaches(1)
}

func testGuardTrial(c caller) {
	keys := c.numbered("k", 40)
	began := c.setAll(keys, premium("100"))
	from := slices.MaxFunc(began, func(a, b record) int { return strings.Compare(a.Version, b.Version) }).Version
	for run, amount := range []string{"110", "1100"} {
		c.batch(each(keys[:30+5*run], func(key string) object {
			w := raising(key, amount)
			w["actor"], w["run"] = c.name("job"), amount
			return w
		})...)
	}
	c.undo(filter{Actor: []string{c.name("job")}, Run: "1100", AllTime: true})
	type run struct {
		Run       string `json:"run"`
		Changes   int    `json:"changes"`
		BrokeRule int    `json:"broke_rule"`
		OverLimit int    `json:"over_limit"`
	}
	try := func(body object) []run {
		body["prefix"] = c.space
		return decode[struct {
			Runs []run `json:"runs"`
		}](c.call("POST", "/v1/guards/try", body).ok()).Runs
	}
	job := []string{c.name("job")}
	same(c.T, "a rule", try(object{"rule": ratioRule}), []run{{"1100", 35, 35, 0}})
	same(c.T, "up to a time", try(object{"rule": ratioRule, "to": from}), nil)
	same(c.T, "from a time", try(object{"rule": "before != null", "from": from}), []run{{"", 1, 1, 0}})
	same(c.T, "conditions", try(object{"rule": "conditional", "actors": job}), []run{{"1100", 35, 35, 0}, {"110", 30, 30, 0}})
	same(c.T, "a limit", try(object{"max_changes_per_run": 32, "actors": job}), []run{{"1100", 35, 0, 3}})
	same(c.T, "the guard", c.listedGuard(), nil)
}

func testGuardTokens(c caller) {
	limited := func(prefix string, roles ...string) caller {
		return c.granted(object{"subject": c.name("limited"), "roles": roles, "prefixes": []string{c.name(prefix)}})
	}
	inside := func(more object) object {
		more["prefix"], more["rule"] = c.name("a/"), "true"
		return more
	}
	own, other := limited("a/", "operator"), limited("b/", "operator")
	c.as("ann", "reader", "writer", "auditor").guard(inside(object{})).fails("forbidden")
	own.guard(object{"rule": "true"}).fails("forbidden")
	own.guard(inside(object{"mode": "suspend"})).fails("forbidden")
	own.guard(inside(object{})).ok()
	own.wantBreaches(0)
	other.guard(object{"prefix": c.name("b/"), "rule": "true"}).fails("forbidden")
	other.call("DELETE", c.guardPath(), nil).fails("forbidden")
	other.call("POST", "/v1/guards/try", inside(object{})).fails("forbidden")
	limited("a/", "writer").call("POST", "/v1/guards/try", inside(object{})).fails("forbidden")
	same(c.T, "another prefix's guard", other.listedGuard(), nil)
	for _, bound := range []caller{limited("a/", "writer"), limited("a/1", "operator")} {
		same(c.T, "a guard that binds the token", bound.listedGuard(), &listedGuard{Name: c.guardName()})
	}
	own.call("DELETE", c.guardPath(), nil).ok()
}

func testBadGuards(c caller) {
	for _, body := range []object{
		{}, {"rule": ""}, {"rule": "after.premium <"}, {"rule": "after.a.all(x, after.a.all(y, x == y))"}, {"rule": "true", "mode": "block"},
		{"rule": "true", "actors": []string{}}, {"rule": "true", "actors": []string{""}}, {"rule": "true", "prefix": nil}, {"rule": "true", "prefix": "_"},
		{"max_changes_per_run": 0}, {"max_changes_per_hour": -1}, {"rule": "true", "limit": 1},
	} {
		c.guard(body).fails("invalid")
		c.call("POST", "/v1/guards/try", body).fails("invalid")
	}
	c.call("PUT", "/v1/guards/a%20b", object{"prefix": c.space, "rule": "true"}).fails("invalid")
	same(c.T, "the guard", c.listedGuard(), nil)
	for i := range 9 {
		if set := c.call("PUT", fmt.Sprint(c.guardPath(), i), object{"prefix": c.space + strings.Repeat("x", 9-i), "rule": "true"}); i < 8 {
			set.ok()
		} else {
			set.fails("too_large")
		}
	}
}
