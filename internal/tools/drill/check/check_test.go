package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

const (
	data = policy.Seed(9)

	clerk, badJob, operator Actor = 1, 2, 3
)

// The keys of the bad day.
const (
	spared  Key = iota // v b, reverted
	edited             // v b h
	built              // v h, where h read spared's b
	chained            // v h, where h read built's h
	clean              // v h, where h read spared's v
	late               // v b, reverted, then h which read b
	keyCount
)

// story is what a correct cluster would tell its clients. A test spoils one part before judging it.
type story struct {
	clock     Tick
	records   map[Ref]policy.Record
	heads     [keyCount]Ref
	writes    []Write
	reverts   []Change
	resolves  []Change
	reads     []Read
	export    Listing
	rollbacks []*Rollback
}

func (s *story) call() Call {
	s.clock += 2
	return Call{s.clock - 1, s.clock}
}

func (s *story) now() Version { return Version(s.clock) * 10 }

func (s *story) value(r Ref) []byte {
	record := s.records[r]
	return record.AppendJSON(nil)
}

// add appends c to history, where the export and a read see it.
func (s *story) add(c *Change, record policy.Record, reads []Ref) Ref {
	c.Call = s.call()
	c.Version, c.Prev = s.now(), s.heads[c.Key].Version
	if c.Prev != 0 {
		reads = append(slices.Clone(reads), s.heads[c.Key])
	}
	s.records[c.ref()], s.heads[c.Key] = record, c.ref()
	s.export.Rows = append(s.export.Rows, NewRow(*c, reads, s.value(c.ref())))
	s.export.AsOf = c.Version
	s.read(c.ref())
	return c.ref()
}

func (s *story) read(r Ref) {
	s.reads = append(s.reads, Read{Key: r.Key, Version: r.Version, Value: HashOf(s.value(r)), Call: s.call()})
}

func (s *story) write(k Key, by Actor, reads ...Ref) Ref {
	w := Write{Change: Change{Key: k, Actor: by, Op: Put}, Reads: reads, After: s.now()}
	record := data.Record(uint32(k))
	if s.heads[k].Version != 0 {
		w.Op, w.Edit = Patch, policy.Edit(s.clock)
		record, _ = data.Apply(nil, s.records[s.heads[k]], uint32(k), w.Edit)
	}
	written := s.add(&w.Change, record, reads)
	s.writes = append(s.writes, w)
	return written
}

func (s *story) revert(by RollbackID, to Ref) {
	c := Change{Key: to.Key, Actor: operator, Op: Revert, Rollback: by, Restores: to.Version}
	s.add(&c, s.records[to], nil)
	s.reverts = append(s.reverts, c)
}

// undo runs a rollback that restores the given versions.
func (s *story) undo(r *Rollback, restores ...Ref) {
	r.StartedBy, r.Cut, r.Sent = operator, s.now(), s.call().Sent
	s.rollbacks = append(s.rollbacks, r)
	for _, to := range restores {
		s.revert(RollbackID(len(s.rollbacks)), to)
		r.Outcomes = append(r.Outcomes, KeyOutcome{to.Key, Reverted})
	}
	r.Done = s.call().Done
}

func (s *story) list(r *Rollback, conflicts ...Conflict) {
	r.Lists = append(r.Lists, ConflictList{AsOf: s.now(), Conflicts: conflicts})
}

func (s *story) version(k Key, n int) Ref {
	var versions []Ref
	for _, row := range s.export.Rows {
		if row.Key == k {
			versions = append(versions, Ref{k, row.Version})
		}
	}
	return versions[n]
}

func (s *story) lastList() *ConflictList { return &s.rollbacks[0].Lists[1] }

func badDay() *story {
	s := &story{records: map[Ref]policy.Record{}, export: Listing{Complete: true}}
	for k := range keyCount {
		s.write(k, clerk)
	}
	good := s.heads
	for _, k := range []Key{spared, edited, late} {
		s.write(k, badJob)
	}
	bad := s.heads
	s.write(edited, clerk)
	s.write(chained, clerk, s.write(built, clerk, bad[spared]))
	s.write(clean, clerk, good[spared])

	r := &Rollback{Actor: badJob, Outcomes: []KeyOutcome{{edited, Conflicted}}}
	r.AtCompletion = Counts{Targets: 3, Keys: 3, Reverted: 2, Conflict: 1}
	r.AtRest = Counts{Targets: 3, Keys: 3, Reverted: 2, Conflict: 1, Derived: 3, Open: 4}
	s.undo(r, good[spared], good[late])
	conflicts := []Conflict{
		{Key: edited, Because: bad[edited]},
		{Key: built, Derived: true, Because: bad[spared]},
		{Key: chained, Derived: true, Because: s.heads[built]},
	}
	s.list(r, slices.Clone(conflicts)...)
	s.write(late, clerk, bad[late])
	s.list(r, append(conflicts, Conflict{Key: late, Derived: true, Because: bad[late]})...)
	return s
}

