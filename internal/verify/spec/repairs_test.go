package spec

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
)

func testRepairs(c caller) {
	c.runAll(map[string]func(caller){
		"random": testRandomRepairs, "roles": repairsNeedTheirRoles, "prefixes": repairsKeepToATokensPrefixes,
		"refusals": badRepairsChangeNothing, "repeats": aRepairIsSafeToRepeat, "undo": undoingARepairOpensItsConflicts,
	})
}

func testRandomRepairs(c caller) {
	c.forSeeds(*seeds/2, func(c caller, rng *rand.Rand) {
		s := newStory(c, rng)
		if s.transacting, s.scanning = rng.IntN(2) == 0, rng.IntN(4) == 0; rng.IntN(8) == 0 {
			c.call("PUT", "/v1/partitions", object{"prefix": c.space}).ok()
			s.keys = each(s.keys, func(key string) string { return key + "{p}" })
		}
		for range 16 {
			if s.play(1 + rng.IntN(5)); len(s.done) == 0 {
				continue
			}
			m := recent(rng, s.done)
			s.randomRepair(m)
			s.checkMarks(m)
			for _, m := range []*model{m, recent(rng, s.done)} {
				s.checkOne(m)
				s.checkValues(m.id, s.pageRows)
				for _, key := range m.open() {
					s.checkPath(m, key)
				}
			}
		}
		s.checkAll()
	})
}

// randomRepair mostly writes an open conflict and those linked to it, and sometimes fewer keys or more.
func (s *story) randomRepair(m *model) {
	keys := []string{s.name(pick(s.rng, s.keys))}
	if open := m.open(); len(open) > 0 && s.rng.IntN(6) > 0 {
		set, _ := m.linkedTo(pick(s.rng, open), "keep")
		if s.rng.IntN(3) > 0 || slices.Contains(set, keys[0]) {
			keys = nil
		}
		keys = append(keys, set...)
	}
	specs := each(keys, func(key string) write {
		spec := randomWrite(s.rng, s.world, strings.TrimPrefix(key, s.space), fmt.Sprint("repair ", s.steps))
		for spec.blind, spec.via = false, ""; len(s.log[key]) > 0 && s.rng.IntN(3) == 0; {
			spec.reads = append(spec.reads, recent(s.rng, s.log[key]).ref())
		}
		return spec
	})
	if s.scanning {
		s.addScan(&specs[0])
	}
	s.repair(m, specs)
}

// repair sends a write with resolves, or several as a transaction, and requires what the model calls for.
func (w *world) repair(m *model, specs []write) {
	w.Helper()
	var wants []change
	var items []object
	var shared change
	open, settles, whole := m.open(), false, true
	for _, spec := range specs {
		want, item := w.draft(spec)
		item["op"], item["key"], item["actor"], item["resolves"] = spec.op, want.Key, want.Actor, m.id
		shared.Reads, shared.Scans, want.Reads = append(shared.Reads, want.Reads...), append(shared.Scans, want.Scans...), nil
		if slices.Contains(open, want.Key) {
			set, _ := m.linkedTo(want.Key, "keep")
			for _, key := range set {
				whole = whole && slices.ContainsFunc(specs, func(spec write) bool { return w.name(spec.key) == key })
			}
			settles, want.Reads = true, m.readsOf(want.Key, "set")
		}
		wants, items = append(wants, want), append(items, item)
	}
	builtOnBad := slices.ContainsFunc(w.log.readBy(shared), func(read ref) bool {
		settled := slices.Contains(open, read.Key) && slices.ContainsFunc(wants, func(c change) bool { return c.Key == read.Key })
		return !settled && m.tainted(read)
	})
	taken := whole && (!settles || !builtOnBad)
	c := w.with("Recant-After", w.latest)
	var done page
	var txn string
	switch {
	case len(items) == 1:
		done.Results = c.batch(items...)
		same(w.T, "the repair's error", done.Results[0].Error.Code, map[bool]string{false: "invalid"}[taken])
	case taken:
		r := c.transact(object{}, items...).ok()
		done, txn = decode[page](r), decode[committed](r).Txn
	default:
		c.transact(object{}, items...).fails("invalid")
	}
	if !taken {
		return
	}
	for i, want := range wants {
		want.Version, want.Time, want.Txn, want.Via = done.Results[i].Version, done.Results[i].Time, txn, rootSubject
		if want.Reads, want.Scans = append(want.Reads, shared.Reads...), shared.Scans; settles {
			want.Op, want.Rollback = "resolve", m.id
		}
		w.note(want)
	}
}

