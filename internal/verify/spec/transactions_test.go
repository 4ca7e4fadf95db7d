package spec

import (
	"fmt"
	"slices"
	"strings"
)

func testTransactions(c caller) {
	tests := map[string]func(caller){"any keys": partitioned(anyKeysTogether), "rollback": partitioned(rollbackOfMembers)}
	for name, test := range map[string]func(caller){
		"all or nothing": allOrNothing, "one outcome": oneOutcome, "limits": transactionLimits, "pages": pagesEndBetweenTransactions,
		"reads": ownAndSharedReadsHaveOneLimit,
	} {
		tests[name], tests[name+" across groups"] = partitioned(test), test
	}
	c.runAll(tests)
}

func partitioned(test func(caller)) func(caller) {
	return func(c caller) {
		c.call("PUT", "/v1/partitions", object{"prefix": c.name("p/")}).ok()
		test(c)
	}
}

type committed struct {
	Txn     string `json:"txn"`
	Results []struct {
		Key     string `json:"key"`
		Version string `json:"version"`
		Time    string `json:"time"`
	} `json:"results"`
}

func (c caller) member(short string) string { return c.name("p/{c1}/" + short) }

func (c caller) setting(short string, value any) object {
	return object{"op": "put", "key": c.member(short), "value": value, "overwrite": true}
}

func (c caller) transact(body object, writes ...object) reply {
	c.Helper()
	body["writes"] = writes
	return c.call("POST", "/v1/transact", body)
}

func (c caller) commit(writes ...object) committed {
	c.Helper()
	return decode[committed](c.transact(object{}, writes...).ok())
}

// txnsByPage returns the transaction of each change on each page.
func (c caller) txnsByPage(body object) (pages [][]string) {
	c.Helper()
	for more := true; more; {
		page := decode[object](c.call("POST", "/v1/audit", body).ok())
		pages = append(pages, each(page["changes"].([]any), func(row any) string { return fmt.Sprint(row.(map[string]any)["txn"]) }))
		body["cursor"], more = page["cursor"]
	}
	return pages
}

func refusedKey(r reply) any { return decode[object](r)["error"].(map[string]any)["key"] }

func allOrNothing(c caller) {
	first := c.commit(c.setting("a", 1), c.setting("b", 1))
	old := first.Results[1].Version
	c.set(c.member("b"), 2)
	for _, bad := range []struct{ write, check object }{
		{write: object{"op": "put", "key": c.member("b"), "value": 3, "if_version": old}},
		{write: object{"op": "put", "key": c.member("b"), "value": 3}},
		{write: object{"op": "delete", "key": c.member("none"), "overwrite": true}},
		{write: c.setting("c", 3), check: object{"key": c.member("b"), "version": old}},
		{write: c.setting("c", 3), check: object{"key": c.member("b")}},
	} {
		body, key := object{}, bad.write["key"]
		if bad.check != nil {
			body["checks"], key = []object{bad.check}, bad.check["key"]
		}
		same(c.T, "the key that was refused", refusedKey(c.transact(body, c.setting("a", 3), bad.write).fails("version_mismatch", "exists")), key)
	}
	c.transact(object{}, c.setting("a", 3), c.setting("a", 4)).fails("invalid")
	c.transact(object{}, c.setting("a", 3), object{"op": "patch", "key": c.member("b")}).fails("invalid")
	c.transact(object{}).fails("invalid")
	limited := c.granted(object{"subject": c.name("limited"), "roles": []string{"writer"}, "prefixes": []string{c.member("a")}})
	limited.transact(object{}, c.setting("a", 3), c.setting("b", 3)).fails("forbidden")
	limited.transact(object{"checks": []object{{"key": c.member("b")}}}, c.setting("a", 3)).fails("forbidden")
	c.call("PUT", "/v1/suspensions/"+c.name("job"), nil).ok()
	byJob := c.setting("b", 3)
	byJob["actor"] = c.name("job")
	c.transact(object{}, c.setting("a", 3), byJob).fails("actor_suspended")
	same(c.T, "history", c.txnsByPage(object{"prefix": c.name("p/")}), [][]string{{first.Txn, first.Txn, "<nil>"}})
}