func (s *story) judge() Verdict { return s.judgeWith(NewLog(data, int(keyCount))) }

func (s *story) judgeWith(l *Log) Verdict {
	l.AddWrites(s.writes...)
	l.AddReads(s.reads...)
	l.AddListing(&s.export)
	for _, r := range s.rollbacks {
		l.AddRollback(r)
	}
	for _, c := range s.resolves {
		l.AddResolve(c)
	}
	for _, c := range s.reverts {
		l.AddRevert(c)
	}
	return Sum(l.Judge())
}

func TestRightAnswersPass(t *testing.T) {
	s := badDay()
	v := s.judge()
	if v.Violations() != 0 || v.Changes != len(s.export.Rows) || v.Conflicts != 7 {
		t.Errorf("%+v", v)
	}
}

func TestACancelledRollbackIsHeldToItsRevertsAlone(t *testing.T) {
	for _, test := range []struct {
		name     string
		restores func(s *story) []Ref
		want     Violation
	}{
		{"no revert", func(*story) []Ref { return nil }, ""},
		{"one of two", func(s *story) []Ref { return []Ref{s.version(spared, 0)} }, ""},
		{"a revert of a conflict", func(s *story) []Ref { return []Ref{s.version(edited, 0)} }, WrongRevert},
		{"one twice", func(s *story) []Ref { return []Ref{s.version(spared, 0), s.version(spared, 0)} }, DoubleRevert},
	} {
		s := &story{records: map[Ref]policy.Record{}, export: Listing{Complete: true}}
		for _, by := range []Actor{clerk, badJob} {
			for _, k := range []Key{spared, edited, late} {
				s.write(k, by)
			}
		}
		s.write(edited, clerk)
		r := &Rollback{Actor: badJob, Cancelled: true}
		s.undo(r, test.restores(s)...)
		r.Outcomes = nil
		if v := s.judge(); test.want == "" && v.Violations() != 0 || test.want != "" && v.Counts[test.want] != 1 {
			t.Errorf("%s: %+v", test.name, v.Examples)
		}
	}
}

func TestUndoOfAnUndoPasses(t *testing.T) {
	s := badDay()
	redo := &Rollback{Undoes: 1, Outcomes: []KeyOutcome{{late, Conflicted}}}
	redo.AtCompletion = Counts{Targets: 2, Keys: 2, Reverted: 1, Conflict: 1}
	redo.AtRest = Counts{Targets: 2, Keys: 2, Reverted: 1, Conflict: 1, Open: 1}
	s.undo(redo, s.version(spared, 1))
	s.list(redo, Conflict{Key: late, Because: s.version(late, 2)})

	again := &Rollback{Actor: badJob, Outcomes: []KeyOutcome{{edited, Conflicted}, {late, AlreadyUndone}}}
	again.AtCompletion = Counts{Targets: 3, Keys: 3, Reverted: 1, Conflict: 1, AlreadyUndone: 1}
	again.AtRest = Counts{Targets: 3, Keys: 3, Reverted: 1, Conflict: 1, AlreadyUndone: 1, Derived: 3, Open: 4}
	s.undo(again, s.version(spared, 0))
	s.list(again, s.lastList().Conflicts...)

	if v := s.judge(); v.Violations() != 0 {
		t.Errorf("%+v", v.Examples)
	}
}

