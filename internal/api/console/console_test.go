package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/api/console"
)

func TestServe(t *testing.T) {
	for _, c := range []struct {
		path   string
		status int
		header string
		want   string
	}{
		{"/", http.StatusFound, "Location", "/console/"},
		{"/console", http.StatusFound, "Location", "/console/"},
		{"/console/", http.StatusOK, "Content-Security-Policy", "default-src 'none'"},
		{"/console/js/main.js", http.StatusOK, "Content-Type", "text/javascript"},
		{"/console/missing.js", http.StatusNotFound, "X-Content-Type-Options", "nosniff"},
		{"/console/../console.go", http.StatusBadRequest, "Content-Type", "text/plain"},
	} {
		request, reply := httptest.NewRequest(http.MethodGet, c.path, nil), httptest.NewRecorder()
		if !console.Serves(request) {
			t.Errorf("%s is left to the API", c.path)
		}
		console.Serve(reply, request)
		if got := reply.Header().Get(c.header); reply.Code != c.status || !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: status %d and %s %q, want %d and %q", c.path, reply.Code, c.header, got, c.status, c.want)
		}
	}
}

// openScripted serves the console in front of scripted replies, for the states that a real cluster
// passes through too quickly, or reaches too slowly, for a test.
func openScripted(t *testing.T, page string, replies map[string]func(*http.Request) object) *tab {
	b := newTab(t)
	mux := http.NewServeMux()
	mux.HandleFunc(console.Path, console.Serve)
	for pattern, reply := range replies {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_ = json.MarshalWrite(w, reply(r))
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	const operator = "x.eyJzdWIiOiJvbi1jYWxsIiwicm9sZXMiOlsib3BlcmF0b3IiXX0.x" // {"sub":"on-call","roles":["operator"]}
	b.visit(console.SignInURL(server.URL, operator))
	b.see("on-call")
	eval[string](b, "location.hash = %q", page)
	return b
}

func TestProgressAndPause(t *testing.T) {
	var groupsDone atomic.Int64
	var paused atomic.Bool
	status := func(*http.Request) object {
		done, state := int(groupsDone.Load()), map[bool]string{false: "running", true: "paused"}[paused.Load()]
		var groups []object
		for g := range 16 {
			groups = append(groups, object{"first_shard": 32 * g, "last_shard": 32*g + 31, "done": g < done, "targets": 1000 * (16 - g), "keys": 900})
		}
		return object{"id": "rb-1", "state": state, "shards": 512, "shards_done": 32 * done, "groups": groups, "counts": object{"targets": 300_000, "keys": 14_400}}
	}
	b := openScripted(t, "/rollback?id=rb-1", map[string]func(*http.Request) object{
		"GET /v1/rollbacks/rb-1":         status,
		"POST /v1/rollbacks/rb-1/pause":  func(r *http.Request) object { paused.Store(true); return status(r) },
		"POST /v1/rollbacks/rb-1/resume": func(r *http.Request) object { paused.Store(false); return status(r) },
	})
	b.see("running", "0 of 512 done")
	groupsDone.Store(5)
	b.see("160 of 512 done")
	if done, busy := b.count(".shards [data-tone=good]"), b.count(".shards [data-tone=busy]"); done != 160 || busy != 352 {
		t.Errorf("the grid has %d shards done and %d at work, want 160 and 352", done, busy)
	}
	b.inspect("running")
	b.press("Pause")
	b.see("paused", "Stopped")
	b.press("Resume…")
	b.press("Resume the rollback")
	b.see("running")
}

func TestMillionConflictsArePaged(t *testing.T) {
	var rowsSent atomic.Int64
	b := openScripted(t, "/review?id=rb-1&state=open", map[string]func(*http.Request) object{
		"POST /v1/rollbacks/rb-1/groups": func(*http.Request) object { return object{"total": 1_000_000} },
		"POST /v1/rollbacks/rb-1/conflicts": func(r *http.Request) object {
			var asked struct {
				Cursor int `json:"cursor,string"`
				Limit  int `json:"limit"`
			}
			if err := json.UnmarshalRead(r.Body, &asked); err != nil {
				t.Error(err)
			}
			from, limit := asked.Cursor, asked.Limit
			var rows []object
			for i := range limit {
				rows = append(rows, object{"key": fmt.Sprint("k", from+i), "state": "open"})
			}
			rowsSent.Add(int64(limit))
			return object{"conflicts": rows, "cursor": strconv.Itoa(from + limit)}
		},
	})
	b.see("Resolve all 1,000,000", "Rows 1–100")
	b.keys("]")
	b.see("Rows 101–200", "k199")
	if held, sent := b.count(".picker li"), rowsSent.Load(); held != 100 || sent != 200 {
		t.Errorf("after two pages the list holds %d rows and has fetched %d, want 100 and 200", held, sent)
	}
}

func TestClusterSaysWhenToRecoverAndShowsThePlan(t *testing.T) {
	b := openScripted(t, "/cluster", map[string]func(*http.Request) object{
		"GET /v1/status": func(*http.Request) object {
			replicas := []object{{"node": "n1", "state": "doubtful", "waiting_for": []string{"n3"}}}
			return object{"shards": 512, "shards_available": 0, "epoch": 2, "advice": []string{"Run recant cluster recover."},
				"nodes": []object{
					{"name": "n3", "zone": "n3", "waiting_for_time": "the clocks differ"},
					{"name": "n2", "zone": "n2", "fenced": "left out", "state": "active"},
				},
				"groups": []object{{"first_shard": 0, "last_shard": 511, "replicas": replicas}}}
		},
		"POST /v1/recovery/plan": func(*http.Request) object {
			return object{"id": "5f1c", "epoch": 3, "nodes": []string{"n1", "n4"}, "fenced": []string{"n2", "n3"}, "loses": true,
				"groups": []object{{"first_shard": 0, "last_shard": 511, "verdict": "gap", "source": "n1", "why": "a write may have reached only n2, n3"}}}
		},
	})
	b.see("recant cluster recover", "n1 doubtful, waiting for n3", "n3 waits for the time the clocks differ", "n2 fenced", "one for each recovery")
	b.press("Plan a recovery…")
	b.see("Acknowledged writes may be lost", "n1, n4", "gap n1 From the start, as a write may have reached only n2, n3", "--apply 5f1c --accept-loss")
}

func TestScripts(t *testing.T) {
	b := openScripted(t, "/none", nil)
	for _, c := range []struct{ script, want string }{
		{`stringify(parseReply('{"a":[{"value":{"2":1.0,"1":[1e400,"],\\"\\\\"]}}],"b":null}'))`, `{"a":[{"value":{"2":1.0,"1":[1e400,"],\"\\"]}}],"b":null}`},
		{`new Doc('{"a":[],"b":{"c":"{,:"}}').lines().join('|')`, `{|  "a": [],|  "b": {|    "c": "{,:"|  }|}`},
		{`typedDoc(' { "a b" :\n 1.50 } ').text`, `{"a b":1.50}`},
		{`leaves('{"a":{"x":1},"b/":[1]}', '{"a":{"y":2},"b/":[1]}')`, `a.x=1, a.y=,2 b/=[1],[1]`},
		{`leaves('{"a":{}}', '{"a":{"y":2}}', '{}')`, `a={},{"y":2},`},
		{`leaves('{"a":{"y":2}}', '{"a":null}')`, `a={"y":2},null`},
		{`leaves('', '{"a":1}')`, `a=,1`},
		{`leaves('1', '{"a":1}')`, `.=1,{"a":1}`},
		{`fieldLabel('.') + ' ' + leaves('{"a":{"b":1},"a.b":{"":2},"~/":3}')`, `(whole value) a.b=1 "a.b".""=2 ~/=3`},
		{`['2027-03', '2027-03-02 09:30 -05:00', '18fae27693b40000'].map(instant).join(' ')`, `2027-03-01T00:00:00Z 2027-03-02T09:30:00-05:00 18fae27693b40000`},
		{`csvRow({ key: ' -1', actor: 'a;=b', via: '"x"', op: 'a\n=b' }).replace(/(,"")+\r\n/, '')`, `"","","\u0020-1","a\u003b=b","""x""","a\u000a=b"`},
		{`['1e9999999999999999999', '10E+9999999999999999998', '-0.0', '0', '100', '1.00e2'].map((n) => new Doc(n).canonical()).join(' ')`,
			`0.1e10000000000000000000 0.1e10000000000000000000 0 0 0.1e3 0.1e3`},
		{`['2016-12-31t23:59:60z', '2027-03-01 09:30:00.123456789 UTC'].map((text) => timeOf(instant(text))).join()`,
			`2017-01-01 00:00:00.000000000,2027-03-01 09:30:00.123456789`},
		{`csvRow({ reason: 'x'.repeat(40000) }).match(/x…[^"]*/)[0]`, `x… (cut from 40000 characters)`},
		{`timeOf('18fae27693b40000')`, `2027-01-15 08:00:00.000000000`},
		{`h('p', 'a\u202eb\n', false, [0]).textContent`, `a\u202eb\u000a0`},
	} {
		got := eval[string](b, `(async () => {
			const { Doc, align, parseReply, stringify, typedDoc } = await import('./js/lib/json.js');
			const { fieldLabel, instant, timeOf } = await import('./js/lib/format.js');
			const { csvRow } = await import('./js/lib/csv.js');
			const { h } = await import('./js/lib/dom.js');
			const leaves = (...texts) => align(texts.map((text) => text ? new Doc(text) : undefined))
				.map(({ path, cells }) => path + '=' + cells.map((cell) => cell?.text)).join(' ');
			return %s;
		})()`, c.script)
		if got != c.want {
			t.Errorf("%s\n got %s\nwant %s", c.script, got, c.want)
		}
	}
}
