package spec

import (
	"slices"
	"time"
)

func testMarksOfPlans(c caller) {
	c.runAll(map[string]func(caller){
		"life":        testMarksOfAPlansLife,
		"cancel":      testCancelledPlanUnmarks,
		"if_clean":    testIfClean,
		"scanned":     testIfCleanAfterAnEarlierScan,
		"lookup":      testIfCleanAfterALookup,
		"past values": testIfCleanTellsNoPastValue,
		"hidden":      testIfCleanAfterTheRevertOfWhatWasHidden,
	})
}

func (c caller) markingPlan() string {
	c.Helper()
	return c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true, "mark": true}).ID, "planned").ID
}

// markedBy returns the short names of the test's records that have a rollback's mark.
func (c caller) markedBy(id string) []string {
	c.Helper()
	keys, _ := markedIn(c.listPage("/v1/records", 1000, "", "prefix", c.space), id)
	return each(keys, func(key string) string { return key[len(c.space):] })
}

func (c caller) buildOn(short string, read ref) reply {
	c.Helper()
	return c.put(c.name(short), object{"value": 1, "reads": []ref{read}})
}

func testMarksOfAPlansLife(c caller) {
	c.set(c.name("clean"), 1)
	c.spoilPremium(c.name("edited"), "ann", `{"tax":1}`)
	c.setAll([]string{c.name("target"), c.name("unit1"), c.name("unit2")}, premium("1"))
	bad := c.actingFor("job").set(c.name("target"), 9).ref()
	c.actingFor("job").commit(raising(c.name("unit1"), "9"), raising(c.name("unit2"), "9"))
	derived := c.buildOn("derived", bad).ok().ref()

	silent := c.await(c.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned").ID
	same(c.T, "the marks of a plain plan", c.markedBy(silent), nil)
	id := c.markingPlan()
	same(c.T, "the marks of the plan", c.markedBy(id), []string{"derived", "edited", "target", "unit1", "unit2"})

	c.buildOn("later", derived).ok()
	c.awaitMark(id, "later")
	c.control(id, "start").ok()
	c.await(id, "complete")
	same(c.T, "the marks at the end", c.markedBy(id), []string{"derived", "edited", "later"})
	c.call("POST", rollbackPath(id)+"/resolve", object{"key": derived.Key, "action": "keep", "if_version": derived.Version}).ok()
	same(c.T, "the marks after a resolve", c.markedBy(id), []string{"edited", "later"})

	c.call("POST", "/v1/rollbacks", object{"select": c.everythingBy("job"), "mark": true}).fails("invalid")
}

func testCancelledPlanUnmarks(c caller) {
	c.buildOn("derived", c.actingFor("job").set(c.name("target"), 9).ref()).ok()
	first, second := c.markingPlan(), c.markingPlan()
	c.control(first, "cancel").ok()
	same(c.T, "the cancelled plan's marks", c.markedBy(first), nil)
	same(c.T, "the other's", c.markedBy(second), []string{"derived", "target"})
	c.control(second, "cancel").ok()
}

func testIfClean(c caller) {
	target, clean := c.name("target"), c.set(c.name("clean"), 1).ref()
	c.set(target, 1)
	bad := c.actingFor("job").set(target, 9).ref()
	landed := c.with("Idempotency-Key", c.name("landed"))
	early := object{"value": 1, "reads": []ref{bad}, "if_clean": true}
	first := landed.put(c.name("early"), early).ok()
	unmarkedRead := c.get(target).readSet()
	id := c.markingPlan()
	same(c.T, "a repeat of a write from before the mark", landed.put(c.name("early"), early).ok().Version, first.Version)

	save := func(key string, more object) reply {
		more["value"], more["overwrite"], more["if_clean"] = 2, true, true
		return c.put(key, more)
	}
	write := func(short string) object {
		return object{"op": "put", "key": c.name(short), "value": 2, "overwrite": true}
	}
	save(target, object{}).fails("marked")
	save(c.name("a"), object{"reads": []ref{bad}}).fails("marked")
	save(c.name("a"), object{"read_sets": []string{unmarkedRead}}).fails("marked")
	save(c.name("a"), object{"reads": []ref{clean}}).ok()
	same(c.T, "the key", refusedKey(c.transact(object{"if_clean": true}, write("b"), write("c"), write("target")).fails("marked")), any(target))
	c.transact(object{"if_clean": true, "checks": []ref{bad}}, write("b"), write("c")).fails("marked")
	c.transact(object{"if_clean": true, "reads": []ref{bad}}, write("b")).fails("marked")
	c.get(c.name("b")).fails("not_found")
	c.transact(object{"if_clean": true, "checks": []ref{clean}}, write("b"), write("c")).ok()
	c.put(target, object{"value": 2, "if_version": bad.Version, "if_clean": true, "resolves": id}).fails("invalid")
	refused := c.with("Idempotency-Key", c.name("refused"))
	refused.put(target, object{"value": 2, "overwrite": true, "if_clean": true}).fails("marked")

	// What was read with a mark stays suspect once the mark has gone.
	sets := []string{c.get(target).readSet(), c.listPage("/v1/records", 100, "", "prefix", target).readSet(), c.call("POST", "/v1/read", object{"keys": []string{clean.Key, target}}).readSet()}
	c.control(id, "start").ok()
	c.await(id, "complete")
	for _, set := range sets {
		save(c.name("d"), object{"read_sets": []string{set}}).fails("marked")
		c.transact(object{"if_clean": true, "read_sets": []string{set}}, write("d")).fails("marked")
	}
	refused.put(target, object{"value": 2, "overwrite": true, "if_clean": true}).fails("marked")
	save(c.name("d"), object{"read_sets": []string{c.get(target).readSet()}}).ok()
	save(target, object{}).ok()

	// Without if_clean, such a set declares what it always did.
	c.put(c.name("e"), object{"value": 1, "read_sets": sets[2:]}).ok()
	same(c.T, "the reads", c.history().newest(c.name("e")).Reads, []ref{clean, bad})
}

// saveClean saves a total with if_clean, as a write and as a transaction, and returns the short name of the record for which both were refused.
func (c caller) saveClean(sets ...string) string {
	c.Helper()
	write := c.put(c.name("total"), object{"value": 9, "overwrite": true, "read_sets": sets, "if_clean": true})
	transaction := c.transact(object{"read_sets": sets, "if_clean": true}, object{"op": "put", "key": c.name("total"), "value": 9, "overwrite": true})
	if write.Error.Code == "" {
		transaction.ok()
		return ""
	}
	same(c.T, "the transaction's key", refusedKey(transaction.fails("marked")), refusedKey(write.fails("marked")))
	return refusedKey(write).(string)[len(c.space):]
}

func (c caller) awaitMark(id, short string) {
	c.Helper()
	for began := time.Now(); !slices.Contains(c.markedBy(id), short); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			c.Fatal("a later write was never marked")
		}
	}
}

