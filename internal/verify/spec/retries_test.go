package spec

import (
	"fmt"
	"slices"
)

func testRetries(c caller) {
	c.runAll(map[string]func(caller){
		"each kind of write":           testRetriedWrites,
		"at the same time":             testSimultaneousRetries,
		"a batch":                      testRetriedBatch,
		"a refusal is kept":            testRetryAfterRefusal,
		"a rejected item alone":        testRejectedItemAlone,
		"another condition":            testRetryWithAnotherCondition,
		"a batch with an item mended":  testRetriedBatchWithAnItemMended,
		"part of a batch":              testRetriedPartOfBatch,
		"a rollback for another actor": testRollbackKeyWithAnotherActor,
		"scoped to the caller":         testRetryScope,
		"another body":                 testRetryWithAnotherBody,
		"a rollback":                   testRetriedRollback,
		"no key means no sameness":     keyless(testRepeatWithoutKey),
	})
}

func (c caller) once(key string) caller { return c.with("Idempotency-Key", c.name(key)) }

// writeKinds holds each way to write to a key that holds the given version. "create" needs one that is absent.
var writeKinds = map[string]func(c caller, key, version string) reply{
	"create":  func(c caller, key, _ string) reply { return c.put(key, object{"value": 1}) },
	"put":     func(c caller, key, v string) reply { return c.put(key, object{"value": 1, "if_version": v}) },
	"patch":   func(c caller, key, v string) reply { return c.patch(key, object{"patch": 1, "if_version": v}) },
	"delete":  func(c caller, key, v string) reply { return c.delete(key, object{"if_version": v}) },
	"put!":    func(c caller, key, _ string) reply { return c.put(key, object{"value": 1, "overwrite": true}) },
	"patch!":  func(c caller, key, _ string) reply { return c.patch(key, object{"patch": 1, "unconditional": true}) },
	"delete!": func(c caller, key, _ string) reply { return c.delete(key, object{"overwrite": true}) },
}

func testRetriedWrites(c caller) {
	tests := map[string]func(caller){}
	for kind, send := range writeKinds {
		tests[kind] = func(c caller) { checkRetries(c, send, kind != "create", false) }
	}
	tests["create after a deletion"] = func(c caller) { checkRetries(c, writeKinds["create"], true, true) }
	c.runAll(tests)
}

func checkRetries(c caller, send func(c caller, key, version string) reply, existed, deleted bool) {
	key, job := c.name("k"), c.as("job", "writer").once("try")
	var version string
	if existed {
		version = c.set(key, 0).Version
	}
	if deleted {
		c.delete(key, object{"overwrite": true}).ok()
	}
	first := send(job, key, version).ok()
	retry := func(when string) {
		c.Helper()
		before := c.history()
		for node := range c.site.nodes {
			same(c.T, "a retry "+when, send(job.on(node), key, version).record, first.record)
		}
		same(c.T, "the history after a retry "+when, c.history(), before)
	}
	retry("at once")
	c.createRollback(object{"select": filter{Actor: []string{c.name("job")}, Run: "none"}, "suspend_actor": true})
	retry("while suspended")
	c.undo(c.everythingBy("job"))
	retry("after a revert")
	c.lift("job")
	c.setAll(slices.Repeat([]string{key}, 40), 2)
	retry("after later changes")
	c.delete(key, object{"overwrite": true}).ok()
	retry("after a deletion")
}

func testSimultaneousRetries(c caller) {
	for kind, send := range writeKinds {
		key, version, changes := c.name(kind), "", 1
		if kind != "create" {
			version, changes = c.set(key, 0).Version, 2
		}
		versions := together(9, func(i int) string { return send(c.on(i).once(kind), key, version).ok().Version })
		same(c.T, "the results of "+kind, versions, slices.Repeat([]string{c.history().newest(key).Version}, 9))
		same(c.T, "the changes after "+kind, len(c.history()[key]), changes)
	}
}

