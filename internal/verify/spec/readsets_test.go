package spec

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

func testReadSets(c caller) {
	c.runAll(map[string]func(caller){
		"a hidden deletion": testAHiddenDeletion,
		"every reply":       testEveryReplyHasAReadSet,
		"a long scan":       testALongScanIsOneEntry,
		"a range":           testAScanOfARange,
		"limits":            testReadSetLimits,
		"prefixes":          testReadSetsKeepToPrefixes,
		"absent keys":       testAbsentKeysGetNoWriteRefused,
		"repeats":           testARepeatHasTheSameScans,
		"random":            testRandomScans,
	})
}

func (r reply) readSet() string {
	r.t.Helper()
	set := decode[struct {
		ReadSet string `json:"read_set"`
	}](r).ReadSet
	if set == "" {
		r.t.Fatalf("%s has no read set: %s", r.request, r.body)
	}
	return set
}

// A scanned is one page of a scan, with the range that it should stand for.
type scanned struct {
	scanRange
	readSet string
}

func (c caller) scanPages(prefix string, limit int, query ...string) (pages []scanned) {
	c.Helper()
	for after, cursor := "", ""; len(pages) == 0 || cursor != ""; {
		r := c.listPage("/v1/records", limit, cursor, append([]string{"prefix", prefix}, query...)...).ok()
		p := decode[page](r)
		shown := scanRange{Prefix: prefix, After: after, AsOf: p.AsOf}
		if cursor = p.Cursor; cursor != "" {
			shown.Through = p.Records[len(p.Records)-1].Key
		}
		pages, after = append(pages, scanned{shown, r.readSet()}), shown.Through
	}
	return pages
}

func readSetsOf(pages ...scanned) []string {
	return each(pages, func(p scanned) string { return p.readSet })
}

func (c caller) saveWith(short string, readSets ...string) reply {
	c.Helper()
	return c.put(c.name(short), object{"value": 1, "read_sets": readSets})
}

func (c caller) derivedBy(selector filter) map[string]ref {
	c.Helper()
	causes := map[string]ref{}
	for _, entry := range c.report(c.undo(selector).ID, bigPage).conflicts {
		causes[entry.Key] = entry.Because
	}
	return causes
}

func testAHiddenDeletion(c caller) {
	claims := c.numbered("claim/", 3)
	c.setAll(claims, 1)
	early := c.scanPages(c.name("claim/"), 10)
	deletion := c.actingFor("job").delete(claims[2], object{"overwrite": true}).ok().ref()
	pages := c.scanPages(c.name("claim/"), 1)
	total := c.saveWith("total", readSetsOf(pages...)...).ok()
	c.saveWith("first page", pages[0].readSet).ok()
	c.saveWith("early", readSetsOf(early...)...).ok()
	c.put(c.name("report"), object{"value": 1, "reads": []ref{total.ref()}}).ok()
	id := c.undo(c.everythingBy("job")).ID

	// The scan was made before the undo, and is saved after it.
	c.saveWith("late", readSetsOf(pages...)...).ok()
	c.saveWith("again", readSetsOf(c.scanPages(c.name("claim/"), 1)...)...).ok()
	same(c.T, "the conflicts", c.report(id, bigPage).conflicts, []conflict{
		{Key: c.name("late"), Kind: "derived", State: "open", Because: deletion},
		{Key: c.name("report"), Kind: "derived", State: "open", Because: total.ref()},
		{Key: c.name("total"), Kind: "derived", State: "open", Because: deletion},
	})
	path := c.list(rollbackPath(id)+"/path/"+c.name("report"), 1).Steps
	same(c.T, "the path's keys", each(path, func(s step) string { return s.Key }), []string{c.name("report"), total.Key, deletion.Key})
}

func testAScanOfARange(c caller) {
	prefix, keys := c.name("claim/"), c.numbered("claim/", 9)
	c.setAll(keys, 1)
	deletion := c.actingFor("job").delete(keys[6], object{"overwrite": true}).ok().ref()
	for name, r := range map[string]struct {
		after, through string
		want           []string
	}{
		"before": {"", keys[5], keys[:6]}, "around": {keys[2], keys[6], keys[3:6]}, "behind": {keys[6], "", keys[7:]}, "empty": {keys[6], keys[6], nil},
	} {
		bounds := []string{"after", r.after, "through", r.through}
		found := c.list("/v1/records", 2, append(bounds, "prefix", prefix)...).Records
		same(c.T, "the keys "+name, each(found, func(r record) string { return r.Key }), r.want)
		c.saveWith(name, readSetsOf(c.scanPages(prefix, 2, bounds...)...)...).ok()
	}
	same(c.T, "the conflicts", c.derivedBy(c.everythingBy("job")), map[string]ref{c.name("around"): deletion})

	cursor := decode[page](c.listPage("/v1/records", 1, "", "prefix", prefix, "through", keys[5]).ok()).Cursor
	c.listPage("/v1/records", 1, cursor, "prefix", prefix).fails("invalid")
	c.listPage("/v1/records", 1, "", "prefix", prefix, "after", "elsewhere").fails("invalid")
	c.listPage("/v1/records", 1, "", "prefix", prefix, "after", keys[3], "through", keys[2]).fails("invalid")
}