func testIfCleanAfterAnEarlierScan(c caller) {
	c.setAll([]string{c.name("deleted"), c.name("r/a"), c.name("r/c")}, 1)
	c.actingFor("job").set(c.name("r/b"), 9)
	c.actingFor("job").delete(c.name("deleted"), object{"overwrite": true}).ok()
	scan := func(prefix string, bounds ...string) string {
		return c.listPage("/v1/records", 100, "", append(bounds, "prefix", c.name(prefix))...).readSet()
	}
	early, below, above := scan("r/"), scan("r/", "through", c.name("r/a")), scan("r/", "after", c.name("r/b"))
	id := c.markingPlan()
	same(c.T, "the refusal of a scan from before the mark", c.saveClean(early), "r/b")
	same(c.T, "that of a range that ends at it", c.saveClean(scan("r/", "after", c.name("r/a"), "through", c.name("r/b"))), "r/b")
	same(c.T, "that of the ranges beside it", c.saveClean(below, above), "")
	same(c.T, "that of a deleted record", c.saveClean(scan("del")), "deleted")
	c.control(id, "start").ok()
	c.await(id, "complete")
	same(c.T, "the refusal once all is undone", c.saveClean(scan("r/"), scan("del")), "")
}

func testIfCleanAfterALookup(c caller) {
	c.index("n")
	job := c.actingFor("job")
	for short, n := range map[string]int{"moved": 1, "deleted": 3, "clean": 4} {
		c.set(c.name("r/"+short), object{"n": n})
	}
	lookUp := func(n int) string { return c.query(object{"equals": n}).ok().readSet() }
	beforeTheJob := lookUp(1)
	bad := job.set(c.name("r/moved"), object{"n": 2}).ref()
	job.delete(c.name("r/deleted"), object{"overwrite": true}).ok()
	early := lookUp(2)
	id := c.markingPlan()
	same(c.T, "the refusal of a lookup from before the mark", c.saveClean(early), "r/moved")
	same(c.T, "that of the value which it had", c.saveClean(lookUp(1)), "r/moved")
	same(c.T, "that of a deleted record", c.saveClean(lookUp(3)), "r/deleted")
	same(c.T, "that of other values, and of a lookup from before the job", c.saveClean(lookUp(4), lookUp(5), beforeTheJob), "")

	// The leaders have the places by now, and must follow both a marked record and a new one.
	for _, n := range []int{5, 6} {
		bad = c.put(bad.Key, object{"value": object{"n": n}, "if_version": bad.Version}).ok().ref()
	}
	same(c.T, "that of a value which it had since", c.saveClean(lookUp(5)), "r/moved")
	c.put(c.name("r/clean"), object{"value": object{"n": 7}, "overwrite": true, "reads": []ref{bad}}).ok()
	c.awaitMark(id, "r/clean")
	same(c.T, "that of a record that was damaged since", c.saveClean(lookUp(4)), "r/clean")

	c.control(id, "start").ok()
	c.await(id, "complete")
	same(c.T, "that of an open conflict", c.saveClean(lookUp(1)), "r/moved")
	c.call("POST", rollbackPath(id)+"/resolve", object{"key": bad.Key, "action": "keep", "if_version": bad.Version}).ok()
	same(c.T, "that of a resolved and a reverted record", c.saveClean(lookUp(1), lookUp(3), lookUp(6)), "")
}

