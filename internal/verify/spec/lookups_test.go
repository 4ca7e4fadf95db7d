package spec

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
)

func testLookups(c caller) {
	c.runAll(map[string]func(caller){
		"values":   testTheOrderOfValues,
		"refusals": testLookupsThatAreRefused,
		"prefixes": testIndexesKeepToPrefixes,
		"an undo":  testATotalThatMissedARecord,
		"left out": testAnIndexSaysWhatItLeavesOut,
	})
}

func testAnIndexSaysWhatItLeavesOut(c caller) {
	for i, value := range []any{object{"a": object{"b": 1}}, object{"a": object{"b": nil}}, object{"a": object{"b": []int{1}}},
		object{"a": object{"b": []int{}}}, object{"a": object{"b": object{}}}, object{"a": []any{object{"b": 1}}}, object{"c": 1}, 5} {
		c.call("PUT", "/v1/records/"+c.name(fmt.Sprint("r/", i)), object{"value": value}).ok()
	}
	c.index("a.b")
	got := fmt.Sprint(decode[object](c.call("GET", c.indexPath(), nil).ok())["left_out"])
	if want := "map[arrays:2 examined:8 missing:3 more:false objects:1]"; got != want {
		c.Errorf("the index leaves out %s, want %s", got, want)
	}
}

func (c caller) indexName() string { return fmt.Sprintf("%x", c.space) }

func (c caller) indexPath() string { return "/v1/indexes/" + c.indexName() }

// index indexes a field under "r/", and waits for that.
func (c caller) index(field string) {
	c.Helper()
	for decode[object](c.call("PUT", c.indexPath(), object{"prefix": c.name("r/"), "field": field}).ok())["state"] != "ready" {
		c.Log("the index is being built")
	}
}

func (c caller) query(body object) reply {
	c.Helper()
	body = maps.Clone(body)
	body["index"] = c.indexName()
	return c.call("POST", "/v1/query", body)
}

// found returns the ends of the keys that a query finds, a page at a time, and the pages' read sets.
func (c caller) found(body object) (keys string, readSets []string) {
	c.Helper()
	for body["limit"] = 1; body["cursor"] != ""; {
		r := c.query(body).ok()
		for _, found := range decode[page](r).Records {
			keys += strings.TrimPrefix(found.Key, c.name("r/"))
		}
		readSets, body["cursor"] = append(readSets, r.readSet()), decode[page](r).Cursor
	}
	return keys, readSets
}

func (c caller) requireFound(body object, want string) (readSets []string) {
	c.Helper()
	what := fmt.Sprintf("the records of %.80s", body)
	keys, readSets := c.found(body)
	same(c.T, what, keys, want)
	return readSets
}

func testTheOrderOfValues(c caller) {
	type raw = json.RawMessage
	long := strings.Repeat("z", 256)
	for i, value := range []any{2, raw("1.0"), 1, -1, raw("9007199254740993"), "1", long + "zb", long + "za", long, nil, false, true, []int{1}, object{}} {
		if c.set(c.name("r/"+string(rune('a'+i))), object{"n": value, "other": 0}); i == 5 {
			c.index("n")
		}
	}
	c.set(c.name("r/x"), object{})
	c.set(c.name("r/y"), 1)
	c.set(c.name("s/z"), object{"n": 1})
	for want, body := range map[string]object{
		"bc": {"equals": raw("10e-1")}, "f": {"equals": "1"}, "j": {"equals": nil}, "": {"equals": raw("9007199254740992")}, "i": {"equals": long},
		"dbc": {"to": 2, "from": nil}, "bcae": {"from": 1}, "bca": {"from": 0, "to": 2.5}, "figh": {"from": ""}, "kl": {"from": false},
	} {
		c.requireFound(body, want)
	}
	if r := c.query(object{"equals": 2, "fields": []string{"other"}}).ok(); !strings.Contains(string(r.body), `"value":{"other":0}`) {
		c.Errorf("a query of one field gave %s", r.body)
	}

	total := c.saveWith("total", c.requireFound(object{"from": raw(`"\u0030"`)}, "figh")...).ok()
	declared := c.call("POST", "/v1/audit", object{"keys": []string{total.Key}}).ok()
	if want := fmt.Sprintf(`"scans":[{"prefix":%q,"field":"n","from":"0","as_of"`, c.name("r/")); !strings.Contains(string(declared.body), want) {
		c.Errorf("the pages were not joined: %s", declared.body)
	}
}