func testEveryReplyHasAReadSet(c caller) {
	rate, gone, never := c.name("rate"), c.name("gone"), c.name("never")
	good := c.set(rate, 1)
	c.set(gone, 1)
	bad := c.actingFor("job").set(rate, 2).ref()
	deletion := c.actingFor("job").delete(gone, object{"overwrite": true}).ok().ref()
	snapshot := c.on(0).call("POST", "/v1/read", object{"keys": []string{never, gone, rate}}).ok().readSet()

	c.on(1).saveWith("get", c.on(0).get(rate).ok().readSet()).ok()
	c.on(1).saveWith("404", c.on(0).get(gone).fails("not_found").readSet()).ok()
	c.saveWith("nothing", c.get(never).fails("not_found").readSet()).ok()
	c.saveWith("past", c.getAsOf(rate, good.Version).ok().readSet()).ok()
	patched, deleted := c.set(c.name("patch"), 1), c.set(c.name("delete"), 1)
	c.on(2).patch(patched.Key, object{"patch": 2, "if_version": patched.Version, "read_sets": []string{snapshot}}).ok()
	c.batch(object{"op": "delete", "key": deleted.Key, "overwrite": true, "read_sets": []string{snapshot, snapshot}})

	same(c.T, "the patch's reads", c.history().newest(patched.Key).Reads, []ref{patched.ref(), deletion, bad, {Key: c.name("never"), Version: "0000000000000001"}})
	same(c.T, "the causes", c.derivedBy(c.everythingBy("job")), map[string]ref{
		c.name("get"): bad, c.name("404"): deletion, patched.Key: deletion, deleted.Key: deletion,
	})
}

func testALongScanIsOneEntry(c caller) {
	claims := c.numbered("claim/", 1200)
	c.setAll(claims, 1)
	bad := c.actingFor("job").set(claims[1100], 2).ref()
	pages := c.scanPages(c.name("claim/"), 1)
	slices.Reverse(pages)
	total := c.saveWith("total", readSetsOf(pages...)...).ok()
	same(c.T, "the scans", c.history().newest(total.Key).Scans, []scanRange{{Prefix: c.name("claim/"), AsOf: pages[0].AsOf}})
	ascending(c.T, "the scan and the total", pages[0].AsOf, total.Version)
	same(c.T, "the causes", c.derivedBy(c.everythingBy("job")), map[string]ref{total.Key: bad})
}

func testReadSetLimits(c caller) {
	keys := c.numbered("k", 1002)
	last := c.setAll(keys, 1)[1001].Version
	setOf := func(keys []string) string { return c.call("POST", "/v1/read", object{"keys": keys}).ok().readSet() }
	most, scan := setOf(keys[:1000]), c.scanPages(c.name("none"), 1)[0].readSet
	same(c.T, "the number of reads", len(c.audit(filter{Keys: []string{c.saveWith("most", most).ok().Key}})[0].Reads), 1000)

	for _, sets := range [][]string{{setOf(keys[:1001])}, {setOf(keys)}, {most, setOf(keys[1000:])}, {most, scan}} {
		c.saveWith("no", sets...).fails("too_large")
	}
	for _, set := range []string{"", "x", most[:len(most)/2], scan + "A", last} {
		c.saveWith("no", set).fails("invalid")
	}
	future := fmt.Sprintf("%016x", time.Now().Add(time.Hour).UnixNano())
	for _, scan := range []any{
		scanRange{Prefix: "a", AsOf: future}, object{"prefix": "a"}, nil, object{"from": "a", "as_of": last},
		scanRange{Prefix: "a", After: "b", AsOf: last}, scanRange{Prefix: "a", After: "a2", Through: "a1", AsOf: last},
	} {
		c.put(c.name("no"), object{"value": 1, "scans": []any{scan}}).fails("invalid")
	}
	c.get(c.name("no")).fails("not_found")
}

