package spec

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
)

func testUnits(c caller) {
	c.runAll(map[string]func(caller){
		"random": testRandomUnits, "too many keys": unitsWithTooManyKeys, "too many bytes": unitsWithTooManyBytes,
		"prefixes": unitsKeepToATokensPrefixes, "brings back": aPlanWarnsOfAnAddedTarget, "review": linkedConflictsAreSettledAsReviewed,
		"preview": aPreviewCallsALinkedKeyAConflict,
	})
}

func aPreviewCallsALinkedKeyAConflict(c caller) {
	edited, linked := c.name("a"), c.name("b")
	c.actingFor("job").commit(object{"op": "put", "key": edited, "value": 1}, object{"op": "put", "key": linked, "value": 1})
	c.set(edited, 2)
	type sample struct {
		Key     string `json:"key"`
		Outcome string `json:"outcome"`
	}
	preview := decode[struct {
		Samples []sample `json:"samples"`
	}](c.call("GET", rollbackPath(c.plan(c.everythingBy("job")))+"/preview", nil).ok())
	same(c.T, "the samples", preview.Samples, []sample{{edited, "conflict"}, {linked, "conflict"}})
}

// transact makes some writes as one. Every member declares what any of them was built on.
func (w *world) transact(specs []write) {
	w.Helper()
	var wants []change
	var items []object
	var reads []ref
	var scans []scanRange
	for _, spec := range specs {
		spec.via = "app"
		want, item := w.draft(spec)
		item["op"], item["key"], item["actor"] = spec.op, want.Key, want.Actor
		wants, items, reads, scans = append(wants, want), append(items, item), append(reads, want.Reads...), append(scans, want.Scans...)
	}
	c := w.signedBy("app")
	if w.latest != "" {
		c = c.with("Recant-After", w.latest)
	}
	done := c.commit(items...)
	for i, want := range wants {
		want.Version, want.Time, want.Txn, want.Reads, want.Scans = done.Results[i].Version, done.Results[i].Time, done.Txn, reads, scans
		w.note(want)
	}
}

func (s *story) randomTransaction() {
	var specs []write
	for _, i := range s.rng.Perm(len(s.keys))[:min(len(s.keys), 2+s.rng.IntN(2))] {
		spec := randomWrite(s.rng, s.world, s.keys[i], fmt.Sprint(s.steps))
		if len(specs) > 0 && s.rng.IntN(4) > 0 {
			spec.actor, spec.run = specs[0].actor, specs[0].run
		}
		if s.scanning && s.steps > 1 && len(specs) == 1 {
			s.addScan(&spec)
		}
		specs = append(specs, spec)
	}
	s.transact(specs)
}

// requireTogether requires each of some changes to be in one transaction with exactly those that it belongs with.
func (w *world) requireTogether(changes []change, belongsWith func(key string) []string) {
	w.Helper()
	for _, c := range changes {
		with := belongsWith(c.Key)
		for _, other := range changes {
			if together := c.Key == other.Key || c.Txn != "" && c.Txn == other.Txn; together != slices.Contains(with, other.Key) {
				w.Fatalf("%s belongs with %v. It is in the transaction %q, and %s in %q", c.Key, with, c.Txn, other.Key, other.Txn)
			}
		}
	}
}

func testRandomUnits(c caller) {
	c.forSeeds(*seeds/2, func(c caller, rng *rand.Rand) {
		s := newStory(c, rng)
		if s.transacting, s.scanning, s.keys = true, rng.IntN(4) == 0, someKeys; rng.IntN(4) == 0 {
			c.call("PUT", "/v1/partitions", object{"prefix": c.space}).ok()
			s.keys = each(s.keys, func(key string) string { return key + "{p}" })
		}
		s.playAndResolve(12)
	})
}

type units struct {
	Transactions int      `json:"transactions"`
	Count        int      `json:"count"`
	Added        int      `json:"added"`
	LargeKeys    int      `json:"large_keys"`
	SharedKey    string   `json:"shared_key"`
	Reach        []string `json:"reach"`
}

