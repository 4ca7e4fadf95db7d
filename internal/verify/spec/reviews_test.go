package spec

func testReviews(c caller) {
	c.runAll(map[string]func(caller){
		"overwritten": testMergeAfterAnOverwrite,
		"restored":    testMergeAfterAnotherRestore,
		"overtaken":   testReviewOfAnOvertakenKey,
	})
}

func (c caller) detailOf(id, key string) page {
	c.Helper()
	return c.list(rollbackPath(id)+"/conflicts/"+key, 1)
}

// A job removes a field, and a clerk then saves a whole record that lacks it too. Only one who read the job's may have copied that.
func testMergeAfterAnOverwrite(c caller) {
	overwritten, nested, edited, declared := c.name("overwritten"), c.name("nested"), c.name("edited"), c.name("declared")
	spoil := func(key, good, bad string) string {
		c.set(key, raw(good))
		return c.actingFor("job").set(key, raw(bad)).Version
	}
	const good, bad, saved = `{"premium":1,"iban":"DE01"}`, `{"premium":1}`, `{"premium":2}`
	ann := c.actingFor("ann")
	spoil(overwritten, good, bad)
	ann.set(overwritten, raw(saved))
	spoil(nested, `{"bank":{"iban":"DE01","bic":"X"}}`, `{"bank":{"bic":"X"}}`)
	ann.set(nested, raw(`{"bank":{"bic":"Y"}}`))
	ann.put(edited, object{"value": raw(saved), "if_version": spoil(edited, good, bad)}).ok()
	ann.put(declared, object{"value": raw(saved), "overwrite": true, "reads": []ref{{declared, spoil(declared, good, bad)}}}).ok()

	id := c.undo(c.everythingBy("job")).ID
	for key, want := range map[string]string{overwritten: "", nested: "", edited: `{"premium":2,"iban":"DE01"}`, declared: `{"premium":2,"iban":"DE01"}`} {
		same(c.T, "the merge of "+key, string(c.detailOf(id, key).Merged), want)
	}
}

// One job adds a field, and another removes it. The record is then restored to what it was before either.
func testMergeAfterAnotherRestore(c caller) {
	key := c.name("k")
	c.set(key, raw(`{"premium":1}`))
	c.actingFor("bot").set(key, raw(`{"premium":1,"fee":9}`))
	c.actingFor("job").set(key, raw(`{"premium":1}`))
	c.actingFor("ann").patch(key, object{"patch": object{"note": 1}, "unconditional": true}).ok()
	c.finishJob(c.undo(c.everythingBy("bot")).ID, object{"action": "restore"})
	same(c.T, "the merge", string(c.detailOf(c.undo(c.everythingBy("job")).ID, key).Merged), "")
}

// Undoing the first rollback brings ann's change back, and overtakes the second. A restore for the undo of that one discards it again.
func testReviewOfAnOvertakenKey(c caller) {
	key := c.name("k")
	c.set(key, raw(`{"p":1,"q":1}`))
	older := c.actingFor("ann").set(key, raw(`{"p":2,"q":1}`)).ref()
	first := c.undo(c.everythingBy("ann")).ID
	c.actingFor("bob").set(key, raw(`{"p":1,"q":2}`))
	second := c.undo(c.everythingBy("bob")).ID
	c.undo(filter{Rollback: first})
	c.wantValue(key, `{"p":2,"q":1}`)
	later := c.actingFor("cat").patch(key, object{"patch": object{"r": 1}, "unconditional": true}).ok().ref()

	id := c.undo(filter{Rollback: second}).ID
	detail := c.detailOf(id, key)
	same(c.T, "what a restore would write", string(detail.Before), `{"p":1,"q":2}`)
	same(c.T, "the later actors", detail.Actors, []string{c.name("ann"), c.name("cat")})
	same(c.T, "the later fields", detail.Fields, []string{"p", "r"})
	same(c.T, "the flagged changes", each(detail.Changes, change.ref), []ref{older, later})
	same(c.T, "the keys that only cat edited", c.conflictKeys(id, 10, "actor", c.name("cat"), "match", "only"), nil)
}
