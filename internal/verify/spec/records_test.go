package spec

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

func testRecords(c caller) {
	c.runAll(map[string]func(caller){
		"life of a record":       keyless(testLifeOfARecord),
		"conditions":             keyless(testConditions),
		"no lost update":         testNoLostUpdate,
		"values are exact":       testValuesAreExact,
		"any text is a key":      testAnyTextIsAKey,
		"batches":                keyless(testBatches),
		"causal token":           testCausalToken,
		"reads follow any write": testReadsFollowWrites,
	})
}

func (c caller) wantValue(key, value string) reply {
	c.Helper()
	r := c.get(key).ok()
	same(c.T, "the value of "+key, r.Value, raw(value))
	return r
}

func testLifeOfARecord(c caller) {
	key, ann := c.name("k"), c.as("ann", "writer")
	same(c.T, "the version of a key that never existed", c.get(key).fails("not_found").Version, "")

	made := ann.put(key, object{"value": raw(`{"a":1}`), "run": "r1", "reason": "why not"}).ok()
	at, err := time.Parse(time.RFC3339, made.Time)
	must(c.T, err)
	if made.Key != key || time.Since(at).Abs() > time.Minute {
		c.Errorf("the reply to a put is %s", made.body)
	}
	for node := range c.site.nodes {
		same(c.T, "the record", c.on(node).get(key).record, record{Key: key, Version: made.Version, Time: made.Time, Actor: c.name("ann"), Value: raw(`{"a":1}`)})
	}
	patched := ann.patch(key, object{"patch": raw(`{"b":2}`), "if_version": made.Version}).ok()
	deleted := ann.delete(key, object{"if_version": patched.Version}).ok()
	same(c.T, "the version of a deleted key", c.get(key).fails("not_found").Version, deleted.Version)
	again := ann.put(key, object{"value": nil}).ok()
	c.wantValue(key, "null")
	over := ann.put(key, object{"value": 5, "overwrite": true, "reads": []ref{made.ref()}}).ok()
	ascending(c.T, "versions", made.Version, patched.Version, deleted.Version, again.Version, over.Version)

	entry := func(r reply, op string, prev reply, value string, reads ...ref) change {
		return change{Key: key, Version: r.Version, Time: r.Time, Actor: c.name("ann"), Op: op, Prev: prev.Version, Reads: reads, Value: raw(value)}
	}
	want := []change{
		entry(made, "put", reply{}, `{"a":1}`),
		entry(patched, "patch", made, `{"a":1,"b":2}`, made.ref()),
		entry(deleted, "delete", patched, ``, patched.ref()),
		entry(again, "put", deleted, `null`, deleted.ref()),
		entry(over, "put", again, `5`, made.ref()),
	}
	want[0].Run, want[0].Reason = "r1", "why not"
	same(c.T, "the history", c.history()[key], want)
}

func testConditions(c caller) {
	key, absent, gone := c.name("k"), c.name("absent"), c.name("gone")
	old := c.set(key, 1).Version
	c.set(key, 1) // versions are compared, never values
	lastLive := c.set(gone, 1).Version
	deletion := c.delete(gone, object{"overwrite": true}).ok().Version
	before := c.history()

	c.put(key, object{"value": 2}).fails("exists")
	c.put(key, object{"value": 2, "if_version": old}).fails("version_mismatch")
	c.patch(key, object{"patch": object{}, "if_version": old}).fails("version_mismatch")
	c.delete(key, object{"if_version": old}).fails("version_mismatch")
	c.patch(key, object{"patch": object{}}).fails("invalid")
	c.delete(key, nil).fails("invalid")
	c.put(gone, object{"value": 2, "if_version": lastLive}).fails("version_mismatch")
	c.put(absent, object{"value": 2, "if_version": old}).fails("version_mismatch", "not_found")
	for _, key := range []string{absent, gone} {
		c.patch(key, object{"patch": object{"a": 1}, "unconditional": true}).fails("not_found")
		c.delete(key, object{"overwrite": true}).fails("not_found")
	}
	same(c.T, "the history after refusals", c.history(), before)

	c.put(gone, object{"value": 3, "if_version": deletion}).ok()
	c.wantValue(gone, "3")
}