func TestAnAuditOfOneKeyMayMissOnlyAWriteInFlight(t *testing.T) {
	for _, inFlight := range []bool{true, false} {
		s := badDay()
		last := s.heads[clean].Version
		s.write(built, clerk)
		audit := Listing{Query: Query{Keys: []Key{clean}}, Complete: true, AsOf: last - 1, Acknowledged: s.now(), Sent: s.call().Sent}
		for _, row := range s.export.Rows {
			if row.Key == clean && row.Version < last {
				audit.Rows = append(audit.Rows, row)
			}
		}
		s.export = audit
		if inFlight {
			s.reads = slices.DeleteFunc(s.reads, func(r Read) bool { return r.Version == last })
			s.writes[slices.IndexFunc(s.writes, func(w Write) bool { return w.Version == last })].Done = s.call().Done
		}
		if v := s.judge(); inFlight && v.Violations() != 0 || !inFlight && v.Counts[LostWrite] != 1 {
			t.Errorf("in flight %v: %+v", inFlight, v.Examples)
		} else if asOf := fmt.Sprintf("as_of is %016x", audit.AsOf); !inFlight && !strings.Contains(v.Examples[0].Detail, asOf) {
			t.Errorf("%q does not say that its %s", v.Examples[0].Detail, asOf)
		}
	}
}

func TestObjections(t *testing.T) {
	for _, test := range []struct {
		name  string
		want  Violation
		spoil func(s *story)
	}{
		{"history lacks an acknowledged write", LostWrite, func(s *story) { s.export.Rows = slices.Delete(s.export.Rows, 7, 8) }},
		{"a first page skips a row", LostWrite, func(s *story) {
			s.export.Rows, s.export.Complete = slices.Delete(s.export.Rows[:5], 2, 3), false
		}},
		{"an unfinished audit goes on with other parts' rows only", LostWrite, func(s *story) {
			s.export.Last, s.export.Rows, s.export.Complete = s.export.Rows[5].Version, s.export.Rows[:4], false
		}},
		{"an audit stops below an earlier acknowledgement", LostWrite, func(s *story) {
			s.export.Acknowledged, s.export.AsOf, s.export.Rows = s.export.AsOf, s.export.Rows[4].Version, s.export.Rows[:5]
		}},
		{"two writes win on one version", LostWrite, func(s *story) {
			s.heads[clean] = s.version(clean, 0)
			s.write(clean, clerk)
		}},
		{"a record vanishes", LostWrite, func(s *story) { s.reads = append(s.reads, Read{Key: clean, Call: s.call()}) }},
		{"a cut misses an acknowledged write", LostWrite, func(s *story) { s.rollbacks[0].Acknowledged = s.now() }},
		{"a refused write is in history", PhantomWrite, func(s *story) { s.writes = s.writes[:len(s.writes)-1] }},
		{"a read has other bytes", WrongValue, func(s *story) { s.reads[8].Value++ }},
		{"an audit has other bytes", WrongValue, func(s *story) { s.export.Rows[8].Value++ }},
		{"a revert has the wrong bytes", WrongValue, func(s *story) {
			s.export.Rows[len(s.export.Rows)-2] = NewRow(s.reverts[1], nil, s.value(s.version(late, 1)))
		}},
		{"an audit names another actor", WrongRecord, func(s *story) { s.writes[0].Actor = operator }},
		{"an audit drops a declared read", WrongRecord, func(s *story) { s.writes[9].Reads = []Ref{s.version(clean, 0)} }},
		{"a read misses a write", StaleRead, func(s *story) { s.read(s.version(clean, 0)) }},
		{"a read misses a complete rollback", StaleRead, func(s *story) {
			s.reads = nil
			s.read(s.version(spared, 1))
		}},
		{"a read goes back on another read", StaleRead, func(s *story) {
			s.write(clean, clerk)
			s.read(s.version(clean, 1))
			s.writes[len(s.writes)-1].Done = s.call().Done
		}},
		{"a change is below what it read", EffectBeforeCause, func(s *story) { s.writes[9].Reads = []Ref{s.heads[late]} }},
		{"a change is below its client's token", EffectBeforeCause, func(s *story) { s.writes[9].After = s.now() }},
		{"an audit shows an effect first", EffectBeforeCause, func(s *story) { slices.Reverse(s.export.Rows[10:12]) }},
		{"an audit repeats a row", WrongPage, func(s *story) { s.export.Rows = slices.Insert(s.export.Rows, 3, s.export.Rows[3]) }},
		{"an audit ignores its filter", WrongPage, func(s *story) { s.export.Actor = clerk }},
		{"a key is reverted twice", DoubleRevert, func(s *story) { s.revert(1, s.version(spared, 0)) }},
		{"a revert erases an edit", WrongRevert, func(s *story) { s.revert(1, s.version(edited, 0)) }},
		{"a revert restores the bad value", WrongRevert, func(s *story) { s.reverts[0].Restores = s.reverts[0].Prev }},
		{"a revert is missing", MissedRevert, func(s *story) { s.reverts = s.reverts[1:] }},
		{"an outcome is misreported", WrongOutcome, func(s *story) { s.rollbacks[0].Outcomes[0].Outcome = AlreadyUndone }},
		{"a count is off", WrongCount, func(s *story) { s.rollbacks[0].AtRest.Derived-- }},
		{"an edited key is not listed", MissedConflict, func(s *story) { s.lastList().Conflicts = s.lastList().Conflicts[1:] }},
		{"a chain is not followed", MissedConflict, func(s *story) { s.lastList().Conflicts = slices.Delete(s.lastList().Conflicts, 2, 3) }},
		{"a late write is not listed", MissedConflict, func(s *story) { s.lastList().Conflicts = s.lastList().Conflicts[:3] }},
		{"a reader of a good value is listed", FalseConflict, func(s *story) {
			s.lastList().Conflicts = slices.Insert(s.lastList().Conflicts, 3, Conflict{Key: clean, Derived: true})
		}},
		{"a conflict has the wrong kind", WrongConflict, func(s *story) { s.lastList().Conflicts[0].Derived = true }},
		{"a conflict blames what it did not read", WrongConflict, func(s *story) { s.lastList().Conflicts[2].Because = s.version(spared, 1) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := badDay()
			test.spoil(s)
			if v := s.judge(); v.Counts[test.want] == 0 {
				t.Errorf("no objection of %q among %+v", test.want, v.Examples)
			}
		})
	}
}