func testRetriedBatch(c caller) {
	hot := c.name("hot")
	writes := []object{{"op": "put", "key": hot, "value": object{}}}
	for _, key := range c.numbered("k", 30) {
		// The patches are alike, yet each is an item of its own.
		writes = append(writes,
			object{"op": "put", "key": key, "value": 1},
			object{"op": "patch", "key": hot, "patch": object{"a": 1}, "unconditional": true})
	}
	writes = append(writes, object{"op": "delete", "key": hot, "overwrite": true}, object{"op": "put", "key": hot, "value": object{}})
	first := c.once("batch").batch(writes...)
	for node := range c.site.nodes {
		same(c.T, "the results", c.on(node).once("batch").batch(writes...), first)
	}
	same(c.T, "the changes", len(c.history().all()), len(writes))

	// With keys of their own, items may be sent again in any company.
	item := func(n int) object {
		return object{"op": "put", "key": hot, "value": n, "overwrite": true, "idempotency_key": c.name(fmt.Sprint(n))}
	}
	pair := c.batch(item(1), item(2))
	again := c.batch(item(2), item(3), item(1))
	same(c.T, "items sent again", []record{again[2], again[0]}, pair)
	c.wantValue(hot, "3")
}

func testRetryAfterRefusal(c caller) {
	key, job := c.name("k"), c.actingFor("job").once("suspended")
	c.set(key, 0)
	c.once("try").put(key, object{"value": 1}).fails("exists")
	c.jobSuspension("PUT")
	job.put(key, object{"value": 1, "overwrite": true}).fails("actor_suspended")
	c.jobSuspension("DELETE")
	c.delete(key, object{"overwrite": true}).ok()
	for node := range c.site.nodes {
		c.on(node).once("try").put(key, object{"value": 1}).fails("exists")
		c.on(node).once("try").put(key, object{"value": 1, "overwrite": true}).fails("invalid")
		job.on(node).put(key, object{"value": 1, "overwrite": true}).fails("actor_suspended")
	}
	c.get(key).fails("not_found")
	c.once("new").put(key, object{"value": 1}).ok()
}

func testRejectedItemAlone(c caller) {
	remove := func(key string) object {
		return object{"op": "delete", "key": key, "overwrite": true, "idempotency_key": c.name("remove")}
	}
	create := func(key string) object {
		return object{"op": "put", "key": key, "value": 1, "idempotency_key": c.name("create")}
	}
	together, apart := c.name("together"), c.name("apart")
	c.batch(remove(together), create(together), remove(apart))
	c.batch(create(apart))
	for _, key := range []string{together, apart} {
		same(c.T, "the repeated delete", c.batch(remove(key))[0].Error.Code, "not_found")
		c.wantValue(key, "1")
	}
}

func testRetryWithAnotherCondition(c caller) {
	for first, sendFirst := range writeKinds {
		key, version, changes := c.name(first), "", 1
		if first != "create" {
			version, changes = c.set(key, 0).Version, 2
		}
		made := sendFirst(c.once("pay"), key, version).ok()
		for second, send := range writeKinds {
			if r := send(c.once("pay"), key, made.Version); r.Error.Code != "" {
				r.fails("invalid")
			} else {
				same(c.T, second+" after "+first, r.Version, made.Version)
			}
		}
		same(c.T, "the changes after "+first, len(c.history()[key]), changes)
	}
}

func testRetriedPartOfBatch(c caller) {
	var writes []object
	for _, key := range c.numbered("k", 4) {
		writes = append(writes, object{"op": "put", "key": key, "value": 1, "overwrite": true})
	}
	first := c.once("batch").batch(writes...)
	same(c.T, "the results", c.once("batch").batch(writes[3], writes[1]), []record{first[3], first[1]})
}