func testNoLostUpdate(c caller) {
	const editors, edits = 6, 10
	key := c.name("counter")
	created := together(editors, func(int) reply { return c.put(key, object{"value": 0}) })
	if won := slices.DeleteFunc(created, func(r reply) bool { return r.Error.Code == "exists" }); len(won) != 1 {
		c.Fatalf("%d creations were not refused", len(won))
	}
	together(editors, func(int) bool {
		for done := 0; done < edits; {
			seen := c.get(key).ok()
			n, _ := strconv.Atoi(string(seen.Value))
			if r := c.put(key, object{"value": n + 1, "if_version": seen.Version}); r.Error.Code != "version_mismatch" {
				r.ok()
				done++
			}
		}
		return true
	})
	c.wantValue(key, fmt.Sprint(editors*edits))
}

// awkward changes if it is decoded and encoded again, in almost any way.
const awkward = `"z":1.10,"big":123456789012345678901234567890,"e":1E+400,"neg":-0,"\u0061":"<&>\u00e9é\/\u2028` + "\u2028" + `\ud83d\ude00 \u0000"`

func testValuesAreExact(c caller) {
	key, job := c.name("k"), c.actingFor("job")
	first := `{` + awkward + `,"in":{"y":[1.0,null,{}],"x":null,"w":1}}`
	c.put(key, "{\"value\" :\n {\t"+awkward+` , "in" : { "y" : [ 1.0 , null , { } ] , "x" : null , "w":1 } } }`).ok()
	v1 := c.wantValue(key, first)

	job.patch(key, `{"unconditional":true,"patch":{"new":{"b":2.50,"a":null},"in":{"w":null,"y":[null]},"z":1.100,"also":"\u0041"}}`).ok()
	second := `{` + strings.Replace(awkward, "1.10", "1.100", 1) + `,"in":{"y":[null],"x":null},"new":{"b":2.50},"also":"\u0041"}`
	c.wantValue(key, second)
	c.undo(c.everythingBy("job"))
	c.wantValue(key, first)

	same(c.T, "as of", c.getAsOf(key, v1.Version).Value, raw(first))
	same(c.T, "in a snapshot", c.read(object{"keys": []string{key}}).Records[0].Value, raw(first))
	same(c.T, "in a scan", c.list("/v1/records", 10, "prefix", key).Records[0].Value, raw(first))
	same(c.T, "in an audit", each(c.history()[key], func(c change) raw { return c.Value }), []raw{raw(first), raw(second), raw(first)})

	for _, value := range []string{`null`, `false`, `0.0`, `""`, `[]`, `{}`, first} {
		c.batch(object{"op": "put", "key": key, "value": raw(value), "overwrite": true})
		c.wantValue(key, value)
	}
	c.patch(key, `{"unconditional":true,"patch":[1.0]}`).ok()
	c.wantValue(key, `[1.0]`)
}