// unitsOf also returns the warnings.
func (c caller) unitsOf(id string) (units, string) {
	s := decode[struct {
		Units    units    `json:"units"`
		Warnings []string `json:"warnings"`
	}](c.call("GET", rollbackPath(id), nil).ok())
	return s.Units, strings.Join(s.Warnings, " ")
}

func (c caller) putting(short string, value any) object {
	return object{"op": "put", "key": c.name(short), "value": value, "overwrite": true}
}

func (c caller) wantCounts(id string, want map[string]int) {
	c.Helper()
	got := c.status(id).Counts
	for name, n := range want {
		same(c.T, name, got[name], n)
	}
}

func unitsWithTooManyKeys(c caller) {
	const transactions, lines = 11, 100
	job := c.actingFor("job")
	var commits []string
	for i := range transactions {
		writes := []object{c.putting("total", i)}
		for line := range lines {
			writes = append(writes, c.putting(fmt.Sprint("line/", i, "/", line), 1))
		}
		commits = append(commits, change{Txn: job.commit(writes...).Txn}.commit())
	}
	job.commit(c.putting("a", 1), c.putting("b", 1))
	const large = transactions*lines + 1

	plan := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID
	found, warnings := c.unitsOf(plan)
	same(c.T, "the units", found, units{Transactions: transactions + 1, Count: 2, LargeKeys: large, SharedKey: c.name("total")})
	if !strings.Contains(warnings, "split_large_units") {
		c.Errorf("the plan warns only: %s", warnings)
	}
	c.control(plan, "start").ok()
	c.wantCounts(c.await(plan, "complete").ID, map[string]int{"reverted": 2, "conflict": large, "linked": large, "open": large})

	total := c.get(c.name("total"))
	c.call("POST", rollbackPath(plan)+"/resolve", object{"key": total.Key, "action": "restore", "if_version": total.Version}).fails("invalid")
	same(c.T, "the keys that a restore skips", c.finishJob(plan, object{"action": "restore"}).Counts["linked"], large)
	same(c.T, "those that it would settle alone", c.finishJob(plan, object{"action": "restore", "alone": true, "dry_run": true}).Counts["resolved"], large)
	same(c.T, "those that keep would settle", c.finishJob(plan, object{"action": "keep", "dry_run": true}).Counts["resolved"], large)

	split := c.await(c.createRollback(object{"select": c.everythingBy("job"), "split_large_units": true}).ID, "complete").ID
	c.wantCounts(split, map[string]int{"reverted": large, "already_undone": 2})
	c.undo(filter{Rollback: split})

	by := []string{c.name("job")}
	c.wantCounts(c.undo(filter{Actor: by, From: commits[5]}).ID, map[string]int{"reverted": 6*lines + 1, "conflict": 0})
	c.wantValue(total.Key, "4")
	c.wantCounts(c.undo(filter{Actor: by, From: commits[0], To: commits[5]}).ID, map[string]int{"reverted": 5*lines + 1, "conflict": 0})
	c.wantCounts(plan, map[string]int{"open": 0})
}

func unitsWithTooManyBytes(c caller) {
	for i := range 4 {
		short := fmt.Sprint("scan/", i)
		c.set(c.name(short), strings.Repeat("x", 900<<10))
		c.actingFor("job").commit(c.putting("total", i), c.putting(short, 0))
	}
	id := c.undo(c.everythingBy("job")).ID
	c.wantCounts(id, map[string]int{"reverted": 0, "linked": 5})
	found, _ := c.unitsOf(id)
	same(c.T, "the keys of large units", found.LargeKeys, 5)
}

