package spec

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A caller is one test's HTTP client. Tests share a cluster, so each keeps to keys and actors
// that begin with its own space.
type caller struct {
	*testing.T
	site   *site
	space  string
	node   int // -1: any, chosen anew for each call
	header http.Header
	// bare sends each request once, with no idempotency key of its own making.
	bare bool
}

// keyless gives a test a bare caller. Its requests are not safe to repeat, so if the cluster asks
// for that, the test starts over in a new space.
func keyless(test func(caller)) func(caller) {
	return func(c caller) {
		for attempt := range 5 {
			finished := false
			c.Run(fmt.Sprint("attempt ", attempt+1), func(t *testing.T) {
				sub := c
				sub.T, sub.space, sub.bare = t, fmt.Sprint(c.space, attempt, "/"), true
				test(sub)
				finished = true
			})
			if finished || c.Failed() {
				return
			}
		}
		c.Error("every attempt was asked to repeat a request")
	}
}

// name returns a key or an actor that belongs to this test.
func (c caller) name(short string) string { return c.space + short }

func (c caller) on(node int) caller {
	c.node = node % len(c.site.nodes)
	return c
}

func (c caller) with(header, value string) caller {
	c.header = c.header.Clone()
	c.header.Set(header, value)
	return c
}

// as returns a caller with a token of its own.
func (c caller) as(short string, roles ...string) caller {
	c.Helper()
	return c.granted(object{"subject": c.name(short), "roles": roles})
}

func (c caller) granted(grant object) caller {
	c.Helper()
	issued := decode[struct {
		Token string `json:"token"`
	}](c.call("POST", "/v1/tokens", grant).ok())
	return c.with("Authorization", "Bearer "+issued.Token)
}

// actingFor uses the caller's token as a delegate.
func (c caller) actingFor(short string) caller { return c.with("Recant-Actor", c.name(short)) }

// A reply is also a record, if its body has those fields.
type reply struct {
	record
	results []record // of a batch
	t       *testing.T
	request string
	status  int
	header  http.Header
	body    []byte
}

// call sends body as JSON, or as it is if it is a string. A starved machine can set off an election,
// so it repeats a request as the interface tells clients to. What the request did is judged as ever.
func (c caller) call(method, path string, body any) reply {
	c.Helper()
	var text []byte
	switch body := body.(type) {
	case nil:
	case string:
		text = []byte(body)
	default:
		var err error
		text, err = json.Marshal(body, jsontext.PreserveRawStrings(true), json.Deterministic(true))
		must(c.T, err)
	}
	if !c.bare && method != http.MethodGet && c.header.Get("Idempotency-Key") == "" {
		c = c.with("Idempotency-Key", fmt.Sprint(rand.Uint64()))
	}
	for giveUp := time.Now().Add(30 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		r := c.send(method, path, text)
		if !strings.HasPrefix(path, "/v1/") || !r.asksForRetry() || time.Now().After(giveUp) {
			return r
		}
		if c.bare {
			c.Skipf("starting over, as %s got %.300s", r.request, r.body)
		}
		c.Logf("repeating %s after %.300s", r.request, r.body)
	}
}

func (r reply) asksForRetry() bool {
	return slices.ContainsFunc(append(r.results, r.record), func(r record) bool {
		return r.Error.Code == "overloaded" || r.Error.Code == "unavailable" || r.Error.Code == "outcome_unknown"
	})
}

func (c caller) send(method, path string, text []byte) reply {
	c.Helper()
	node := c.node
	if node < 0 {
		node = rand.IntN(len(c.site.nodes))
	}
	req, err := http.NewRequestWithContext(c.Context(), method, c.site.nodes[node].http+path, bytes.NewReader(text))
	must(c.T, err)
	req.Header = c.header
	resp, err := c.site.client.Do(req)
	must(c.T, err)
	defer resp.Body.Close()
	r := reply{t: c.T, request: fmt.Sprintf("%s %.200s %.300s", method, path, text), status: resp.StatusCode, header: resp.Header}
	r.body, err = io.ReadAll(resp.Body)
	must(c.T, err)
	if strings.HasPrefix(path, "/v1/") {
		r.record = decode[record](r)
	}
	if path == "/v1/write" {
		r.results = decode[page](r).Results
	}
	return r
}

func decode[T any](r reply) (form T) {
	r.t.Helper()
	if err := json.Unmarshal(r.body, &form); err != nil {
		r.t.Fatalf("%s: %v in %d %.500s", r.request, err, r.status, r.body)
	}
	return form
}

func (r reply) ok() reply {
	r.t.Helper()
	if r.status/100 != 2 {
		r.t.Fatalf("%s: got %d %.500s", r.request, r.status, r.body)
	}
	return r
}

var statusOfCode = map[string]int{
	"invalid": 400, "unauthenticated": 401, "forbidden": 403, "actor_suspended": 403, "not_found": 404,
	"exists": 409, "version_mismatch": 409, "too_large": 413, "guard_violated": 422, "marked": 409,
}

// fails requires one of the codes. Several are given only where the specification leaves the choice open.
func (r reply) fails(codes ...string) reply {
	r.t.Helper()
	for _, code := range codes {
		if r.Error.Code == code && r.status == statusOfCode[code] && r.Error.Message != "" {
			return r
		}
	}
	r.t.Errorf("%s: got %d %.500s, want %s", r.request, r.status, r.body, strings.Join(codes, " or "))
	return r
}

