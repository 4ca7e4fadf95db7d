package spec

import (
	"slices"
	"time"
)

func testAccess(c caller) {
	c.runAll(map[string]func(caller){
		"roles":     testRoles,
		"tokens":    testTokens,
		"delegates": testDelegates,
		"prefixes":  testPrefixes,
	})
}

func testRoles(c caller) {
	key := c.name("k")
	version := c.actingFor("job").set(key, 1).Version
	c.set(key, 2)
	rollback := rollbackPath(c.undo(c.everythingBy("job")).ID)
	// Where a role is in neither list, the specification leaves it open.
	calls := []struct {
		method, path  string
		body          any
		allow, refuse []string
	}{
		{"GET", recordPath(key), nil, []string{"reader", "writer"}, []string{"delegate"}},
		{"POST", "/v1/read", object{"keys": []string{key}}, []string{"reader", "writer"}, []string{"delegate"}},
		{"GET", "/v1/records?prefix=" + key, nil, []string{"reader", "writer"}, []string{"delegate"}},
		{"PUT", recordPath(key), object{"value": 1, "overwrite": true}, []string{"writer"}, []string{"reader", "auditor", "resolver", "operator", "delegate"}},
		{"GET", recordPath(key) + "?as_of=" + version, nil, []string{"auditor"}, []string{"reader", "writer"}},
		{"GET", "/v1/records?prefix=" + key + "&as_of=" + version, nil, []string{"auditor"}, []string{"reader", "writer"}},
		{"POST", "/v1/read", object{"keys": []string{key}, "as_of": version}, []string{"auditor"}, []string{"reader", "writer"}},
		{"POST", "/v1/audit", filter{Prefix: key}, []string{"auditor"}, []string{"reader", "writer", "delegate"}},
		{"GET", rollback, nil, []string{"auditor", "operator"}, []string{"reader", "writer"}},
		{"GET", rollback + "/conflicts", nil, []string{"auditor", "resolver"}, []string{"reader", "writer"}},
		{"POST", "/v1/rollbacks", object{"select": c.everythingBy("nobody"), "reason": "a test"}, []string{"operator"}, []string{"reader", "writer", "auditor", "resolver", "delegate"}},
		{"POST", rollback + "/cancel", nil, nil, []string{"reader", "writer", "auditor", "resolver"}},
		{"POST", "/v1/tokens", object{"subject": c.name("new"), "roles": []string{"reader"}}, []string{"operator"}, []string{"reader", "writer", "auditor", "resolver", "delegate"}},
	}
	for _, role := range []string{"reader", "writer", "auditor", "resolver", "operator", "delegate"} {
		holder := c.as(role, role)
		for _, call := range calls {
			switch {
			case slices.Contains(call.allow, role):
				holder.call(call.method, call.path, call.body).ok()
			case slices.Contains(call.refuse, role):
				holder.call(call.method, call.path, call.body).fails("forbidden")
			}
		}
	}
}

func testTokens(c caller) {
	key, good := c.name("k"), c.header.Get("Authorization")
	for _, header := range []string{"", "Bearer", "Bearer nonsense", good[:len(good)-8]} {
		c.with("Authorization", header).put(key, object{"value": 1}).fails("unauthenticated")
	}
	brief := c.granted(object{"subject": c.name("brief"), "roles": []string{"reader"}, "ttl_s": 2})
	for deadline := time.Now().Add(time.Minute); brief.on(0).get(key).Error.Code != "unauthenticated"; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("the token did not expire")
		}
	}
	same(c.T, "the history", c.history(), history{})

	operator := c.as("operator", "operator")
	operator.as("new", "reader")
	if len(c.audit(filter{Actor: []string{c.name("operator")}, Prefix: "_"})) == 0 {
		c.Error("issuing a token left nothing in history")
	}
}

func testDelegates(c caller) {
	key, app, ann := c.name("k"), c.as("app", "writer", "delegate"), c.as("ann", "writer")
	ann.actingFor("bob").put(key, object{"value": 1}).fails("forbidden")
	item := object{"op": "put", "key": key, "value": 1, "overwrite": true, "actor": c.name("bob")}
	same(c.T, "an item with an actor", ann.batch(item)[0].Error.Code, "forbidden")
	c.as("viewer", "reader", "delegate").actingFor("ann").put(key, object{"value": 1}).fails("forbidden")

	app.actingFor("ann").set(key, 1)
	app.actingFor("ann").batch(item)
	app.set(key, 1)
	same(c.T, "actors and via", each(c.history()[key], func(c change) string { return c.Actor + " " + c.Via }),
		[]string{c.name("ann") + " " + c.name("app"), c.name("bob") + " " + c.name("app"), c.name("app") + " "})
}

func testPrefixes(c caller) {
	mine, other := c.name("mine/k"), c.name("other/k")
	c.actingFor("job").setAll([]string{mine, other}, 1)
	limited := c.granted(object{"subject": c.name("ann"), "roles": []string{"writer", "auditor", "operator"}, "prefixes": []string{c.name("mine/")}})

	limited.get(other).fails("forbidden")
	limited.put(other, object{"value": 2, "overwrite": true}).fails("forbidden")
	limited.call("POST", "/v1/read", object{"keys": []string{mine, other}}).fails("forbidden")
	limited.call("POST", "/v1/tokens", object{"subject": "x", "roles": []string{"reader"}, "prefixes": []string{c.space}}).fails("forbidden")
	limited.call("POST", "/v1/rollbacks", object{"select": c.everythingBy("job"), "reason": "a test"}).fails("forbidden")
	// A shorter list would look complete, so a list that reaches further is refused.
	limited.listPage("/v1/records", 10, "", "prefix", c.space).fails("forbidden")
	limited.call("POST", "/v1/audit", filter{Actor: []string{c.name("job")}}).fails("forbidden")
	c.wantValue(other, "1")

	limited.set(mine, 2)
	same(c.T, "an audit within the prefix", len(limited.audit(filter{Prefix: c.name("mine/")})), 2)
}
