package spec

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

var seeds = flag.Int("seeds", 16, "how many random histories to run")

// Few keys and actors, so that changes and rollbacks keep running into each other.
var (
	someActors = []string{"job", "job", "bot", "ann", "bob"}
	someKeys   = []string{"a/1", "a/2", "a/3", "b/1", "b/2", "b/3", "c"}
)

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// recent picks mostly from the last few.
func recent[T any](rng *rand.Rand, from []T) T {
	return pick(rng, from[max(0, len(from)-1<<rng.IntN(8)):])
}

func (c caller) forSeeds(n int, test func(caller, *rand.Rand)) {
	tests := map[string]func(caller){}
	for seed := range uint64(n) {
		tests[fmt.Sprint(seed)] = func(c caller) { test(c, rand.New(rand.NewPCG(seed, 0))) }
	}
	c.runAll(tests)
}

func testRandomHistories(c caller) {
	c.forSeeds(*seeds, func(c caller, rng *rand.Rand) {
		s := newStory(c, rng)
		s.play(70)
		s.checkAll()
	})
}

// A story makes one random change or rollback at a time, so the model predicts everything.
type story struct {
	*world
	rng           *rand.Rand
	keys          []string
	rollbackOdds  int
	scanning      bool // half the writes declare a scan
	including     bool // most selectors are filters that include reverts
	transacting   bool // half the writes are transactions
	steps         int
	planned, done []*model
}

func newStory(c caller, rng *rand.Rand) *story {
	s := &story{world: newWorld(c), rng: rng, keys: someKeys[:2+rng.IntN(len(someKeys)-1)], rollbackOdds: 3 + rng.IntN(6)}
	s.pageRows = 2 + rng.IntN(30)
	c.Cleanup(func() {
		if c.Failed() {
			c.logHistory(s.log)
		}
	})
	return s
}

func (s *story) play(steps int) {
	for range steps {
		if s.steps++; s.steps <= 4 || s.rng.IntN(s.rollbackOdds) > 0 {
			if s.transacting && s.rng.IntN(2) == 0 {
				s.randomTransaction()
				continue
			}
			spec := randomWrite(s.rng, s.world, pick(s.rng, s.keys), fmt.Sprint(s.steps))
			if s.scanning && s.steps > 1 && s.rng.IntN(2) == 0 {
				s.addScan(&spec)
			}
			s.write(spec)
			continue
		}
		switch kind := s.rng.IntN(8); {
		case kind == 0:
			s.planned = append(s.planned, s.create(s.selector(), true))
			s.checkOne(s.planned[len(s.planned)-1])
		case kind <= 2 && len(s.planned) > 0:
			s.start(s.planned[0])
			s.planned, s.done = s.planned[1:], append(s.done, s.planned[0])
		default:
			s.done = append(s.done, s.create(s.selector(), false))
		}
		if len(s.done) > 0 {
			s.checkOne(recent(s.rng, s.done))
		}
	}
}

func (s *story) checkOne(m *model) {
	s.Logf("step %d: checking %s, cut %s, %+v", s.steps, m.id, m.cut, m.selector)
	s.check(s.report(m.id, s.pageRows), m)
}

func (s *story) checkAll() {
	s.checkRecords()
	for _, m := range slices.Concat(s.planned, s.done) {
		s.checkOne(m)
	}
}

func randomWrite(rng *rand.Rand, w *world, key, mark string) write {
	spec := write{
		actor: pick(rng, someActors), via: pick(rng, []string{"", "", "app"}), run: pick(rng, []string{"", "1", "2"}),
		op: "put", key: key, mark: mark, blind: rng.IntN(3) == 0,
	}
	if w.log.newest(w.name(key)).Value != nil {
		spec.op = pick(rng, []string{"put", "put", "put", "patch", "patch", "patch", "delete"})
	}
	for past := w.log.all(); len(past) > 0 && rng.IntN(3) == 0; {
		read := recent(rng, past).ref()
		if rng.IntN(8) == 0 {
			read.Version = w.tick(read.Version, -1) // almost surely no version of that key
		}
		spec.reads = append(spec.reads, read)
	}
	return spec
}

// randomSelector always keeps to the test's own keys, actors, runs or rollbacks.
func (c caller) randomSelector(rng *rand.Rand, past []change) (f filter) {
	reverts := slices.DeleteFunc(slices.Clone(past), func(c change) bool { return c.Op != "revert" })
	switch kind := rng.IntN(10); {
	case kind < 3 && len(reverts) > 0:
		return filter{Rollback: recent(rng, reverts).Rollback}
	case kind < 6:
		for range 1 + rng.IntN(5) {
			f.Changes = append(f.Changes, recent(rng, past).ref())
		}
		return f
	case kind == 6:
		f.Prefix = c.name(pick(rng, []string{"", "a/"}))
	case kind == 7:
		f.Keys = []string{recent(rng, past).Key, pick(rng, past).Key}
	default:
		f.Actor = []string{c.name(pick(rng, someActors)), c.name(pick(rng, someActors))}
	}
	switch rng.IntN(8) {
	case 0:
		f.Run = c.name("1")
	case 1:
		f.Via, f.AllTime = c.name("app"), true
	case 2:
		f.AllTime = true
	case 3:
		f.From = pick(rng, past).Version
		f.To = c.tick(max(f.From, recent(rng, past).Version), 1)
	default:
		f.From = recent(rng, past).Version
	}
	if f.Actor == nil && f.Via == "" && f.Run == "" {
		f.Reverts = "skip"
	}
	return f
}