func (r reply) after() string { return r.header.Get("Recant-After") }

func recordPath(key string) string { return "/v1/records/" + url.PathEscape(key) }

func (c caller) get(key string) reply { c.Helper(); return c.call("GET", recordPath(key), nil) }

func (c caller) getAsOf(key, asOf string) reply {
	c.Helper()
	return c.call("GET", recordPath(key)+"?as_of="+url.QueryEscape(asOf), nil)
}

func (c caller) put(key string, body any) reply {
	c.Helper()
	return c.call("PUT", recordPath(key), body)
}

func (c caller) patch(key string, body any) reply {
	c.Helper()
	return c.call("PATCH", recordPath(key), body)
}

func (c caller) delete(key string, body any) reply {
	c.Helper()
	return c.call("DELETE", recordPath(key), body)
}

// set overwrites a key, and requires that to succeed.
func (c caller) set(key string, value any) reply {
	c.Helper()
	return c.put(key, object{"value": value, "overwrite": true}).ok()
}

func (c caller) batch(writes ...object) []record {
	c.Helper()
	results := c.call("POST", "/v1/write", object{"writes": writes}).ok().results
	if len(results) != len(writes) {
		c.Fatalf("%d writes got %d results", len(writes), len(results))
	}
	return results
}

// setAll overwrites keys in one batch, and requires that to succeed.
func (c caller) setAll(keys []string, value any) []record {
	c.Helper()
	var writes []object
	for _, key := range keys {
		writes = append(writes, object{"op": "put", "key": key, "value": value, "overwrite": true})
	}
	results := c.batch(writes...)
	for _, r := range results {
		if r.Version == "" {
			c.Fatalf("overwriting %s: %v", r.Key, r.Error)
		}
	}
	return results
}

// numbered returns n keys in key order.
func (c caller) numbered(short string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, c.name(fmt.Sprintf("%s%05d", short, i)))
	}
	return keys
}

func (c caller) read(body object) page {
	c.Helper()
	return decode[page](c.call("POST", "/v1/read", body).ok())
}

// pages follows a cursor to its end. Every page must keep to the limit and to the first page's as_of.
func (c caller) pages(limit int, fetch func(cursor string) reply) page {
	c.Helper()
	var all page
	for first := true; first || all.Cursor != ""; first = false {
		next := decode[page](fetch(all.Cursor).ok())
		if next.rows() > limit || !first && (next.AsOf != all.AsOf || next.Cursor == all.Cursor) {
			c.Fatalf("a page has %d rows of %d, as of %s after %s, cursor %q after %q", next.rows(), limit, next.AsOf, all.AsOf, next.Cursor, all.Cursor)
		}
		if first {
			all = next
		} else {
			all.join(next)
		}
	}
	return all
}

// list returns everything that a GET lists. The query is pairs of names and values.
func (c caller) list(path string, limit int, query ...string) page {
	c.Helper()
	return c.pages(limit, func(cursor string) reply {
		c.Helper()
		return c.listPage(path, limit, cursor, query...)
	})
}

func (c caller) listPage(path string, limit int, cursor string, query ...string) reply {
	c.Helper()
	values := url.Values{"limit": {fmt.Sprint(limit)}}
	for i := 0; i < len(query); i += 2 {
		values.Set(query[i], query[i+1])
	}
	if cursor != "" {
		values.Set("cursor", cursor)
	}
	return c.call("GET", path+"?"+values.Encode(), nil)
}

const bigPage = 5000

func (c caller) audit(f filter) []change {
	c.Helper()
	if f.Limit == 0 {
		f.Limit = bigPage
	}
	return c.pages(f.Limit, func(cursor string) reply {
		c.Helper()
		f.Cursor = cursor
		return c.call("POST", "/v1/audit", f)
	}).Changes
}

// history returns what the server has recorded for this test's keys.
func (c caller) history() history {
	c.Helper()
	h := history{}
	for _, change := range c.audit(filter{Prefix: c.space}) {
		h[change.Key] = append(h[change.Key], change)
	}
	return h
}

func rollbackPath(id string) string { return "/v1/rollbacks/" + url.PathEscape(id) }

func (c caller) createRollback(body object) status {
	c.Helper()
	body["reason"] = "a test"
	return decode[status](c.call("POST", "/v1/rollbacks", body).ok())
}

func (c caller) control(id, action string) reply {
	c.Helper()
	return c.call("POST", rollbackPath(id)+"/"+action, nil)
}

func (c caller) status(id string) status {
	c.Helper()
	return decode[status](c.call("GET", rollbackPath(id), nil).ok())
}

// await returns a rollback's status once it has reached a state.
func (c caller) await(id, state string) status {
	c.Helper()
	deadline := time.Now().Add(time.Minute)
	for pause := 2 * time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		s := c.status(id)
		if s.State == state {
			return s
		}
		if time.Now().After(deadline) {
			c.Fatalf("the rollback never became %s: %+v", state, s)
		}
		time.Sleep(pause)
	}
}

// undo runs a rollback to its end.
func (c caller) undo(selector filter) status {
	c.Helper()
	return c.await(c.createRollback(object{"select": selector}).ID, "complete")
}

// everythingBy selects all of an actor's changes.
func (c caller) everythingBy(short string) filter {
	return filter{Actor: []string{c.name(short)}, AllTime: true}
}