// A writer may not read the past, and may declare any lookup.
func testIfCleanTellsNoPastValue(c caller) {
	c.index("n")
	job, clerk := c.actingFor("job"), c.as("clerk", "writer")
	c.set(c.name("r/same"), object{"n": 1, "m": 1})
	job.set(c.name("r/same"), object{"n": 1})
	c.markingPlan()
	refusals := func(field string) (codes []string) {
		now := c.set(c.name("now"), 1).Version
		for n := range 4 {
			lookup := object{"prefix": c.name("r/"), "field": field, "equals": n, "as_of": now}
			write := object{"op": "put", "key": c.name("note"), "value": 1, "overwrite": true, "if_clean": true, "scans": []object{lookup}}
			codes = append(codes, clerk.batch(write)[0].Error.Code)
		}
		return codes
	}
	always := slices.Repeat([]string{"marked"}, 4)
	same(c.T, "lookups by a field that the damage left alone", refusals("n"), []string{"", "marked", "", ""})
	same(c.T, "those by a field with no index", refusals("m"), always)
	c.set(c.name("r/moved"), object{"n": 2})
	job.set(c.name("r/moved"), object{"n": 9})
	c.markingPlan()
	same(c.T, "those by a field that it changed", refusals("n"), always)
}

func testIfCleanAfterTheRevertOfWhatWasHidden(c caller) {
	c.index("n")
	job := c.actingFor("job")
	c.set(c.name("deleted"), 1)
	c.set(c.name("r/moved"), object{"n": 1})
	scan := func() string { return c.listPage("/v1/records", 100, "", "prefix", c.name("del")).readSet() }
	lookUp := func(n int) string { return c.query(object{"equals": n}).ok().readSet() }
	sound := []string{scan(), lookUp(1)}
	job.delete(c.name("deleted"), object{"overwrite": true}).ok()
	bad := job.set(c.name("r/moved"), object{"n": 2})
	edited := c.patch(bad.Key, object{"patch": object{"m": 1}, "if_version": bad.Version}).ok()
	id := c.markingPlan()
	scanned, looked, elsewhere := scan(), lookUp(1), lookUp(3)
	c.control(id, "start").ok()
	c.await(id, "complete")
	c.call("POST", rollbackPath(id)+"/resolve", object{"key": bad.Key, "action": "restore", "if_version": edited.Version}).ok()
	same(c.T, "the refusal of a scan that missed a record", c.saveClean(scanned), "deleted")
	same(c.T, "that of such a lookup", c.saveClean(looked), "r/moved")
	same(c.T, "that of the others", c.saveClean(append(sound, elsewhere, scan(), lookUp(1))...), "")
}
