package httpapi_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"time"
)

// visits must make each described call succeed at least once. They run in order, on one cluster.
var visits = []func(*tour){visitRecords, visitRollbacks, visitPause, visitEvidence, visitOperations, visitSignIn, visitMembership}

func visitRecords(t *tour) {
	rate := t.call(`PUT /v1/records/rate {"value":null}`)["version"]
	first := t.call(`PUT /v1/records/a {"value":{"n":1},"run":"load","reason":"new"}`)["version"]
	t.call(`PATCH /v1/records/a {"patch":{"n":2},"if_version":%q,"reads":[{"key":"rate","version":%q}]}`, first, rate)
	t.expect(http.StatusConflict, `PUT /v1/records/a {"value":{"n":2},"if_changed":true}`)
	t.call("GET /v1/records/a?as_of=%s", first)
	t.call(`DELETE /v1/records/a {"overwrite":true}`)
	t.expect(http.StatusNotFound, "GET /v1/records/a")
	t.call(`POST /v1/write {"writes":[{"op":"put","key":"b","value":[1],"actor":"ann","idempotency_key":"1"},{"op":"put","key":"rate","value":1}]}`)
	t.call(`POST /v1/read {"keys":["a","b","never"]}`)
	t.call(`PUT /v1/records/total {"value":1,"scans":[{"prefix":"","after":"a","through":"b","as_of":%q}],"read_sets":[%q]}`, rate, t.call("GET /v1/records/b")["read_set"])
	t.call("GET /v1/records?limit=1&cursor=%s", t.call("GET /v1/records?limit=1")["cursor"])
	t.call(`POST /v1/audit {"actor":["admin","ann"],"from":"2020-01-01T00:00:00Z","before":true,"fields":true}`)
	t.call(`POST /v1/audit/feed {"cursor":%q,"wait_ms":1}`, t.call("POST /v1/audit/feed")["cursor"])
	t.call(`POST /v1/audit/summary {"by":["actor","run","hour","field"],"limit":1}`)
	t.call(`POST /v1/key-lists {"data":"MQoyCg==","template":"policy/{id}"}`)
}

// await calls a path until its reply has that state.
func (t *tour) await(path, state string) {
	t.Helper()
	for began := time.Now(); t.call("GET %s", path)["state"] != state; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("%s is not %s after a minute", path, state)
		}
	}
}

func (t *tour) plan(selector string) (path string) {
	path = fmt.Sprint("/v1/rollbacks/", t.call(`POST /v1/rollbacks {"select":%s,"dry_run":true,"reason":"wrong rates"}`, selector)["id"])
	t.await(path, "planned")
	return path
}

func visitRollbacks(t *tour) {
	t.call(`PUT /v1/records/edited {"value":{"n":1}}`)
	bad := t.call(`PATCH /v1/records/edited {"patch":{"n":2},"unconditional":true,"run":"bad"}`)["version"]
	t.call(`PUT /v1/records/untouched {"value":1,"run":"bad"}`)
	t.call(`PATCH /v1/records/edited {"patch":{"m":1},"unconditional":true}`)
	t.call(`PUT /v1/records/derived {"value":1,"reads":[{"key":"edited","version":%q}]}`, bad)

	t.call("POST %s/cancel", t.plan(fmt.Sprintf(`{"changes":[{"key":"edited","version":%q}]}`, bad)))
	rollback := t.plan(`{"run":"bad"}`)
	t.call("POST %s/start", rollback)
	t.await(rollback, "complete")
	t.call("GET /v1/rollbacks?limit=1")
	t.call("GET %s/keys?outcome=reverted", rollback)
	t.call("GET %s/conflicts?state=open", rollback)
	t.call("GET %s/conflicts/edited", rollback)
	t.call(`POST /v1/audit {"keys":["untouched"]}`)
	visitConflicts(t, rollback)
}

func visitConflicts(t *tour, rollback string) {
	t.call("GET %s/preview", rollback)
	t.call("GET %s/groups?by=kind,state,prefix,actors,fields,target_fields,mergeable&actor=admin&match=only", rollback)
	const derived = `"filter":{"kind":"derived","actor":["admin"],"mergeable":false},"limit":5`
	listed, counted := t.call(`POST %s/conflicts {%s}`, rollback, derived), t.call(`POST %s/groups {%s,"by":["kind","actors"]}`, rollback, derived)
	if len(listed["conflicts"].([]any)) != 1 || counted["total"] != 1.0 {
		t.Errorf("a filter in the body passes %v, and counts %v; want one conflict", listed, counted)
	}
	t.call("GET %s/path/derived", rollback)
	t.call(`POST %s/replay {"dry_run":true,"cursor":%q}`, rollback, t.call(`POST %s/replay {"dry_run":true}`, rollback)["cursor"])
	t.call(`POST %s/resolve {"key":"edited","action":"merge","if_version":%q,"reason":"checked"}`, rollback, t.call("GET /v1/records/edited")["version"])

	resolve := func() string {
		job := t.call(`POST %s/resolutions {"filter":{"kind":"derived"},"action":"merge","reason":"checked"}`, rollback)
		return fmt.Sprint(rollback, "/resolutions/", job["id"])
	}
	job := resolve()
	t.await(job, "complete")
	t.call("GET %s/skipped", job)
	t.call("GET %s/resolutions", rollback)
	t.beforeItEnds(resolve, "cancel")
	t.call(`PUT /v1/settings/second_operator {"required":false,"reason":"a rehearsal"}`)
	t.call("GET /v1/settings/second_operator")
}

