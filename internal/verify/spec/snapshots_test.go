package spec

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

func testSnapshots(c caller) {
	c.runAll(map[string]func(caller){
		"as of any moment":        testAsOf,
		"every version of a key":  testEveryVersion,
		"scan pages keep one cut": testScanPages,
		"causes before effects":   testCausesBeforeEffects,
	})
}

// randomPast fills a world with n changes.
func randomPast(c caller, n int) *world {
	w, rng := newWorld(c), rand.New(rand.NewPCG(1, 0))
	for step := range n {
		w.write(randomWrite(rng, w, pick(rng, someKeys), fmt.Sprint(step)))
		if step%25 == 24 {
			w.create(filter{Prefix: w.space, From: w.log.all()[step-3].Version}, false)
		}
	}
	return w
}

func testAsOf(c caller) {
	w := randomPast(c, 60)
	keys := append(w.log.keys(), c.name("never"))
	slices.Reverse(keys)
	keys = append(keys, keys[1])
	for i, at := range w.log.all() {
		asOf := []string{at.Version, at.Time, c.tick(at.Version, -1)}[i%3]
		upTo := []string{at.Version, at.Version, asOf}[i%3]
		state := map[string]record{}
		for _, x := range w.log.all() {
			if x.Version <= upTo {
				state[x.Key] = record{Key: x.Key, Version: x.Version, Value: x.Value}
			}
		}
		brief := func(r record) record { return record{Key: r.Key, Version: r.Version, Value: r.Value} }
		want := each(keys, func(key string) record { return record{Key: key, Version: state[key].Version, Value: state[key].Value} })

		snapshot := c.read(object{"keys": keys, "as_of": asOf})
		same(c.T, "as_of in the reply", snapshot.AsOf, upTo)
		same(c.T, "a snapshot as of "+asOf, each(snapshot.Records, brief), want)

		live := slices.DeleteFunc(want[:len(want)-1], func(r record) bool { return r.Value == nil })
		slices.Reverse(live)
		same(c.T, "a scan as of "+asOf, each(c.list("/v1/records", 4, "prefix", c.space, "as_of", asOf).Records, brief), live)

		one := c.getAsOf(at.Key, asOf)
		if state[at.Key].Value == nil {
			one.fails("not_found")
		}
		same(c.T, "a read as of "+asOf, []any{one.Version, one.Value}, []any{state[at.Key].Version, state[at.Key].Value})
	}
	c.getAsOf(keys[1], "1900-01-01T00:00:00Z").fails("not_found")
	ahead := time.FixedZone("", 5*3600)
	first, err := time.Parse(time.RFC3339, w.log.all()[0].Time)
	must(c.T, err)
	same(c.T, "a time in another zone", c.getAsOf(w.log.all()[0].Key, first.In(ahead).Format(time.RFC3339Nano)).Version, w.log.all()[0].Version)
}

// Old values are rebuilt from stored differences, so a long run of small edits is the hard case.
func testEveryVersion(c caller) {
	key, padding := c.name("k"), text(1500)
	fields := make([]int, 7)
	var writes []object
	var want []raw
	for i := range 300 {
		fields[i%7] = i * i
		value := raw(fmt.Sprintf(`{"0":%d,"1":%d,"2":%d,"pad":%s,"3":%d,"4":%d,"5":%d,"6":%d}`,
			fields[0], fields[1], fields[2], padding, fields[3], fields[4], fields[5], fields[6]))
		item := object{"op": "patch", "key": key, "patch": object{fmt.Sprint(i % 7): i * i}, "unconditional": true}
		if i%11 == 0 {
			item = object{"op": "put", "key": key, "value": value, "overwrite": true}
		}
		writes, want = append(writes, item), append(want, value)
	}
	got := each(c.batch(writes...), func(r record) raw { return c.getAsOf(key, r.Version).ok().Value })
	same(c.T, "the values as of each version", got, want)
	same(c.T, "the values in history", each(c.history()[key], func(c change) raw { return c.Value }), want)
}

func testScanPages(c caller) {
	keys := c.numbered("in/", 250)
	c.setAll(append([]string{c.name("in"), c.name("in0"), c.name("in.")}, keys...), "old")
	turn := 0
	all := c.pages(30, func(cursor string) reply {
		r := c.listPage("/v1/records", 30, cursor, "prefix", c.name("in/"))
		turn++
		c.delete(keys[len(keys)-turn], object{"overwrite": true}).ok()
		c.setAll([]string{keys[200-turn], keys[200-turn] + "+"}, "new")
		return r
	})
	same(c.T, "the keys", each(all.Records, keyOf), keys)
	same(c.T, "the values", each(all.Records, func(r record) string { return string(r.Value) }), slices.Repeat([]string{`"old"`}, len(keys)))
	same(c.T, "the same scan later", c.list("/v1/records", 100, "prefix", c.name("in/"), "as_of", all.AsOf).Records, all.Records)
	same(c.T, "a scan of nothing", c.list("/v1/records", 100, "prefix", c.name("none")).Records, nil)
}

// One writer counts round a ring of keys, each write after the last. Any snapshot must hold the
// latest counts and no gap, any audit all of them, and both must say the same when asked again.
func testCausesBeforeEffects(c caller) {
	const writes = 200
	keys := c.numbered("k", 8)
	done := make(chan struct{})
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		defer close(done)
		next := c
		for n := range writes {
			next = c.with("Recant-After", next.set(keys[n%len(keys)], n).after())
		}
	})
	count := func(value raw) int { n, _ := strconv.Atoi(string(value)); return n }
	wantRun := func(what string, counts []int, first int) {
		for i, n := range counts {
			if n != first+i {
				c.Fatalf("%s holds %v", what, counts)
			}
		}
	}
	var asked []func()
	for finished := false; !finished; {
		finished = closed(done)
		snapshot, scan := c.read(object{"keys": keys}), c.list("/v1/records", 3, "prefix", c.space)
		for _, records := range [][]record{snapshot.Records, scan.Records} {
			live := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.Value == nil })
			if counts := slices.Sorted(slices.Values(each(live, func(r record) int { return count(r.Value) }))); len(counts) == len(keys) {
				wantRun("a snapshot", counts, counts[0])
			} else {
				wantRun("an early snapshot", counts, 0)
			}
		}
		// A time by this machine's clock, which no shard need have reached yet.
		bounded := filter{Prefix: c.space, To: time.Now().Add(-20 * time.Millisecond).Format(time.RFC3339Nano)}
		past := c.audit(bounded)
		wantRun("an audit", each(past, func(c change) int { return count(c.Value) }), 0)
		asked = append(asked, func() {
			same(c.T, "a snapshot asked again", c.read(object{"keys": keys, "as_of": snapshot.AsOf}), snapshot)
			same(c.T, "an audit asked again", c.audit(bounded), past)
		})
	}
	for _, again := range asked {
		again()
	}
}
