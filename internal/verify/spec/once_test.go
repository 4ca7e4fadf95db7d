package spec

import (
	"net/url"
	"strings"
	"testing"
)

// TestOperatorsRequestsHappenOnce has a cluster of its own, as it changes the settings and the signing keys.
func TestOperatorsRequestsHappenOnce(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.runAll(map[string]func(caller){
		"a lift":                   testLateLift,
		"a rollback that suspends": testLateSuspendingRollback,
		"tokens":                   testRepeatedTokens,
		"settings":                 testLateSettings,
		"other reads, another run": testRetryWithOtherReads,
	})
	for node := range c.site.nodes {
		same(t, "the generation", decode[struct {
			Generation int `json:"generation"`
		}](c.on(node).once("rotate").call("POST", "/v1/signin/rotate", nil).ok()).Generation, 1)
	}
	c.runAll(map[string]func(caller){"tokens, where each node has its own key": testRepeatedTokens})
}

func (c caller) jobSuspension(method string) reply {
	c.Helper()
	return c.call(method, "/v1/suspensions/"+url.PathEscape(c.name("job")), nil).ok()
}

func testLateLift(c caller) {
	c.jobSuspension("PUT")
	first := c.once("lift").jobSuspension("DELETE")
	c.once("needless").jobSuspension("DELETE")
	c.jobSuspension("PUT")
	for node := range c.site.nodes {
		same(c.T, "a repeat's version", c.on(node).once("lift").jobSuspension("DELETE").Version, first.Version)
		c.on(node).once("needless").jobSuspension("DELETE")
	}
	c.actingFor("job").put(c.name("k"), object{"value": 1}).fails("actor_suspended")
	c.once("new").jobSuspension("DELETE")
	c.actingFor("job").set(c.name("k"), 1)
}

func testLateSuspendingRollback(c caller) {
	request := object{"select": c.everythingBy("job"), "suspend_actor": true}
	c.once("undo").createRollback(request)
	c.once("undo").jobSuspension("DELETE") // another request, for all that it has the same key
	c.once("undo").createRollback(request)
	c.actingFor("job").set(c.name("k"), 1)
}

func testRepeatedTokens(c caller) {
	type token struct {
		Token   string `json:"token"`
		ID      string `json:"id"`
		Expires string `json:"expires"`
	}
	grant := object{"subject": c.name("job"), "roles": []string{"reader"}}
	for path, body := range map[string]object{"/v1/tokens": grant, "/v1/join-tokens": {}} {
		first := decode[token](c.once("first").call("POST", path, body).ok())
		for node := range c.site.nodes {
			again := decode[token](c.on(node).once("first").call("POST", path, body).ok())
			same(c.T, "the token from a repeat of "+path, []string{again.ID, again.Expires}, []string{first.ID, first.Expires})
			if path == "/v1/tokens" {
				c.with("Authorization", "Bearer "+again.Token).get(c.name("k")).fails("not_found")
			}
		}
		if other := decode[token](c.once("second").call("POST", path, body).ok()); other.ID == first.ID {
			c.Errorf("another key got the same token from %s", path)
		}
	}
	revoke := func() string {
		return c.once("revoke").call("POST", "/v1/revocations", object{"subject": c.name("job")}).ok().Version
	}
	revoked := revoke()
	c.once("first").call("POST", "/v1/tokens", grant).fails("invalid") // a late attempt must not bring a revoked subject back
	job := c.granted(grant)
	same(c.T, "a repeated revocation's version", revoke(), revoked)
	job.get(c.name("k")).fails("not_found")
}

func testLateSettings(c caller) {
	set := func(key string, seconds int) {
		c.once(key).call("PUT", "/v1/settings", object{"replace_after_s": seconds}).ok()
	}
	set("first", 100)
	set("second", 200)
	set("first", 100)
	for _, key := range []string{"_cluster/request/_settings", "_cluster/settings"} {
		first := func(c change) string { return strings.TrimSuffix(strings.Split(string(c.Value), ",")[0], "}") }
		same(c.T, "the history of "+key, each(c.audit(filter{Keys: []string{key}}), first), []string{`{"replace_after_s":100`, `{"replace_after_s":200`})
	}
}

func testRetryWithOtherReads(c caller) {
	a, b := c.set(c.name("a"), 1).ref(), c.set(c.name("b"), 1).ref()
	for kind, condition := range map[string]object{"create": {}, "conditional": {"if_version": nil}, "overwrite": {"overwrite": true}} {
		key := c.name(kind)
		if len(condition) > 0 {
			if version := c.set(key, 0).Version; kind == "conditional" {
				condition["if_version"] = version
			}
		}
		send := func(run string, reads ...ref) reply {
			condition["value"], condition["run"], condition["reads"] = 1, run, reads
			return c.once(kind).put(key, condition)
		}
		first := send("run", a, b).ok()
		same(c.T, "a repeat with its reads in another order", send("run", b, a).ok().Version, first.Version)
		send("run", a).fails("invalid")
		send("run", a, ref{b.Key, a.Version}).fails("invalid")
		send("other", a, b).fails("invalid")
		same(c.T, "the newest version", c.get(key).Version, first.Version)
	}
}

// TestARefusedRequestStaysRefused has a cluster of its own, as it requires a second operator.
func TestARefusedRequestStaysRefused(t *testing.T) {
	t.Parallel()
	c := start(t)
	require := func(required bool) { c.call("PUT", "/v1/settings/second_operator", object{"required": required}).ok() }
	request := object{"select": c.everythingBy("job"), "reason": "a test", "suspend_actor": true}
	plan := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID
	refused := func() {
		c.once("undo").call("POST", "/v1/rollbacks", request).fails("forbidden")
		c.once("plain").call("POST", "/v1/rollbacks", object{"select": c.everythingBy("job"), "reason": "a test"}).fails("forbidden")
		c.once("start").control(plan, "start").fails("forbidden")
	}
	require(true)
	refused()
	require(false)
	refused()
	c.actingFor("job").set(c.name("k"), 1)
	same(t, "the plan", c.status(plan).State, "planned")
	c.once("new").control(plan, "start").ok()
}
