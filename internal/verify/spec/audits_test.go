package spec

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

func testAudits(c caller) {
	c.runAll(map[string]func(caller){
		"filters":            testAuditFilters,
		"time bounds":        testAuditBounds,
		"pages keep one cut": testAuditPages,
		"system keys":        testSystemKeys,
	})
}

func testAuditFilters(c caller) {
	w, rng := randomPast(c, 100), rand.New(rand.NewPCG(2, 0))
	past := w.log.all()
	reverts := slices.DeleteFunc(slices.Clone(past), func(c change) bool { return c.Op != "revert" })
	// The first five keep an audit to this test's changes.
	narrowers := []func(*filter){
		func(f *filter) { f.Actor = append(f.Actor, c.name(pick(rng, someActors))) },
		func(f *filter) { f.Keys = append(f.Keys, pick(rng, past).Key, pick(rng, past).Key) },
		func(f *filter) { f.Prefix = c.name(pick(rng, []string{"", "a", "b/1", "none"})) },
		func(f *filter) { f.Run = c.name(pick(rng, []string{"1", "2"})) },
		func(f *filter) { f.Via = c.name("app") },
		func(f *filter) { f.From = past[rng.IntN(len(past)/2)].Version },
		func(f *filter) { f.To = past[len(past)/2+1+rng.IntN(len(past)/2-1)].Version },
	}
	for i := range 100 {
		f := filter{Limit: 2 + rng.IntN(40)}
		if i%10 == 0 {
			f.Rollback = pick(rng, reverts).Rollback
		} else {
			pick(rng, narrowers[:5])(&f)
		}
		for range rng.IntN(4) {
			pick(rng, narrowers)(&f)
		}
		want := slices.DeleteFunc(slices.Clone(past), func(c change) bool { return !f.matches(c) })
		same(c.T, fmt.Sprintf("the audit %+v", f), c.audit(f), want)
	}
	one := decode[page](c.call("POST", "/v1/audit", object{"actor": c.name("job"), "limit": bigPage}).ok())
	same(c.T, "an actor given as a name", one.Changes, c.audit(filter{Actor: []string{c.name("job")}}))
}

func testAuditBounds(c caller) {
	all := randomPast(c, 6).log.all()
	future := time.Now().Add(24 * time.Hour).Format(time.RFC3339)
	for _, bounds := range []struct {
		from, to string
		want     []change
	}{
		{all[1].Version, all[4].Version, all[1:4]},
		{all[1].Time, all[4].Time, all[1:4]},
		{c.tick(all[1].Version, 1), c.tick(all[4].Version, 1), all[2:5]},
		{"", all[0].Version, nil},
		{"", future, all},
		{"0001-01-01T00:00:00Z", "9999-12-31T23:59:59Z", all},
		{"", "1960-01-01T00:00:00Z", nil},
		{future, "", nil},
	} {
		same(c.T, "from "+bounds.from+" to "+bounds.to, c.audit(filter{Prefix: c.space, From: bounds.from, To: bounds.to}), bounds.want)
	}
	// A future bound must not have pulled any shard's time forward.
	for _, r := range c.setAll(c.numbered("later", 100), 1) {
		ascending(c.T, "time after a future bound", r.Version, c.tick(all[0].Version, int(time.Hour)))
	}
}

func testAuditPages(c caller) {
	job, keys := c.actingFor("job"), c.numbered("k", 200)
	written := slices.Concat(job.setAll(keys, 1), job.setAll(keys, 2))
	want := each(written, func(r record) string { return r.Version + r.Key })
	slices.Sort(want)

	f := c.everythingBy("job")
	f.AllTime, f.Limit = false, 37
	all := c.pages(f.Limit, func(cursor string) reply {
		f.Cursor = cursor
		r := c.call("POST", "/v1/audit", f)
		job.setAll(keys[:20], 3)
		return r
	})
	same(c.T, "the changes, by version and then key", each(all.Changes, func(c change) string { return c.Version + c.Key }), want)
	f.Cursor, f.To = "", c.tick(all.AsOf, 1)
	same(c.T, "the same audit later", c.audit(f), all.Changes)
}

func testSystemKeys(c caller) {
	operator := c.as("operator", "operator", "writer", "auditor")
	mine := operator.set(c.name("k"), 1)
	operator.undo(c.everythingBy("nobody"))
	by := []string{c.name("operator")}

	same(c.T, "an audit by actor", each(c.audit(filter{Actor: by}), change.ref), []ref{mine.ref()})
	system := c.audit(filter{Actor: by, Prefix: "_"})
	if len(system) == 0 {
		c.Fatal("the rollback left nothing in history")
	}
	same(c.T, "an audit by key", c.audit(filter{Actor: by, Keys: []string{system[0].Key}})[0], system[0])
	same(c.T, "a scan by prefix", c.list("/v1/records", 10, "prefix", system[0].Key).Records[0].Key, system[0].Key)
	// "_" sorts before every test's space, so a system key would be on the first page.
	for _, r := range decode[page](c.listPage("/v1/records", 10, "").ok()).Records {
		if strings.HasPrefix(r.Key, "_") {
			c.Errorf("a scan with no prefix shows %s", r.Key)
		}
	}

	same(c.T, "the targets of a rollback of the operator", c.undo(c.everythingBy("operator")).Counts["targets"], 1)
	for _, selector := range []filter{{Prefix: "_", Actor: by, AllTime: true}, {Keys: []string{system[0].Key}, AllTime: true}, {Changes: []ref{system[0].ref()}}} {
		if r := c.call("POST", "/v1/rollbacks", object{"select": selector, "reason": "a test"}); r.Error.Code != "" {
			r.fails("invalid")
		} else {
			same(c.T, "system keys selected", c.await(decode[status](r).ID, "complete").Counts["targets"], 0)
		}
	}
}