func testAnyTextIsAKey(c caller) {
	keys := each([]string{
		"a b+c", "a/b", "a//b/", "a/../b", "./.", "%2F", "%", "?x=1#y", `"\`, "é", "e\u0301", "😀", "\x00", "a\x00b", "\n", "\U0010ffff", "A", "a",
	}, c.name)
	keys = append(keys, c.name(strings.Repeat("k", 1024-len(c.space))))
	for i, key := range keys {
		same(c.T, "the key in the reply", c.put(key, object{"value": i}).ok().Key, key)
	}
	for i, key := range keys {
		c.wantValue(key, fmt.Sprint(i))
	}
	slices.Sort(keys)
	same(c.T, "the keys of a scan", each(c.list("/v1/records", 2, "prefix", c.space).Records, keyOf), keys)

	job := c.actingFor("job")
	job.setAll(keys, "bad")
	c.setAll(keys, "later")
	selector := c.everythingBy("job")
	r := c.checkInHindsight(c.history(), c.undo(selector).ID, selector)
	same(c.T, "the conflicts", len(r.conflicts), len(keys))

	for _, key := range []string{".", "..", "/", "//"} { // no space can hold these
		path := "/v1/records/" + strings.NewReplacer(".", "%2E", "/", "%2F").Replace(key)
		same(c.T, "the key in the reply", c.call("PUT", path, object{"value": 1}).ok().Key, key)
		same(c.T, "the key read", c.call("GET", path, nil).ok().Key, key)
	}
}

func keyOf(r record) string { return r.Key }

func codeOf(r record) string { return r.Error.Code }

func testBatches(c caller) {
	a, b := c.name("a"), c.name("b")
	results := c.batch(
		object{"op": "put", "key": a, "value": object{"n": 1}},
		object{"op": "put", "key": a, "value": 2},
		object{"op": "patch", "key": a, "patch": object{"m": 2}, "unconditional": true, "actor": c.name("ann")},
		object{"op": "patch", "key": b, "patch": 1, "unconditional": true},
		object{"op": "revert", "key": b, "value": 1},
		object{"op": "put", "key": b, "value": 1, "colour": "red"},
		object{"op": "put", "key": "", "value": 1},
		object{"op": "put", "key": b, "value": 3},
		object{"op": "delete", "key": b, "overwrite": true},
	)
	same(c.T, "the results", each(results, codeOf), []string{"", "exists", "", "not_found", "invalid", "invalid", "invalid", "", ""})
	got := c.wantValue(a, `{"n":1,"m":2}`)
	same(c.T, "the record", []string{got.Version, got.Time, got.Actor}, []string{results[2].Version, results[2].Time, c.name("ann")})
	same(c.T, "the history", each(c.history().all(), change.ref), []ref{results[0].ref(), results[2].ref(), results[7].ref(), results[8].ref()})

	keys := c.numbered("n", 10_000)
	slices.Reverse(keys)
	results = c.setAll(keys, 1)
	same(c.T, "the keys of a full batch", each(results, keyOf), keys)
	same(c.T, "a snapshot of them", each(c.read(object{"keys": keys}).Records, record.ref), each(results, record.ref))
}

func testCausalToken(c caller) {
	last := c.set(c.name("first"), 0).after()
	for i, key := range c.numbered("k", 40) {
		r := c.on(i).with("Recant-After", last).set(key, i)
		ascending(c.T, "a token and the next write", last, r.Version)
		for _, r := range []reply{r, c.on(i + 1).get(key)} {
			if r.after() < r.Version {
				c.Fatalf("%s: the token %q does not cover the version %s", r.request, r.after(), r.Version)
			}
		}
		last = r.after()
	}

	// A declared read orders a write just as a token does.
	read := c.set(c.name("read"), 0).ref()
	for i, key := range c.numbered("r", 40) {
		r := c.on(i).put(key, object{"value": i, "reads": []ref{read}}).ok()
		ascending(c.T, "a read and its reader", read.Version, r.Version)
		read = r.ref()
	}

	for _, r := range []reply{c.get(c.name("absent")), c.put(read.Key, object{"value": 1}), c.call("GET", "/v1/status", nil)} {
		if r.after() == "" {
			c.Errorf("%s: the reply has no token", r.request)
		}
	}

	future := c.tick(last, int(time.Hour))
	c.with("Recant-After", future).put(c.name("no"), object{"value": 1}).fails("invalid")
	c.with("Recant-After", "soon").get(read.Key).fails("invalid")
	c.put(c.name("no"), object{"value": 1, "reads": []ref{{read.Key, future}}}).fails("invalid")
	for node := range c.site.nodes {
		ascending(c.T, "time after a refused token", c.on(node).set(c.name("no"), 1).after(), future)
	}
}

// Without any token, every kind of read on every node sees a write that was acknowledged.
func testReadsFollowWrites(c caller) {
	for i, key := range c.numbered("k", 24) {
		version, other := c.on(i).set(key, i).Version, c.on(i+1)
		var seen []string
		switch i % 4 {
		case 0:
			seen = []string{other.get(key).Version}
		case 1:
			seen = each(other.read(object{"keys": []string{key}}).Records, versionOf)
		case 2:
			seen = each(other.list("/v1/records", 10, "prefix", key).Records, versionOf)
		case 3:
			seen = each(other.audit(filter{Prefix: key}), func(c change) string { return c.Version })
		}
		same(c.T, "what is seen of "+key, seen, []string{version})
	}
}

func versionOf(r record) string { return r.Version }
