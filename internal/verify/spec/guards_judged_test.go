package spec

import (
	"fmt"
	"slices"
	"strings"
)

type listedSuspension struct {
	Actor  string `json:"actor"`
	Reason string `json:"reason"`
}

// suspensions returns those of the test's own actors.
func (c caller) suspensions() []listedSuspension {
	return slices.DeleteFunc(decode[struct {
		Suspensions []listedSuspension `json:"suspensions"`
	}](c.call("GET", "/v1/suspensions", nil).ok()).Suspensions, func(s listedSuspension) bool { return !strings.HasPrefix(s.Actor, c.space) })
}

// Some of the pairs are in two groups, and each key is the anchor of some.
func testGuardSparesALostRace(c caller) {
	keys, stale := c.numbered("k", 6), map[string]string{}
	for _, key := range keys {
		stale[key] = c.set(key, premium("1")).Version
		c.set(key, premium("1"))
	}
	c.guard(object{"rule": ratioRule, "mode": "suspend"}).ok()
	for _, bad := range keys {
		for _, lost := range keys {
			if bad != lost {
				c.actingFor("clerk").transact(object{}, raising(bad, "9"), object{"op": "put", "key": lost, "value": premium("1"), "if_version": stale[lost]}).fails("version_mismatch")
			}
		}
	}
	c.wantBreaches(0)
}

func severalGuards(c caller) {
	set := func(name, mode, rule string) caller {
		named := c
		named.space += name
		named.guard(object{"prefix": c.space, "mode": mode, "rule": rule}).ok()
		return named
	}
	var keys []string
	for i := range 6 {
		keys = append(keys, c.member(fmt.Sprint(i)))
	}
	c.setAll(keys, object{})
	guards := []caller{set("a", "refuse", "!has(after.a)"), set("b", "refuse", "!has(after.b)"), set("c", "suspend", "!has(after.c)"), set("d", "warn", "!has(after.d)")}
	adding := func(key, field string) object {
		return object{"op": "patch", "key": key, "patch": object{field: 1}, "unconditional": true}
	}
	c.actingFor("job").patch(keys[0], object{"patch": object{"a": 1, "b": 1, "c": 1, "d": 1}, "unconditional": true}).fails("guard_violated")
	for i := range keys {
		at := func(n int) string { return keys[(i+n)%len(keys)] }
		c.actingFor(fmt.Sprint("job", i)).transact(object{}, adding(at(0), "a"), adding(at(1), "b"), adding(at(2), "c"), adding(at(3), "d"), adding(at(4), "b")).fails("guard_violated")
	}
	same(c.T, "the suspended", len(c.suspensions()), len(keys)+1)
	for _, guard := range guards {
		guard.wantBreaches(len(keys) + 1)
		guard.call("DELETE", guard.guardPath(), nil).ok()
	}
}

// forEachActor writes to one key, and so to one group.
func (c caller) forEachActor(count int, value raw) []object {
	return each(c.numbered("clerk", count), func(actor string) object {
		return object{"op": "put", "key": c.name("k"), "value": value, "overwrite": true, "actor": actor}
	})
}

func testGuardSuspendsEveryActor(c caller) {
	const actors = 140
	c.guard(object{"rule": "false", "mode": "suspend"}).ok()
	for _, result := range c.batch(c.forEachActor(actors, premium("1"))...) {
		same(c.T, "the refusal", result.Error.Code, "guard_violated")
	}
	for _, result := range c.batch(c.forEachActor(actors, premium("1"))...) {
		same(c.T, "the next write", result.Error.Code, "actor_suspended")
	}
}

func testGuardOfADelegate(c caller) {
	job := c.as("job", "writer", "delegate")
	c.guard(object{"max_changes_per_run": 3, "actors": []string{c.name("job")}, "mode": "suspend"}).ok()
	var codes []string
	for _, result := range job.batch(c.forEachActor(5, premium("1"))...) {
		codes = append(codes, result.Error.Code)
	}
	same(c.T, "the outcomes", codes, []string{"", "", "", "guard_violated", "actor_suspended"})
	same(c.T, "the suspended", each(c.suspensions(), func(s listedSuspension) string { return s.Actor }), []string{c.name("job")})
}

func testSuspensionsHideTheirReasons(c caller) {
	c.guard(object{"prefix": c.name("west/"), "rule": "false", "mode": "suspend"}).ok()
	c.actingFor("job").put(c.name("west/secret"), object{"value": 1}).fails("guard_violated")
	same(c.T, "the whole reason", strings.Contains(c.suspensions()[0].Reason, "west/secret"), true)
	same(c.T, "a limited token's list", c.granted(object{"subject": c.name("eve"), "roles": []string{"auditor"}, "prefixes": []string{c.name("east/")}}).suspensions(), []listedSuspension{{Actor: c.name("job")}})
}
