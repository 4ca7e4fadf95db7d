package spec

import (
	"fmt"
	"net/url"
	"slices"
	"time"
)

func testRollbacks(c caller) {
	c.runAll(map[string]func(caller){
		"bad selectors":        testBadSelectors,
		"status and states":    testStates,
		"pause and resume":     testPauseAndResume,
		"cancel and undo":      testCancelAndUndo,
		"two at once":          testTwoAtOnce,
		"edits racing reverts": testEditsRacingReverts,
		"suspension":           testSuspension,
		"lists":                testRollbackLists,
		"long chain":           testLongChain,
		"hot key":              testHotKey,
	})
}

func testBadSelectors(c caller) {
	bad := c.actingFor("job").set(c.name("k"), 1)
	job := []string{c.name("job")}
	for _, selector := range []any{
		nil, object{}, object{"all_time": true}, object{"changes": []ref{}}, object{"actor": job, "all_time": true, "colour": 1},
		filter{Actor: job}, filter{Prefix: c.space}, filter{Actor: job, Prefix: c.space}, filter{Actor: job, To: bad.after()},
		filter{Actor: []string{""}, AllTime: true}, filter{Actor: job, From: "March"},
		filter{Changes: []ref{bad.ref()}, Actor: job, AllTime: true}, filter{Changes: []ref{{Key: bad.Key}}},
	} {
		c.call("POST", "/v1/rollbacks", object{"select": selector, "reason": "a test"}).fails("invalid")
	}
	c.call("POST", "/v1/rollbacks", object{"select": filter{Rollback: "none"}, "reason": "a test"}).fails("invalid", "not_found")
	c.call("POST", "/v1/rollbacks", object{"select": filter{Actor: job}, "reason": "a test", "suspend_actor": true}).fails("invalid")
	c.call("POST", "/v1/rollbacks", object{"select": filter{Prefix: c.space, AllTime: true}, "reason": "a test", "suspend_actor": true}).fails("invalid")
	c.actingFor("job").put(bad.Key, object{"value": 2, "if_version": bad.Version}).ok()
}

// wantStays requires that an action which makes no sense now is refused or does nothing.
func (c caller) wantStays(id, state string, actions ...string) {
	c.Helper()
	for _, action := range actions {
		if r := c.control(id, action); r.Error.Code != "" {
			r.fails("invalid", "version_mismatch")
		}
		same(c.T, "the state after "+action, c.status(id).State, state)
	}
}

func testStates(c caller) {
	bad, operator := c.actingFor("job").set(c.name("k"), 1), c.as("operator", "operator")
	plan := func() status {
		return c.await(operator.createRollback(object{"select": c.everythingBy("job"), "dry_run": true}).ID, "planned")
	}
	dropped := plan()
	same(c.T, "the selector and the starter", []any{dropped.Select["all_time"], dropped.StartedBy}, []any{true, c.name("operator")})
	c.wantStays(dropped.ID, "planned", "resume")
	same(c.T, "the reply to cancel", decode[status](c.control(dropped.ID, "cancel").ok()).State, "cancelled")
	c.wantStays(dropped.ID, "cancelled", "start", "resume", "pause", "cancel")
	same(c.T, "the record", c.get(bad.Key).Version, bad.Version)

	// The reverts are the work of whoever started the plan, not of whoever made it.
	run := plan()
	c.as("starter", "operator").control(run.ID, "start").ok()
	same(c.T, "the starter", c.await(run.ID, "complete").StartedBy, c.name("starter"))
	c.wantStays(run.ID, "complete", "start", "resume", "pause", "cancel")
	same(c.T, "the actors", each(c.history()[bad.Key], func(c change) string { return c.Actor }), []string{c.name("job"), c.name("starter")})

	listed := each(c.list("/v1/rollbacks", 50).Rollbacks, func(s status) string { return s.ID })
	if !slices.Contains(listed, run.ID) || !slices.Contains(listed, dropped.ID) {
		c.Errorf("the list of rollbacks lacks %s or %s", run.ID, dropped.ID)
	}
}

// damage gives n keys a good version and then a bad one, and returns the selector of the bad ones.
func (c caller) damage(n int) ([]record, filter) {
	c.Helper()
	keys := c.numbered("k", n)
	c.setAll(keys, "good")
	return c.actingFor("job").setAll(keys, "bad"), c.everythingBy("job")
}

const interruptedKeys = 4000