func oneOutcome(c caller) {
	keyed, writes := c.with("Idempotency-Key", c.name("1")), []object{c.setting("a", 1), c.setting("b", 1)}
	first := keyed.commit(writes...)
	c.set(c.member("a"), 2)
	same(c.T, "the repeat", keyed.on(1).commit(writes...), first)
	keyed.transact(object{}, writes[0], c.setting("b", 2)).fails("invalid")
	keyed.transact(object{}, writes[1], writes[0]).fails("invalid")

	keyed, absent := c.with("Idempotency-Key", c.name("2")), object{"checks": []object{{"key": c.member("b")}}}
	keyed.transact(absent, writes[0]).fails("exists")
	c.delete(c.member("b"), object{"overwrite": true}).ok()
	keyed.transact(absent, writes[0]).fails("exists")
	c.transact(absent, writes[0]).ok()
}

func anyKeysTogether(c caller) {
	put := func(short string) object {
		return object{"op": "put", "key": c.name(short), "value": 1, "overwrite": true}
	}
	for i := range 12 { // some of these share a group
		for _, pair := range [][2]string{{"p/{c1}/a", "p/{d%d}/a"}, {"p/{c1}/a", "u/{c1}/%d"}, {"u/{c1}/a", "u/{c1}/%d"}, {"p/a", "p/%d"}} {
			made := c.commit(put(pair[0]), put(fmt.Sprintf(pair[1], i)))
			for _, result := range made.Results {
				same(c.T, "the version", decode[record](c.get(result.Key).ok()).Version, result.Version)
			}
			same(c.T, "its audit", c.txnsByPage(object{"txn": made.Txn}), [][]string{{made.Txn, made.Txn}})
		}
	}
	c.commit(put("r/alone"))
	c.delete(c.name("r/alone"), object{"overwrite": true}).ok()
	c.call("PUT", "/v1/partitions", object{"prefix": c.name("r/")}).fails("exists")
	for _, prefix := range []string{"", "_", c.name("s/{c1}/")} {
		c.call("PUT", "/v1/partitions", object{"prefix": prefix}).fails("invalid")
	}
	c.call("PUT", "/v1/partitions", object{"prefix": c.name("q/")}).ok()
	c.on(1).commit(put("p/{c1}/a"), put("q/{c1}/a"))
}

func transactionLimits(c caller) {
	var writes, checks []object
	for i := range 1001 {
		writes, checks = append(writes, c.setting(fmt.Sprint(i), 1)), append(checks, object{"key": c.member(fmt.Sprint("none", i))})
	}
	c.transact(object{}, writes[:129]...).fails("too_large")
	c.transact(object{"checks": checks}, writes[0]).fails("too_large")
	for range 2 { // the second time, each declares all the others
		largest := decode[committed](c.transact(object{"checks": checks[:1000]}, writes[:128]...).ok())
		same(c.T, "its audit", c.txnsByPage(object{"txn": largest.Txn, "limit": 1}), [][]string{slices.Repeat([]string{largest.Txn}, 128)})
		last := largest.Results[127]
		same(c.T, "the last version", decode[record](c.get(last.Key).ok()).Version, last.Version)
	}
}