func TestCountsAreCheckedOverAllParts(t *testing.T) {
	for _, extra := range []int{0, 1} {
		var first, second Tally
		first.Reported.AtCompletion.Reverted, first.Reported.AtRest.Open, first.Reported.Merge.Changed = 5, 7, 9
		first.Found.AtCompletion.Reverted, first.Found.AtRest.Open, first.Found.Merge.Changed = 2, 3, 4
		second.Found.AtCompletion.Reverted, second.Found.AtRest.Open, second.Found.Merge.Changed = 3, 4+extra, 5
		v := Sum(Finding{Tallies: []Tally{first}}, Finding{Verdict{Counts: map[Violation]int{LostWrite: 2}}, []Tally{second}})
		if v.Counts[WrongCount] != extra || v.Counts[LostWrite] != 2 {
			t.Errorf("with %d more open conflicts than reported: %v", extra, v.Counts)
		}
	}
}

// BenchmarkJudge times a log of the size that a fast standard run leaves: 15 million changes, each
// with two reads and an audit row.
func BenchmarkJudge(b *testing.B) {
	const keys, rounds = 1_000_000, 15
	values := make([][rounds]Hash, keys)
	inParallel(keys, func(k int) {
		record, doc := data.Record(uint32(k)), []byte(nil)
		for round := range rounds {
			record, _ = data.Apply(nil, record, uint32(k), policy.Edit(round))
			doc = record.AppendJSON(doc[:0])
			values[k][round] = HashOf(doc)
		}
	})
	for b.Loop() {
		b.StopTimer()
		l := NewLog(data, keys)
		random := rand.New(rand.NewPCG(1, 1))
		heads := make([]Read, keys)
		listing := &Listing{}
		for n := range keys * rounds {
			k, round := Key(n%keys), n/keys
			for _, r := range []Read{heads[k], heads[random.IntN(keys)]} {
				if r.Call = (Call{l.Now(), l.Now()}); r.Version != 0 {
					l.AddReads(r)
				}
			}
			c := Change{Key: k, Version: Version(n + 1), Prev: heads[k].Version, Op: Patch, Edit: policy.Edit(round), Actor: clerk, Call: Call{l.Now(), l.Now()}}
			l.AddWrites(Write{Change: c})
			heads[k] = Read{Key: k, Version: c.Version, Value: values[k][round]}

			row := NewRow(c, []Ref{{k, c.Prev}}[:min(round, 1)], nil)
			row.Value, listing.AsOf = heads[k].Value, c.Version
			if listing.Rows = append(listing.Rows, row); len(listing.Rows) == keys/10 {
				l.AddListing(listing)
				listing = &Listing{Query: Query{From: c.Version + 1}}
			}
		}
		b.StartTimer()
		if v := Sum(l.Judge()); v.Violations() != 0 || v.Rows != keys*rounds {
			b.Fatalf("%+v", v)
		}
	}
}