// interrupt starts a rollback, stops it with an action, and hands it to check. A client cannot hold
// the server back, so this searches for a delay that leaves some reverts made and some not.
func (c caller) interrupt(action, state string, check func(c caller, id string, selector filter, reverts int)) {
	delay, space := time.Millisecond, c.space
	for attempt := range 10 {
		c.space = fmt.Sprint(space, attempt, "/")
		_, selector := c.damage(interruptedKeys)
		id := c.createRollback(object{"select": selector}).ID
		time.Sleep(delay)
		if r := c.control(id, action); r.Error.Code != "" || decode[status](r).State != state {
			same(c.T, "the state that made "+action+" fail", c.status(id).State, "complete")
			delay /= 3
			continue
		}
		reverts := len(c.audit(filter{Rollback: id}))
		c.Logf("%s after %v and %d reverts", state, delay, reverts)
		time.Sleep(300 * time.Millisecond)
		s := c.status(id)
		same(c.T, "the state, the count and the reverts a while later",
			[]any{s.State, s.Counts["reverted"], len(c.audit(filter{Rollback: id}))}, []any{state, reverts, reverts})
		check(c, id, selector, reverts)
		switch reverts {
		case 0:
			delay = 2*delay + time.Millisecond
		case interruptedKeys:
			delay /= 3
		default:
			return
		}
	}
	c.Skipf("no %s landed between the first revert and the last", action)
}

func testPauseAndResume(c caller) {
	c.interrupt("pause", "paused", func(c caller, id string, selector filter, _ int) {
		c.setAll(c.numbered("k", interruptedKeys)[interruptedKeys-200:], "edited during the pause")
		// A key that has yet to be decided is listed without its target, so nothing may be resolved.
		edited := c.get(c.numbered("k", interruptedKeys)[interruptedKeys-1])
		c.call("POST", rollbackPath(id)+"/resolve", object{"key": edited.Key, "action": "keep", "if_version": edited.Version}).fails("invalid")
		c.call("POST", rollbackPath(id)+"/resolutions", object{"action": "keep"}).fails("invalid")
		c.control(id, "resume").ok()
		c.await(id, "complete")
		c.checkInHindsight(c.history(), id, selector)
	})
}

func testCancelAndUndo(c caller) {
	c.interrupt("cancel", "cancelled", func(c caller, id string, _ filter, reverts int) {
		c.wantStays(id, "cancelled", "resume", "start")
		undo := c.undo(filter{Rollback: id})
		same(c.T, "the reverts undone", undo.Counts["reverted"], reverts)
		c.checkInHindsight(c.history(), undo.ID, filter{Rollback: id})
		values := each(c.list("/v1/records", bigPage, "prefix", c.space).Records, func(r record) string { return string(r.Value) })
		same(c.T, "the values", values, slices.Repeat([]string{`"bad"`}, interruptedKeys))
	})
}

func testTwoAtOnce(c caller) {
	bad, selector := c.damage(1500)
	done := together(3, func(i int) status { return c.on(i).undo(selector) })
	h, reverted := c.history(), 0
	for _, s := range done {
		reverted += c.checkInHindsight(h, s.ID, selector).status.Counts["reverted"]
	}
	same(c.T, "the reverts of all three", reverted, len(bad))
}

// An edit of the bad version either wins and makes a conflict, or loses and is refused.
func testEditsRacingReverts(c caller) {
	bad, selector := c.damage(2000)
	id := c.await(c.createRollback(object{"select": selector, "dry_run": true}).ID, "planned").ID
	const editors = 20
	results := together(editors+1, func(i int) []record {
		if i == editors {
			c.control(id, "start").ok()
			return nil
		}
		time.Sleep(time.Duration(i) * 2 * time.Millisecond)
		return c.batch(each(bad[i*100:][:100], func(r record) object {
			return object{"op": "put", "key": r.Key, "value": "edited", "if_version": r.Version}
		})...)
	})
	c.await(id, "complete")
	r := c.checkInHindsight(c.history(), id, selector)
	for _, edit := range slices.Concat(results...) {
		same(c.T, "the outcome of "+edit.Key, r.outcomes[edit.Key], map[string]string{"": "conflict", "version_mismatch": "reverted"}[edit.Error.Code])
	}
}

func (c caller) lift(short string) {
	c.Helper()
	c.call("DELETE", "/v1/suspensions/"+url.PathEscape(c.name(short)), object{"reason": "a test"}).ok()
}

func testSuspension(c caller) {
	job, keys := c.as("job", "writer", "delegate"), c.numbered("k", 100)
	writes := each(keys, func(key string) object { return object{"op": "put", "key": key, "value": "bad", "overwrite": true} })
	allRefused := slices.Repeat([]string{"actor_suspended"}, len(keys))
	job.batch(writes...)

	// The job writes until it is stopped, so nothing of its work may fall after the cut.
	var id string
	together(2, func(i int) bool {
		if i == 0 {
			id = c.createRollback(object{"select": c.everythingBy("job"), "suspend_actor": true}).ID
		}
		for n := 0; n < 500 && !slices.Equal(each(job.batch(writes...), codeOf), allRefused); n++ {
			if i == 0 {
				c.Fatal("a write was accepted after the reply to suspend_actor")
			}
		}
		return true
	})
	c.await(id, "complete")
	counts := c.checkInHindsight(c.history(), id, c.everythingBy("job")).status.Counts
	same(c.T, "reverted and after_cut", []int{counts["reverted"], counts["after_cut"]}, []int{len(keys), 0})

	same(c.T, "writes through a delegate", each(c.actingFor("job").batch(writes...), codeOf), allRefused)
	same(c.T, "writes as a delegate", each(job.actingFor("ann").batch(writes...), codeOf), allRefused)
	job.put(keys[0], object{"value": 1}).fails("actor_suspended")
	job.get(keys[0]).fails("not_found")
	c.actingFor("job2").setAll(keys, 1)
	same(c.T, "listed while suspended", c.listedAsSuspended("job"), true)
	c.lift("job")
	same(c.T, "listed once lifted", c.listedAsSuspended("job"), false)
	job.setAll(keys, 1)
}