func (s *story) selector() filter {
	f := s.randomSelector(s.rng, s.log.all())
	for s.including && f.Changes != nil {
		f = s.randomSelector(s.rng, s.log.all())
	}
	if s.including && f.Rollback == "" && s.rng.IntN(4) > 0 {
		f.Reverts = "include"
	}
	return f
}

func (c caller) logHistory(h history) {
	for _, x := range h.all() {
		c.Logf("%s %s %s by %s run=%s via=%s rollback=%s restores=%s reads=%v scans=%v",
			x.Version, x.Key, x.Op, x.Actor, x.Run, x.Via, x.Rollback, x.Restores, x.Reads, x.Scans)
	}
}

// testWideHistory is one history with enough changes that a trace takes many batches and saves.
func testWideHistory(c caller) {
	rng, keys := rand.New(rand.NewPCG(3, 0)), c.numbered("k", 6000)
	past := each(c.setAll(keys, 0), record.ref)
	selectors := map[string]filter{}
	for round := range 8 {
		writes := make([]object, 3000)
		for i := range writes {
			item := object{"op": "patch", "key": pick(rng, keys), "patch": round, "unconditional": true}
			if rng.IntN(4) == 0 {
				item = object{"op": "put", "key": item["key"], "value": round, "overwrite": true}
			}
			item["actor"], item["reads"] = c.name(pick(rng, someActors)), []ref{pick(rng, past)}
			writes[i] = item
		}
		past = append(past, each(c.batch(writes...), record.ref)...)
		if actor := map[int]string{2: "job", 4: "bot"}[round]; actor != "" {
			selectors[c.undo(c.everythingBy(actor)).ID] = c.everythingBy(actor)
		}
	}
	h := c.history()
	for id, selector := range selectors {
		c.Log(c.checkInHindsight(h, id, selector).status.Counts)
	}
}

// testRacingHistories runs editors and rollbacks all at once. No order can be predicted, so the model
// judges the history that results: each outcome must have been right at some moment since the cut.
func testRacingHistories(c caller) {
	c.forSeeds(max(1, *seeds/8), func(c caller, rng *rand.Rand) {
		keys := c.numbered("k", 40)
		var mu sync.Mutex
		acknowledged := each(c.actingFor("ann").setAll(keys, 0), record.ref)
		selectors := map[string]filter{}

		stop := make(chan struct{})
		var editors, operators sync.WaitGroup
		for _, actor := range someActors {
			rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
			editors.Go(func() {
				for n := 0; n < 300 && !closed(stop); n++ {
					if r := c.actingFor(actor).racingEdit(rng, keys, n); r.Error.Code == "" {
						mu.Lock()
						acknowledged = append(acknowledged, r.ref())
						mu.Unlock()
					}
				}
			})
		}
		for range 3 {
			rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
			operators.Go(func() {
				for range 3 {
					selector := c.randomSelector(rng, c.history().all())
					id := c.undo(selector).ID
					mu.Lock()
					selectors[id] = selector
					mu.Unlock()
				}
			})
		}
		operators.Wait()
		close(stop)
		editors.Wait()

		h := c.history()
		edits := slices.DeleteFunc(h.all(), func(c change) bool { return c.Op == "revert" })
		same(c.T, "the edits in history", each(edits, change.ref), acknowledged)
		for id, selector := range selectors {
			c.Logf("checking %s, %+v", id, selector)
			c.checkInHindsight(h, id, selector)
		}
	})
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// racingEdit reads a record, and sometimes a second, and saves the first conditionally.
func (c caller) racingEdit(rng *rand.Rand, keys []string, n int) reply {
	key := pick(rng, keys)
	body := object{"value": n, "if_version": c.get(key).Version, "run": c.name(pick(rng, []string{"1", "2"}))}
	if rng.IntN(4) == 0 {
		other := pick(rng, keys)
		body["reads"] = []ref{{other, c.get(other).Version}}
	}
	r := c.put(key, body)
	if r.Error.Code != "" {
		r.fails("version_mismatch")
	}
	return r
}

// checkInHindsight checks a complete rollback against a history that has stopped growing.
func (c caller) checkInHindsight(h history, id string, selector filter) report {
	c.Helper()
	r := c.report(id, bigPage)
	m := newModel(h, r.status, selector)
	for key, changes := range h {
		reverts := slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return c.Rollback != id })
		if want := map[bool]int{true: 1}[r.outcomes[key] == "reverted"]; len(reverts) != want {
			c.Fatalf("%s has the outcome %q and %d reverts", key, r.outcomes[key], len(reverts))
		}
		if len(m.targets(changes)) == 0 {
			continue
		}
		if len(reverts) == 1 {
			v := m.judge(key, reverts[0].Prev)
			restored, _ := h.find(ref{key, v.restores})
			same(c.T, "what the revert of "+key+" restores", []any{reverts[0].Restores, reverts[0].Value}, []any{v.restores, restored.Value})
			m.decide(key, v)
			continue
		}
		for i, newest := range changes {
			if i+1 < len(changes) && changes[i+1].Version <= m.cut {
				continue // replaced before the rollback began
			}
			if m.decide(key, m.judge(key, newest.Version)); m.outcomes[key] == r.outcomes[key] {
				break
			}
		}
	}
	c.check(r, m)
	return r
}
