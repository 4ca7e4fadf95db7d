package spec

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	pb "github.com/harbor-mutual/recant/recantpb"
)

func testLimits(c caller) {
	c.runAll(map[string]func(caller){
		"bad writes":  testBadWrites,
		"bad queries": testBadQueries,
		"times":       testTimes,
		"at the edge": testAtTheLimits,
		"big pages":   testBigPages,
	})
}

// text returns a JSON string of n bytes.
func text(n int) string { return `"` + strings.Repeat("x", n-2) + `"` }

func nested(levels int) string { return strings.Repeat("[", levels) + strings.Repeat("]", levels) }

func testBadWrites(c caller) {
	key := c.name("k")
	seen := c.set(key, object{"a": 1})
	before := c.history()
	over := func(value string) string { return `{"overwrite":true,"value":` + value + `}` }

	for _, body := range []any{
		``, `[]`, `{"overwrite":true}`, `{"overwrite":true,"value":1`, over(`1`) + `x`,
		over(`{"a":}`), over(`NaN`), over(`01`), over("\"\xff\""), over(`{"a":1,"a":2}`), over(`1,"value":2`), over(`1,"colour":2`),
		over(`1,"patch":{}`), over(`1,"unconditional":true`), over(`1,"actor":"ann"`), over(`1,"run":7`),
		object{"value": 1, "overwrite": "yes"},
		object{"value": 1, "overwrite": true, "if_version": seen.Version},
		object{"value": 1, "if_version": "latest"},
		object{"value": 1, "if_version": ""},
		object{"value": 1, "overwrite": true, "reads": []object{{"key": key}}},
		object{"value": 1, "overwrite": true, "reads": []object{{"version": seen.Version}}},
	} {
		c.put(key, body).fails("invalid")
	}
	c.patch(key, object{"unconditional": true}).fails("invalid")
	c.patch(key, object{"patch": 1, "overwrite": true}).fails("invalid")
	c.delete(key, object{"value": 1, "overwrite": true}).fails("invalid")
	c.call("PUT", recordPath(key)+"?force=1", over(`1`)).fails("invalid")
	c.put(c.name("\xff"), over(`1`)).fails("invalid")
	c.put("", over(`1`)).fails("invalid", "not_found")
	c.put("_"+key, over(`1`)).fails("invalid", "forbidden")
	c.get("_" + key).fails("not_found")

	c.put(key, over(text(1<<20+1))).fails("too_large")
	c.put(key, over(nested(101))).fails("invalid", "too_large")
	c.put(key, over(nested(100_000))).fails("invalid", "too_large")
	c.put(key+strings.Repeat("k", 1025-len(key)), over(`1`)).fails("invalid", "too_large")
	c.put(key, object{"value": 1, "overwrite": true, "reads": c.manyReads(1001, seen.Version)}).fails("invalid", "too_large")
	// The patch is within the limit, and its result is not.
	c.patch(key, `{"unconditional":true,"patch":{"b":`+text(1<<20-len(`{"b":}`))+`}}`).fails("too_large")

	item := object{"op": "put", "key": key, "value": 1, "overwrite": true}
	c.call("POST", "/v1/write", object{"writes": slices.Repeat([]object{item}, 10_001)}).fails("invalid", "too_large")
	c.call("POST", "/v1/write", object{"writes": []object{item}, "atomic": true}).fails("invalid")
	item["value"] = raw(text(1 << 20))
	c.call("POST", "/v1/write", object{"writes": slices.Repeat([]object{item}, 33)}).fails("too_large")

	same(c.T, "the history after refusals", c.history(), before)
}

func (c caller) manyReads(n int, version string) []ref {
	return each(c.numbered("read", n), func(key string) ref { return ref{key, version} })
}