type conflictValues struct {
	Key            string `json:"key"`
	State          string `json:"state"`
	Before         raw    `json:"before"`
	Bad            raw    `json:"bad"`
	Current        raw    `json:"current"`
	CurrentVersion string `json:"current_version"`
	Merged         raw    `json:"merged"`
	NoMerge        string `json:"no_merge"`
}

func (c caller) conflictsWithValues(id string, pageRows int) (all []conflictValues) {
	c.Helper()
	for cursor := ""; ; {
		page := decode[struct {
			Conflicts []conflictValues `json:"conflicts"`
			Cursor    string           `json:"cursor"`
		}](c.listPage(rollbackPath(id)+"/conflicts", pageRows, cursor, "values", "true").ok())
		if all, cursor = append(all, page.Conflicts...), page.Cursor; cursor == "" {
			return all
		}
	}
}

// checkValues requires a list's values to be those of its conflicts' details.
func (c caller) checkValues(id string, pageRows int) {
	c.Helper()
	same(c.T, "the list with values", c.conflictsWithValues(id, pageRows), each(c.conflictKeys(id, bigPage), func(key string) conflictValues {
		return decode[conflictValues](c.call("GET", rollbackPath(id)+"/conflicts/"+url.PathEscape(key), nil).ok())
	}))
}

// repairing returns an item that sets a key from its present version, if it has one.
func (c caller) repairing(id, short string, value any) object {
	item := object{"op": "put", "key": c.name(short), "value": value, "resolves": id}
	if version := c.get(c.name(short)).Version; version != "" {
		item["if_version"] = version
	}
	return item
}

func (c caller) wantCodes(results []record, want ...string) {
	c.Helper()
	same(c.T, fmt.Sprintf("the codes of %+v", results), each(results, func(r record) string { return r.Error.Code }), want)
}

func (c caller) wantOpen(id string, want ...string) {
	c.Helper()
	same(c.T, "the open conflicts", c.conflictKeys(id, bigPage, "state", "open"), each(want, c.name))
}

// conflictsOn returns a rollback that has left a conflict on each key.
func (c caller) conflictsOn(keys ...string) (id string) {
	c.Helper()
	for _, key := range keys {
		c.spoilPremium(c.name(key), "ann", `{"tax":1}`)
	}
	return c.undo(c.everythingBy("job")).ID
}

func repairsNeedTheirRoles(c caller) {
	id := c.conflictsOn("a", "b", "c")
	a, b, fresh := c.repairing(id, "a", 1), c.repairing(id, "b", 1), c.repairing(id, "fresh", 1)
	for _, role := range []string{"reader", "writer", "auditor", "operator"} {
		holder := c.as(role, role)
		holder.put(c.name("a"), object{"value": 1, "if_version": a["if_version"], "resolves": id}).fails("forbidden")
		holder.transact(object{}, a, b).fails("forbidden")
		if listed := holder.listPage(rollbackPath(id)+"/conflicts", 10, "", "values", "true"); role == "auditor" {
			listed.ok()
		} else {
			listed.fails("forbidden")
		}
	}
	resolver := c.as("resolver", "resolver")
	resolver.checkValues(id, 2)
	resolver.call("POST", "/v1/write", object{"writes": []object{a, c.putting("fresh", 1)}}).fails("forbidden")
	resolver.transact(object{}, a, fresh).fails("forbidden")
	c.wantOpen(id, "a", "b", "c")

	c.wantCodes(resolver.batch(a, fresh), "", "forbidden")
	c.wantCodes(resolver.batch(c.repairing(id, "a", 2)), "forbidden")
	resolver.commit(b)
	c.get(c.name("fresh")).fails("not_found")
	c.wantCodes(c.as("both", "resolver", "writer").batch(c.repairing(id, "c", 1), fresh), "", "")
	c.wantOpen(id)
	same(c.T, "the op of a write with no conflict", c.history().newest(c.name("fresh")).Op, "put")
}