func unitsKeepToATokensPrefixes(c caller) {
	limited := func(prefixes ...string) caller {
		return c.granted(object{"subject": c.name("olga"), "roles": []string{"operator", "resolver"}, "prefixes": each(prefixes, c.name)})
	}
	narrow, wide := limited("in/"), limited("in/", "out/")
	c.actingFor("job").commit(c.putting("in/1", 1), c.putting("out/1", 1))
	selector := filter{Prefix: c.name("in/"), Actor: []string{c.name("job")}, AllTime: true}

	refused := narrow.await(narrow.createRollback(object{"select": selector}).ID, "cancelled").ID
	if _, warnings := narrow.unitsOf(refused); !strings.Contains(warnings, "outside the prefixes") || strings.Contains(warnings, "out/1") {
		c.Errorf("the refusal says: %s", warnings)
	}
	same(c.T, "its reverts", c.audit(filter{Rollback: refused}), nil)

	edit := c.set(c.name("in/1"), 2)
	others := c.await(c.createRollback(object{"select": selector, "dry_run": true}).ID, "planned").ID
	narrow.control(others, "start").fails("forbidden")
	same(c.T, "the counts that it sees", narrow.status(others).Counts, nil)

	id := wide.undo(selector).ID
	narrow.call("POST", "/v1/rollbacks", object{"select": filter{Rollback: id}}).fails("forbidden")
	same(c.T, "the linked conflicts that it sees", narrow.list(rollbackPath(id)+"/conflicts/"+url.PathEscape(edit.Key), bigPage).Linked, nil)
	resolve := object{"key": edit.Key, "action": "restore", "if_version": edit.Version}
	narrow.call("POST", rollbackPath(id)+"/resolve", resolve).fails("forbidden")
	same(c.T, "what its job skips", narrow.finishJob(id, object{"action": "restore", "filter": object{"prefix": c.name("in/")}}).Counts["linked"], 1)
	wide.call("POST", rollbackPath(id)+"/resolve", resolve).ok()
	wide.wantCounts(id, map[string]int{"linked": 1, "resolved": 2})
}

func linkedConflictsAreSettledAsReviewed(c caller) {
	c.commit(c.putting("a", 0), c.putting("b", 0))
	c.actingFor("job").commit(c.putting("a", 1), c.putting("b", 1), c.putting("c", 1))
	a := c.set(c.name("a"), 2)
	id := c.undo(c.everythingBy("job")).ID
	review := func() string { return c.list(rollbackPath(id)+"/conflicts/"+url.PathEscape(a.Key), bigPage).AsOf }
	resolve := func(c caller, body object) reply {
		body["key"], body["if_version"] = a.Key, a.Version
		return c.call("POST", rollbackPath(id)+"/resolve", body)
	}
	early := review()
	c.set(c.name("b"), 3)
	same(c.T, "the key that has moved", refusedKey(resolve(c, object{"action": "restore"}).fails("version_mismatch")), any(c.name("b")))
	resolve(c, object{"action": "keep", "as_of": early}).fails("version_mismatch")
	resolve(c, object{"action": "set", "value": 7}).fails("invalid")
	resolve(c, object{"action": "keep", "others": "keep"}).fails("invalid")

	once, body := c.with("Idempotency-Key", "once"), object{"action": "set", "value": 7, "others": "restore", "as_of": review()}
	same(c.T, "a repeat", resolve(once, body).ok().Version, resolve(once, body).ok().Version)
	c.wantValue(a.Key, "7")
	c.wantValue(c.name("b"), "0")
	c.get(c.name("c")).fails("not_found")
	same(c.T, "the resolves", len(c.audit(filter{Rollback: id})), 3)

	c.actingFor("bot").commit(c.putting("a", 1), c.putting("b", 1))
	a = c.set(a.Key, 2)
	id = c.undo(c.everythingBy("bot")).ID
	resolve(c, object{"action": "restore", "alone": true}).ok()
	same(c.T, "what that leaves open", c.conflictKeys(id, bigPage, "state", "open", "kind", "linked"), []string{c.name("b")})
}

func aPlanWarnsOfAnAddedTarget(c caller) {
	c.actingFor("job").commit(c.putting("a", 1), c.putting("b", 1))
	first := c.undo(filter{Actor: []string{c.name("job")}, Keys: []string{c.name("a")}, AllTime: true}).ID
	plan := c.await(c.createRollback(object{"select": filter{Rollback: first}, "dry_run": true}).ID, "planned").ID
	back := decode[object](c.call("GET", rollbackPath(plan), nil).ok())["brings_back"]
	same(c.T, "what it brings back", back, any([]any{object{"name": first, "count": 2.0}}))
}