func ownAndSharedReadsHaveOneLimit(c caller) {
	version := c.commit(c.setting("a", 1)).Results[0].Version
	reads := each(c.numbered("read/", 1001), func(key string) object { return object{"key": key, "version": version} })
	write := c.setting("a", 2)
	write["reads"] = reads[:600]
	c.transact(object{"reads": reads[600:]}, write).fails("too_large")
	c.transact(object{"reads": reads[600:1000], "scans": []object{{"prefix": c.name("read/"), "as_of": version}}}, write).fails("too_large")
	c.transact(object{"reads": reads[:1000]}, write).ok() // one that is in both counts once
	write["reads"] = reads[:3]
	made := c.commit(c.setting("b", 1), write)
	for _, row := range decode[object](c.call("POST", "/v1/audit", object{"txn": made.Txn}).ok())["changes"].([]any) {
		same(c.T, "reads of each member", len(row.(map[string]any)["reads"].([]any)), 3)
	}
}

func pagesEndBetweenTransactions(c caller) {
	large := func(letter string) string { return strings.Repeat(letter, 700<<10) }
	var want [][]string
	for _, letter := range []string{"x", "y", "z"} { // with the values before and the fields, one alone overfills a page
		id := c.commit(c.setting("a", large(letter)), c.setting("b", large(letter))).Txn
		want = append(want, []string{id, id})
	}
	c.transact(object{}, c.setting("a", large("w")), c.setting("b", large("w")), c.setting("c", large("w"))).fails("too_large")
	same(c.T, "pages by rows", c.txnsByPage(object{"prefix": c.name("p/"), "limit": 3}), want)
	same(c.T, "pages by bytes", c.txnsByPage(object{"prefix": c.name("p/"), "before": true, "fields": true}), want)
	body := object{"prefix": c.name("p/"), "before": true, "fields": true}
	for range want {
		page := decode[object](c.call("POST", "/v1/export", body).ok())
		same(c.T, "rows on a page of an export", strings.Count(page["lines"].(string), "\n"), 2)
		body["cursor"] = page["cursor"]
	}
	one := decode[object](c.call("POST", "/v1/export", object{"txn": want[1][0]}).ok())
	same(c.T, "rows in the export of one", strings.Count(one["lines"].(string), want[1][0]), 2)
}

func rollbackOfMembers(c caller) {
	editing := func(short, version string) object {
		return object{"op": "put", "key": c.member(short), "value": 3, "if_version": version}
	}
	good := c.commit(c.setting("a", 1), c.setting("b", 1), c.setting("c", 1))
	bad := c.actingFor("job").commit(c.setting("a", 2), c.setting("b", 2))
	c.transact(object{"checks": []object{{"key": c.member("a"), "version": bad.Results[0].Version}}}, c.setting("checker", 1)).ok()
	c.commit(editing("c", good.Results[2].Version), editing("b", bad.Results[1].Version))
	// That moment is below the bad version of b, and shows it.
	c.put(c.name("total"), object{"value": 2, "scans": []object{{"prefix": c.member("b"), "as_of": bad.Results[0].Version}}}).ok()

	path := rollbackPath(c.undo(c.everythingBy("job")).ID) + "/conflicts"
	conflicts := each(decode[object](c.call("GET", path, nil).ok())["conflicts"].([]any), func(row any) any { return row.(map[string]any)["key"] })
	same(c.T, "conflicts", conflicts, []any{c.member("a"), c.member("b"), c.member("c"), c.member("checker"), c.name("total")})
	detail := decode[object](c.call("GET", path+"/"+c.member("b"), nil).ok())
	same(c.T, "the value before", detail["before"], any(1.0))
	steps := decode[object](c.call("GET", strings.TrimSuffix(path, "conflicts")+"path/"+c.name("total"), nil).ok())["steps"].([]any)
	same(c.T, "the scan's cause", steps[len(steps)-1].(map[string]any)["version"], any(bad.Results[1].Version))

	// Late readers are found by sending their reads to the group that has the key.
	for i, key := range c.numbered("late/", 8) {
		read := bad.Results[i%2]
		c.put(key, object{"value": 1, "reads": []object{{"key": read.Key, "version": read.Version}}}).ok()
	}
	same(c.T, "conflicts with late ones", len(decode[object](c.call("GET", path, nil).ok())["conflicts"].([]any)), len(conflicts)+8)
}