func (c caller) listedAsSuspended(short string) bool {
	list := decode[struct {
		Suspensions []record `json:"suspensions"`
	}](c.call("GET", "/v1/suspensions", nil).ok())
	return slices.ContainsFunc(list.Suspensions, func(r record) bool { return r.Actor == c.name(short) })
}

func testRollbackLists(c caller) {
	bad, selector := c.damage(90)
	keys := each(bad, keyOf)
	c.setAll(keys[:30], "edited")
	c.undo(filter{Changes: each(bad[30:50], record.ref)})
	reader := func(short string, n int) []object {
		return each(c.numbered(short, n), func(key string) object {
			return object{"op": "put", "key": key, "value": 1, "reads": []ref{bad[0].ref()}}
		})
	}
	c.batch(reader("r", 25)...)
	id := c.undo(selector).ID
	whole := c.checkInHindsight(c.history(), id, selector)

	path := rollbackPath(id)
	for outcome, want := range map[string][]string{"conflict": keys[:30], "already_undone": keys[30:50], "reverted": keys[50:]} {
		got := each(c.list(path+"/keys", 7, "outcome", outcome).Keys, func(k keyOutcome) string { return k.Key })
		same(c.T, "the keys that are "+outcome, slices.Sorted(slices.Values(got)), want)
	}
	same(c.T, "by kind", c.list(path+"/conflicts", 7, "kind", "derived").Conflicts, whole.conflicts[30:])
	same(c.T, "by prefix", c.list(path+"/conflicts", 7, "prefix", c.name("k"), "state", "open").Conflicts, whole.conflicts[:30])
	same(c.T, "by state", c.list(path+"/conflicts", 7, "state", "resolved").Conflicts, nil)
	c.listPage(path+"/keys", 7, "", "outcome", "lost").fails("invalid")
	c.call("GET", path+"/conflicts/"+url.PathEscape(keys[89]), nil).fails("not_found")

	turn := 0
	paged := c.pages(10, func(cursor string) reply {
		r := c.listPage(path+"/conflicts", 10, cursor)
		turn++
		c.batch(reader(fmt.Sprint("s", turn), 2)...)
		c.list(path+"/conflicts", bigPage)
		return r
	})
	same(c.T, "pages read while flags are added", paged.Conflicts, whole.conflicts)
	same(c.T, "a list read afterwards", len(c.list(path+"/conflicts", bigPage).Conflicts), len(whole.conflicts)+2*turn)
}

// Each link reads the one before, on another key and most often another shard.
func testLongChain(c caller) {
	last, selector := c.actingFor("job").set(c.name("bad"), 1), c.everythingBy("job")
	keys := c.numbered("link", 300)
	extend := func(keys []string) {
		for _, key := range keys {
			last = c.put(key, object{"value": 1, "reads": []ref{last.ref()}}).ok()
		}
	}
	extend(keys[:200])
	done := c.undo(selector)
	same(c.T, "derived, on completion", done.Counts["derived"], 200)
	extend(keys[200:])
	same(c.T, "derived, later", c.checkInHindsight(c.history(), done.ID, selector).status.Counts["derived"], 300)
}

// Taint runs along a key's own versions, stops at an overwrite, and starts again at a stale read. A restore would
// discard all the changes from the first tainted one on, so those are all flagged.
func testHotKey(c caller) {
	bad, selector := c.actingFor("job").set(c.name("bad"), 1), c.everythingBy("job")
	hot := c.name("hot")
	var writes []object
	for i := range 2000 {
		item := object{"op": "patch", "key": hot, "patch": object{"n": i}, "unconditional": true}
		switch i % 500 {
		case 0:
			item = object{"op": "put", "key": hot, "value": object{}, "overwrite": true}
		case 200:
			item["reads"] = []ref{bad.ref()}
		}
		writes = append(writes, item)
	}
	var readers []object
	for i, version := range c.batch(writes...) {
		if i%100 == 0 || i%100 == 99 {
			readers = append(readers, object{"op": "put", "key": c.name(fmt.Sprint("reader", i)), "value": 1, "reads": []ref{version.ref()}})
		}
	}
	c.batch(readers...)
	id := c.undo(selector).ID
	r := c.checkInHindsight(c.history(), id, selector)
	same(c.T, "flagged changes and keys", []int{len(r.details[hot].Changes), len(r.conflicts)}, []int{1800, 1 + 24})
	same(c.T, "the detail in pages", c.list(rollbackPath(id)+"/conflicts/"+url.PathEscape(hot), 170).Changes, r.details[hot].Changes)
}