func testAbsentKeysGetNoWriteRefused(c caller) {
	setOf := func(keys ...string) string { return c.call("POST", "/v1/read", object{"keys": keys}).ok().readSet() }
	stored := func(r reply) int { return len(c.audit(filter{Keys: []string{r.ok().Key}})[0].Reads) }
	keys, absent := c.numbered("k", 1000), c.numbered("none", 3000)
	c.setAll(keys, 1)
	same(c.T, "the reads of a few", stored(c.saveWith("few", setOf(absent[:3]...))), 3)
	same(c.T, "the reads beside the most", stored(c.saveWith("most", setOf(absent[0]), setOf(keys...))), 1000)
	same(c.T, "the reads amid the most", stored(c.saveWith("amid", setOf(slices.Concat(absent, keys)...))), 1000)
	many := setOf(absent...)
	if c.saveWith("many", many).ok(); len(many)*10_000 > 16<<20 {
		c.Errorf("no full batch could declare a read set of %d bytes", len(many))
	}

	var outright []object
	for _, key := range absent[:1500] {
		outright = append(outright, object{"key": key, "version": "0000000000000001"})
	}
	c.put(c.name("edit"), object{"value": 1, "reads": outright}).ok()
	c.put(c.name("longest edit"), object{"value": 1, "reads": slices.Repeat(outright, 8)}).ok()
	c.put(c.name("intent"), object{"value": 1, "reads": outright, "intent": object{"name": "f"}}).fails("too_large")
	writes := []object{{"op": "put", "key": c.name("tx"), "value": 1}}
	c.call("POST", "/v1/transact", object{"writes": writes, "reads": outright[:500], "intent": object{"name": "f"}}).ok()
	same(c.T, "the reads with an intent", len(c.audit(filter{Keys: []string{c.name("tx")}})[0].Reads), 500)

	limited := c.granted(object{"subject": c.name("ann"), "roles": []string{"writer"}, "prefixes": []string{c.name("open/")}})
	same(c.T, "the reads of a limited token", stored(limited.saveWith("open/yes", setOf(absent[0], c.name("open/none")))), 1)
}

func testReadSetsKeepToPrefixes(c caller) {
	secret := c.set(c.name("secret/1"), 1)
	limited := c.granted(object{"subject": c.name("ann"), "roles": []string{"writer", "auditor"}, "prefixes": []string{c.name("open/")}})
	inside, outside, wider := c.scanPages(c.name("open/"), 1)[0], c.scanPages(c.name("secret/"), 1)[0], c.scanPages(c.space, 1)[0]
	for _, set := range []string{c.get(secret.Key).readSet(), outside.readSet, wider.readSet} {
		limited.saveWith("open/no", inside.readSet, set).fails("forbidden")
	}
	limited.saveWith("open/yes", inside.readSet).ok()
	key := c.saveWith("open/all", readSetsOf(inside, outside, wider)...).ok().Key
	same(c.T, "the scans shown", limited.audit(filter{Keys: []string{key}})[0].Scans, []scanRange{inside.scanRange})
}

func testARepeatHasTheSameScans(c caller) {
	c.setAll(c.numbered("claim/", 2), 1)
	pages, keyed := c.scanPages(c.name("claim/"), 1), c.with("Idempotency-Key", c.name("once"))
	first := keyed.saveWith("total", readSetsOf(pages...)...).ok()
	same(c.T, "the repeat's version", keyed.saveWith("total", pages[1].readSet, pages[0].readSet).ok().Version, first.Version)
	keyed.saveWith("total", pages[0].readSet).fails("invalid")
	keyed.saveWith("total").fails("invalid")
}

func testRandomScans(c caller) {
	c.forSeeds(max(1, *seeds/2), func(c caller, rng *rand.Rand) {
		s := newStory(c, rng)
		s.scanning = true
		s.play(70)
		s.checkAll()
		for _, m := range s.done {
			for _, key := range s.log.keys() {
				if _, listed := m.finding(key); listed {
					s.checkPath(m, key)
				}
			}
		}
	})
}

// addScan has a write declare some neighbouring pages of a scan, of the present or of the past.
func (s *story) addScan(spec *write) {
	var query []string
	if s.rng.IntN(2) == 0 {
		query = []string{"as_of", s.tick(recent(s.rng, s.log.all()).Version, s.rng.IntN(2)-1)}
	}
	pages := s.with("Recant-After", s.latest).scanPages(s.name(pick(s.rng, []string{"", "a/", "b/", "b/2", "d"})), 1+s.rng.IntN(3), query...)
	pages = pages[s.rng.IntN(len(pages)):]
	pages = pages[:1+s.rng.IntN(len(pages))]
	whole := pages[0].scanRange
	whole.Through = pages[len(pages)-1].Through
	spec.scans, spec.readSets = []scanRange{whole}, readSetsOf(pages...)
}