func repairsKeepToATokensPrefixes(c caller) {
	c.actingFor("job").commit(c.putting("in/linked", 1), c.putting("out/linked", 1))
	c.set(c.name("out/linked"), 2)
	id := c.conflictsOn("in/1", "out/1")
	narrow := c.granted(object{"subject": c.name("olga"), "roles": []string{"writer", "resolver"}, "prefixes": []string{c.name("in/")}})
	listed := each(narrow.conflictsWithValues(id, 1), func(v conflictValues) string { return v.Key })
	same(c.T, "the conflicts that it sees", listed, []string{c.name("in/1"), c.name("in/linked")})

	in, out := c.repairing(id, "in/linked", 0), c.repairing(id, "out/linked", 0)
	narrow.transact(object{}, in, out).fails("forbidden")
	results := narrow.batch(c.repairing(id, "in/1", 0), c.repairing(id, "out/1", 0), in)
	if c.wantCodes(results, "", "forbidden", "invalid"); strings.Contains(results[2].Error.Message, "out/") {
		c.Errorf("the refusal names a key beyond the token: %s", results[2].Error.Message)
	}
	c.wantOpen(id, "in/linked", "out/1", "out/linked")
}

func badRepairsChangeNothing(c caller) {
	key := c.name("k")
	seen := c.spoilPremium(key, "ann", `{"tax":1}`)
	id, before := c.plan(c.everythingBy("job")), c.history()
	c.put(key, object{"value": 1, "if_version": seen, "resolves": id}).fails("invalid")
	c.control(id, "start").ok()
	c.await(id, "complete")
	for _, other := range []any{"", "nonsense", "rb-0000000000000000", 7} {
		c.put(key, object{"value": 1, "if_version": seen, "resolves": other}).fails("invalid")
	}
	c.put(key, object{"value": 1, "overwrite": true, "resolves": id}).fails("invalid")
	c.patch(key, object{"patch": 1, "unconditional": true, "resolves": id}).fails("invalid")
	c.put(key, object{"value": 1, "resolves": id}).fails("exists")
	c.put(key, object{"value": 1, "if_version": before[key][0].Version, "resolves": id}).fails("version_mismatch")
	c.transact(object{"resolves": c.plan(c.everythingBy("ann"))}, c.repairing(id, "k", 1)).fails("invalid")
	c.call("PUT", "/v1/suspensions/"+url.PathEscape(c.name("job")), object{"reason": "a test"}).ok()
	c.wantCodes(c.actingFor("job").batch(c.repairing(id, "k", 1)), "actor_suspended")
	same(c.T, "the history", c.history(), before)
	c.wantOpen(id, "k")
}

// The conflict is settled by the time of the repeat, which alone would be refused.
func aRepairIsSafeToRepeat(c caller) {
	id := c.conflictsOn("a", "b", "c")
	resolver := c.as("resolver", "resolver").with("Idempotency-Key", "once")
	one, two := c.repairing(id, "a", 1), []object{c.repairing(id, "b", 1), c.repairing(id, "c", 1)}
	first, committed := resolver.batch(one), resolver.commit(two...)
	c.wantCodes(first, "")
	same(c.T, "a write's repeat", resolver.batch(one), first)
	same(c.T, "a transaction's", resolver.commit(two...), committed)
	same(c.T, "the resolves", len(c.audit(filter{Rollback: id})), 3)
}

func undoingARepairOpensItsConflicts(c caller) {
	id, fix := c.conflictsOn("a", "b", "edited", "gone"), c.actingFor("fix")
	gone := object{"op": "delete", "key": c.name("gone"), "if_version": c.get(c.name("gone")).Version, "resolves": id}
	c.wantCodes(fix.batch(c.repairing(id, "a", 1), c.repairing(id, "edited", 1), gone), "", "", "")
	fix.commit(c.repairing(id, "b", 1), c.repairing(id, "receipt", 1))
	c.patch(c.name("edited"), object{"patch": 2, "unconditional": true}).ok()
	c.wantOpen(id)

	undo := c.undo(c.everythingBy("fix")).ID
	c.wantOpen(id, "a", "b", "gone")
	c.wantValue(c.name("gone"), `{"premium":9,"tax":1}`)
	c.get(c.name("receipt")).fails("not_found")
	c.wantOpen(undo, "edited")
	c.wantCodes(c.batch(c.repairing(undo, "edited", 3)), "")
	c.wantOpen(undo)
	c.wantOpen(id, "a", "b", "edited", "gone")
}