// A Unix time that is taken for a version names another moment, so a rollback would undo the wrong changes.
func testTimes(c caller) {
	key, job, now := c.name("k"), c.name("job"), time.Now()
	c.actingFor(job).set(key, 1)
	ctx, stub := c.dial(0)
	for _, unix := range []int64{now.Unix(), now.UnixMilli(), now.UnixMicro()} {
		text := strconv.FormatInt(unix, 10)
		c.call("GET", recordPath(key)+"?as_of="+text, nil).fails("invalid")
		c.call("POST", "/v1/read", object{"keys": []string{key}, "as_of": text}).fails("invalid")
		c.call("POST", "/v1/audit", object{"from": text}).fails("invalid")
		c.call("POST", "/v1/rollbacks", object{"select": object{"actor": job, "from": text}}).fails("invalid")

		_, tokenErr := stub.Get(metadata.AppendToOutgoingContext(ctx, "recant-after", asText(uint64(unix))), &pb.GetRequest{Keys: []string{key}})
		must(c.T, tokenErr) // a causal token is not a time that someone typed
		_, readErr := stub.Read(ctx, &pb.ReadRequest{Keys: []string{key}, AsOf: uint64(unix)})
		_, auditErr := stub.Audit(ctx, &pb.AuditRequest{Actors: []string{job}, To: uint64(unix)})
		_, undoErr := stub.CreateRollback(metadata.AppendToOutgoingContext(ctx, pb.AnyHeader, "keys"),
			&pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{job}, From: uint64(unix)}})
		for _, err := range []error{readErr, auditErr, undoErr} {
			if err == nil || !strings.Contains(err.Error(), "ambiguous") {
				c.Errorf("gRPC answers the time %d with %v", unix, err)
			}
		}
	}
	c.call("POST", "/v1/audit", object{"actor": job, "from": "2016-12-31T23:59:60Z", "to": "2020-01-01t00:00:00z"}).ok()
}

func testBadQueries(c caller) {
	keys := c.numbered("k", 3)
	c.setAll(keys, 1)
	future := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	scanCursor := decode[page](c.listPage("/v1/records", 1, "", "prefix", c.space).ok()).Cursor

	for _, path := range []string{
		recordPath(keys[0]) + "?asof=1", recordPath(keys[0]) + "?as_of=March", recordPath(keys[0]) + "?as_of=" + future,
		"/v1/records?colour=red", "/v1/records?limit=-1", "/v1/records?limit=many", "/v1/records?as_of=" + future,
		"/v1/records?cursor=nonsense", "/v1/records?prefix=other&cursor=" + scanCursor, "/v1/status?colour=red",
	} {
		c.call("GET", path, nil).fails("invalid")
	}
	for _, body := range []object{{"keys": keys, "as_of": future}, {"keys": []string{""}}, {"keys": keys, "colour": 1}, {"keys": "k"}} {
		c.call("POST", "/v1/read", body).fails("invalid")
	}
	for _, body := range []object{{"actors": "a"}, {"actor": 7}, {"from": "2027-03-01"}, {"limit": -1}, {"prefix": c.space, "cursor": scanCursor}} {
		c.call("POST", "/v1/audit", body).fails("invalid")
	}
	for _, path := range []string{"", "/keys", "/conflicts", "/conflicts/k"} {
		c.call("GET", "/v1/rollbacks/none"+path, nil).fails("not_found", "invalid")
	}
	c.call("GET", "/v1/nothing", nil).fails("not_found")
	for _, path := range []string{"/v1/status", "/healthz", "/readyz", "/metrics"} {
		c.call("GET", path, nil).ok()
	}
}

func testAtTheLimits(c caller) {
	key := c.name("k")
	var last reply
	for _, value := range []string{text(1 << 20), nested(100), `{"a":` + text(1<<20-len(`{"a":,"b":1}`)) + `}`} {
		last = c.set(key, raw(value))
		c.wantValue(key, value)
	}
	reads := c.manyReads(1000, last.Version)
	c.patch(key, object{"patch": object{"b": 1}, "if_version": last.Version, "reads": reads}).ok()
	newest := c.history().newest(key)
	same(c.T, "the size", len(newest.Value), 1<<20)
	same(c.T, "the reads", newest.Reads, append(reads, last.ref()))
}

// A page may end early because of its size, but the list still holds everything.
func testBigPages(c caller) {
	keys := c.numbered("k", 20)
	c.setAll(keys, raw(text(1<<20)))
	size := func(r record) int { return len(r.Value) }
	want := slices.Repeat([]int{1 << 20}, len(keys))
	same(c.T, "a scan", each(c.list("/v1/records", 100, "prefix", c.space).Records, size), want)
	same(c.T, "a snapshot", each(c.read(object{"keys": keys}).Records, size), want)
	same(c.T, "an audit", each(c.audit(filter{Keys: keys}), func(c change) int { return len(c.Value) }), want)
}
