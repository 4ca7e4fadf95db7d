package spec

import (
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

func testMarksOfPlans(c caller) {
	c.runAll(map[string]func(caller){
		"life":     testMarksOfAPlansLife,
		"cancel":   testCancelledPlanUnmarks,
		"if_clean": testIfClean,
		"scanned":  testIfCleanAfterAnEarlierScan,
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
	for began := time.Now(); !slices.Contains(c.markedBy(id), "later"); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			c.Fatal("a later write was never marked")
		}
	}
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

func testIfCleanAfterAnEarlierScan(c caller) {
	target := c.name("target")
	c.actingFor("job").set(target, 9)
	scan := func() string { return c.listPage("/v1/records", 100, "", "prefix", target).readSet() }
	save := func(set string) reply {
		return c.put(c.name("total"), object{"value": 9, "read_sets": []string{set}, "if_clean": true})
	}
	early := scan()
	id := c.markingPlan()
	save(scan()).fails("marked")
	var broken error
	if got := save(early); got.Error.Code != "marked" {
		got.ok()
		broken = errors.New("a write with if_clean was built on a marked record that it had scanned")
	}
	knownbug.Shows(c.T, "if-clean-misses-scans", broken)
	c.control(id, "cancel").ok()
}