func testRetriedBatchWithAnItemMended(c caller) {
	for name, bad := range map[string]object{"refused": {"op": "put"}, "not decoded": {"op": "putt", "value": 1}} {
		key := c.name(name)
		bad["key"] = key
		second := object{"op": "put", "key": key, "value": 2, "overwrite": true}
		first := c.once("batch").batch(bad, second)
		again := c.once("batch").batch(object{"op": "put", "key": key, "value": 1}, second)
		same(c.T, "the item behind one that was "+name, again[1], first[1])
		same(c.T, "the changes", len(c.history()[key]), 1)
	}
}

func testRollbackKeyWithAnotherActor(c caller) {
	request := object{"select": c.everythingBy("job"), "reason": "a test"}
	first := c.actingFor("ann").once("undo").createRollback(request)
	same(c.T, "the repeat", c.actingFor("ann").once("undo").createRollback(request).ID, first.ID)
	c.actingFor("bob").once("undo").call("POST", "/v1/rollbacks", request).fails("invalid")
	c.once("undo").call("POST", "/v1/rollbacks", request).fails("invalid")
}

func testRetryScope(c caller) {
	key, ann, bob := c.name("k"), c.as("ann", "writer").once("try"), c.as("bob", "writer").once("try")
	made := ann.put(key, object{"value": 1}).ok()
	bob.put(key, object{"value": 1}).fails("exists")
	edit := object{"value": 2, "if_version": made.Version}
	ann.once("edit").put(key, edit).ok()
	bob.once("edit").put(key, edit).fails("version_mismatch")
	ann.once("other").put(key, edit).fails("version_mismatch")
	first := ann.once("over").set(key, 3)
	ascending(c.T, "two callers' writes", first.Version, bob.once("over").set(key, 3).Version)
	same(c.T, "a retry with a new token", c.as("ann", "writer").once("over").set(key, 3).record, first.record)
}

// The server may refuse a reused key or take it for a new request, but must not claim to have
// written what it did not.
func testRetryWithAnotherBody(c caller) {
	key := c.name("k")
	c.once("try").set(key, 1)
	for _, r := range []reply{
		c.once("try").put(key, object{"value": 2, "overwrite": true}),
		c.once("try").put(c.name("other"), object{"value": 2}),
	} {
		if r.Error.Code != "" {
			r.fails("invalid")
		} else {
			same(c.T, "what was acknowledged", c.getAsOf(r.Key, r.Version).Value, raw("2"))
		}
	}
	seen := c.get(key).Version
	c.once("edit").put(key, object{"value": 3, "if_version": seen}).ok()
	c.once("edit").put(key, object{"value": 4, "if_version": seen}).fails("invalid", "version_mismatch")
	c.wantValue(key, "3")
}

func testRetriedRollback(c caller) {
	c.actingFor("job").set(c.name("x"), 1)
	send := func(by caller) status { return by.once("undo").createRollback(object{"select": c.everythingBy("job")}) }
	results := together(6, func(i int) status { return send(c.on(i)) })
	done := c.await(results[0].ID, "complete")
	late := c.actingFor("job").set(c.name("y"), 1)
	for _, s := range append(results, send(c)) {
		same(c.T, "the rollback and its cut", []string{s.ID, s.Cut}, []string{done.ID, done.Cut})
	}
	same(c.T, "a later write", c.get(late.Key).Version, late.Version)
	if other := send(c.as("other", "operator")); other.ID == done.ID {
		c.Error("another caller's key gave the same rollback")
	}
	if r := c.once("undo").call("POST", "/v1/rollbacks", object{"select": c.everythingBy("bot"), "reason": "a test"}); r.Error.Code != "" {
		r.fails("invalid")
	} else if decode[status](r).ID == done.ID {
		c.Error("another selector gave the same rollback")
	}
}

func testRepeatWithoutKey(c caller) {
	key := c.name("k")
	made := c.put(key, object{"value": 1}).ok()
	c.put(key, object{"value": 1}).fails("exists")
	edit := object{"value": 2, "if_version": made.Version}
	c.put(key, edit).ok()
	c.put(key, edit).fails("version_mismatch")
	ascending(c.T, "two equal overwrites", c.set(key, 3).Version, c.set(key, 3).Version)
}