func testLookupsThatAreRefused(c caller) {
	early := c.set(c.name("r/a"), object{"n": 1})
	c.set(c.name("r/a"), object{"n": 2})
	c.set(c.name("r/b"), object{"n": 2})
	c.query(object{"equals": 1}).fails("not_found")
	for _, body := range []object{{"prefix": "_", "field": "n"}, {"field": "n"}, {"prefix": c.name("r/")}, {"prefix": c.name("r/"), "field": "a..b"}} {
		c.call("PUT", c.indexPath(), body).fails("invalid")
	}
	c.call("PUT", "/v1/indexes/a%20b", object{"prefix": c.name("r/"), "field": "n"}).fails("invalid")
	c.index("n")
	c.call("PUT", c.indexPath(), object{"prefix": c.name("r/"), "field": "m"}).fails("exists")
	cursor := decode[page](c.query(object{"equals": 2, "limit": 1}).ok()).Cursor
	for _, body := range []object{
		{}, {"equals": 1, "from": 1}, {"from": 2, "to": 1}, {"from": 1, "to": "2"}, {"equals": []int{1}}, {"equals": 1, "cursor": cursor}, {"equals": 1, "as_of": early.Version},
	} {
		c.query(body).fails("invalid")
	}
	c.query(object{"equals": strings.Repeat("z", 257)}).fails("too_large")
	for _, scan := range []object{{"field": "n"}, {"equals": 1}, {"field": "n", "to": 1, "after": c.name("r/a")}} {
		scan["as_of"] = early.Version
		c.put(c.name("total"), object{"value": 1, "scans": []object{scan}}).fails("invalid")
	}

	c.call("DELETE", c.indexPath(), nil).ok()
	c.on(1).query(object{"equals": 1}).fails("not_found")
	c.call("PUT", c.indexPath(), object{"prefix": c.name("r/"), "field": "n", "since": early.Version}).ok()
	c.index("n")
	c.requireFound(object{"equals": 1, "as_of": early.Version}, "a")
	c.requireFound(object{"equals": 2, "as_of": early.Version}, "")
}

func testIndexesKeepToPrefixes(c caller) {
	c.index("n")
	roles := []string{"writer", "operator"}
	c.granted(object{"subject": c.name("all"), "roles": roles, "prefixes": []string{c.name("r")}}).query(object{"equals": 1}).ok()
	part := c.granted(object{"subject": c.name("part"), "roles": roles, "prefixes": []string{c.name("r/a")}})
	part.query(object{"equals": 1}).fails("forbidden")
	part.call("DELETE", c.indexPath(), nil).fails("forbidden")
	part.saveWith("r/a", c.query(object{"equals": 1}).ok().readSet()).fails("forbidden")
}

func testATotalThatMissedARecord(c caller) {
	c.index("month")
	for key, month := range map[string]int{"a": 3, "b": 3, "c": 3, "d": 5} {
		c.set(c.name("r/"+key), object{"month": month})
	}
	march := func() object { return object{"from": 3, "to": 4} }
	c.saveWith("early", c.requireFound(march(), "abc")...).ok()
	bad := c.actingFor("job").set(c.name("r/c"), object{"month": 9}).ref()
	edited := c.actingFor("job").set(c.name("r/d"), object{"month": 6})
	edited = c.patch(edited.Key, object{"patch": object{"month": 7}, "if_version": edited.Version}).ok()
	pages := c.requireFound(march(), "ab")
	c.saveWith("total", pages...).ok()
	c.saveWith("first page", pages[0]).ok()
	c.saveWith("april", c.requireFound(object{"equals": 4}, "")...).ok()
	id := c.undo(c.everythingBy("job")).ID

	c.saveWith("late", pages...).ok()
	c.saveWith("again", c.requireFound(march(), "abc")...).ok()
	c.saveWith("may", c.requireFound(object{"equals": 5}, "")...).ok()
	c.call("POST", rollbackPath(id)+"/resolve", object{"key": edited.Key, "action": "restore", "if_version": edited.Version}).ok()
	c.saveWith("may again", c.requireFound(object{"equals": 5}, "d")...).ok()
	c.requireFound(object{"equals": 9, "as_of": bad.Version}, "c")
	derived := map[string]ref{}
	for _, entry := range c.report(id, bigPage).conflicts {
		if entry.Kind == "derived" {
			derived[entry.Key] = entry.Because
		}
	}
	same(c.T, "the conflicts", derived, map[string]ref{c.name("total"): bad, c.name("late"): bad, c.name("may"): edited.ref()})
}