// beforeItEnds acts on the first job that is not already complete when the action reaches it.
func (t *tour) beforeItEnds(start func() string, action string) (path string) {
	for range 50 {
		path = start()
		if _, resp, _ := t.send("POST " + path + "/" + action); resp.StatusCode == http.StatusOK { //nolint:bodyclose // send closes it
			break
		}
	}
	t.call("POST %s/%s", path, action)
	return path
}

func visitPause(t *tour) {
	start := func() string {
		return fmt.Sprint("/v1/rollbacks/", t.call(`POST /v1/rollbacks {"select":{"run":"none"}}`)["id"])
	}
	t.call("POST %s/resume", t.beforeItEnds(start, "pause"))
}

func visitEvidence(t *tour) {
	t.call("GET /v1/signing-key")
	t.call("POST /v1/checkpoints")
	t.call(`POST /v1/export {"limit":1}`)
	t.call(`POST /v1/export {"run":"bad"}`)
	t.call(`POST /v1/export {"run":"bad","format":"csv","zone":"Europe/London","before":true,"fields":true}`)
	backup := t.call("POST /v1/backups")
	verified := t.call(`POST /v1/verify {"checkpoint":%s}`, backup.json("checkpoint"))
	t.call(`POST /v1/backups/rows {"cursor":%q}`, backup["row_cursors"].([]any)[0])
	t.call(`POST /v1/backups/history {"group":1,"up_to":%q}`, verified["cut"])
	t.call(`POST /v1/backups/image {"group":1}`)
	t.call(`POST /v1/backups/finish {"cut":%q}`, verified["cut"])
	t.call(`PUT /v1/backups/read-only {"read_only":true,"reason":"a move"}`)
	t.call(`PUT /v1/backups/read-only {"read_only":false}`)
}

func visitOperations(t *tour) {
	t.call(`PUT /v1/suspensions/job {"reason":"wrong rates"}`)
	t.call("GET /v1/suspensions")
	t.call(`PUT /v1/partitions {"prefix":"account/","reason":"for transfers"}`)
	t.call("GET /v1/partitions")
	t.call(`POST /v1/transact {"writes":[{"op":"put","key":"account/{1}/a","value":1},{"op":"put","key":"account/{1}/b","value":2}],"checks":[{"key":"account/{1}/c"}]}`)
	for t.call(`PUT /v1/indexes/balances {"prefix":"account/","field":".","reason":"for reports"}`)["state"] != "ready" {
		t.Log("the index is being built")
	}
	t.call("GET /v1/indexes/balances")
	t.call("GET /v1/indexes")
	t.call(`PUT /v1/records/sum {"value":3,"read_sets":[%q]}`, t.call(`POST /v1/query {"index":"balances","from":1,"limit":1}`)["read_set"])
	t.call(`POST /v1/audit {"keys":["sum"]}`)
	t.call("DELETE /v1/indexes/balances")
	t.call(`POST /v1/guards/try {"prefix":"account/","rule":"false","max_changes_per_run":5,"from":"2020-01-01T00:00:00Z"}`)
	t.call(`PUT /v1/guards/none {"prefix":"guarded","rule":"false","actors":["admin"],"max_changes_per_run":5,"max_changes_per_hour":9,"mode":"warn","reason":"to see"}`)
	t.call(`PUT /v1/records/guarded1 {"value":1,"run":"r"}`)
	t.call("GET /v1/guards")
	t.call("DELETE /v1/guards/none")
	t.call(`POST /v1/audit {"prefix":"account/"}`)
	t.call("DELETE /v1/suspensions/job")
	if vouched := t.call("POST /v1/nodes/n3/vouch")["nodes"]; fmt.Sprint(vouched) != "[n3]" {
		t.Errorf("the vouch was for %v", vouched)
	}
	t.call("POST /v1/vouch")
	t.call(`POST /v1/recovery {"plan":%q,"reason":"a rehearsal"}`, t.call("POST /v1/recovery/plan")["id"])
	for _, path := range []string{"/v1/status", "/v1/routes", "/healthz", "/readyz", "/metrics"} {
		t.call("GET %s", path)
	}
}

func visitSignIn(t *tour) {
	const keyOfRFC7515 = `{"kty":"EC","crv":"P-256","x":"f83OJ3D2xF1Bg8vub9tLe1gHMzV76e8Tus9uPHvRVEU","y":"x_FEzRu9m36HLN_tue659LNpXW6pCyStikYjKIWI5a0"}`
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"issuer":"http://%[1]s","jwks_uri":"http://%[1]s/keys","keys":[%s]}`, r.Context().Value(http.LocalAddrContextKey), keyOfRFC7515)
	}))
	defer provider.Close()
	t.call(`PUT /v1/signin/provider {"issuer":%q,"audience":"recant","rules":[{"claim":"groups","value":"staff","roles":["reader"]}]}`, provider.URL)
	t.call("DELETE /v1/signin/provider")
	t.call(`POST /v1/revocations {"id":%q}`, t.call(`POST /v1/tokens {"subject":"leaver","roles":["reader"],"prefixes":["p/"],"ttl_s":60}`)["id"])
	t.call("POST /v1/signin/rotate")
	t.token = t.call(`POST /v1/tokens {"subject":"next","roles":["operator"]}`)["token"].(string)
	t.call("POST /v1/signin/retire")
}

func visitMembership(t *tour) {
	t.call(`POST /v1/join-tokens {"ttl_s":60}`)
	t.call(`PUT /v1/settings {"replace_after_s":600}`)
	t.call(`POST /v1/finalize {}`)
	for _, action := range []string{"drain", "undrain", "remove"} {
		t.call("POST /v1/nodes/n4/%s", action)
		t.call("GET /v1/status")
	}
	t.call("GET /v1/nodes/n2")
}
