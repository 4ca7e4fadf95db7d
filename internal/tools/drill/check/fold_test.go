package check

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

// longPast is the bad day's start, after many edits of each key. Only the key spared is sampled.
func longPast() (s *story, folded int) {
	s = &story{records: map[Ref]policy.Record{}, export: Listing{Complete: true}}
	for range 20 {
		for k := range keyCount {
			s.write(k, clerk)
		}
	}
	good := s.heads
	s.write(spared, badJob)
	s.write(edited, badJob)
	bad := s.heads
	s.write(edited, clerk)
	cause := s.write(built, clerk, bad[spared])
	s.write(built, clerk)
	s.write(chained, clerk, cause)
	s.write(clean, clerk, good[spared])
	folded, s.reads = len(s.writes), nil

	r := &Rollback{Actor: badJob, Outcomes: []KeyOutcome{{edited, Conflicted}}}
	r.AtCompletion = Counts{Targets: 2, Keys: 2, Reverted: 1, Conflict: 1}
	r.AtRest = Counts{Targets: 2, Keys: 2, Reverted: 1, Conflict: 1, Derived: 3, Open: 4}
	s.undo(r, good[spared])
	s.write(late, clerk, bad[edited])
	s.list(r, Conflict{Key: edited}, Conflict{Key: built, Derived: true, Because: bad[spared]},
		Conflict{Key: chained, Derived: true, Because: cause}, Conflict{Key: late, Derived: true, Because: bad[edited]})
	for _, head := range s.heads {
		s.read(head)
	}
	return s, folded
}

func (s *story) judgeFolded(folded int) Verdict {
	l := NewLog(data, int(keyCount))
	l.Fold(badJob, int(keyCount))
	l.AddWrites(s.writes[:folded]...)
	l.Unfold()
	s.writes = s.writes[folded:]
	return s.judgeWith(l)
}

func TestAFoldedHistoryPasses(t *testing.T) {
	s, folded := longPast()
	v := s.judgeFolded(folded)
	// Five keys lose all but the last of their 20 first changes, and clean loses that one too.
	if want := 5*19 + 1; v.Violations() != 0 || v.FoldedChanges != want || v.FoldedRows != want || v.Changes+want != len(s.export.Rows) {
		t.Errorf("%+v", v)
	}
}

func TestObjectionsToAFoldedHistory(t *testing.T) {
	dropRow := func(s *story, r Ref) {
		s.export.Rows = slices.DeleteFunc(s.export.Rows, func(row Row) bool { return row.Version == r.Version })
	}
	list := func(s *story) *[]Conflict { return &s.rollbacks[0].Lists[0].Conflicts }
	for _, test := range []struct {
		name  string
		want  Violation
		spoil func(s *story)
	}{
		{"a sampled key's old change is lost", LostWrite, func(s *story) { dropRow(s, s.version(spared, 3)) }},
		{"a tainted change is lost", LostWrite, func(s *story) { dropRow(s, s.version(built, 20)) }},
		{"a folded key has other bytes", WrongValue, func(s *story) { s.reads[len(s.reads)-2].Value++ }},
		{"a folded write replaces an old version", LostWrite, func(s *story) { s.writes[40].Prev = s.version(clean, 0).Version }},
		{"a folded write is below what it read", EffectBeforeCause, func(s *story) { s.writes[40].Reads = []Ref{s.version(late, 19)} }},
		{"a folded row is outside the filter", WrongPage, func(s *story) {
			s.export.Rows, s.export.Complete, s.export.Actor = s.export.Rows[10:11], false, badJob
		}},
		{"a chain is not followed", MissedConflict, func(s *story) { *list(s) = slices.Delete(*list(s), 2, 3) }},
		{"a folded key is listed", FalseConflict, func(s *story) { *list(s) = slices.Insert(*list(s), 3, Conflict{Key: clean, Derived: true}) }},
		{"a revert restores an older version", WrongRevert, func(s *story) { s.reverts[0].Restores = s.version(spared, 3).Version }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, folded := longPast()
			test.spoil(s)
			if v := s.judgeFolded(folded); v.Counts[test.want] == 0 {
				t.Errorf("no objection of %q among %+v", test.want, v.Examples)
			}
		})
	}
}

// BenchmarkFold logs and judges the profile long's history: 100 million changes of 10 million records, of which
// 0.28% are bad. It reports the memory that the process has taken.
func BenchmarkFold(b *testing.B) {
	const keys, changes, sampleEvery, badEvery = 10_000_000, 110_000_000, 112, 357
	for b.Loop() {
		l, random, heads := NewLog(policy.Small(1), keys), rand.New(rand.NewPCG(1, 1)), make([]Version, keys)
		l.Fold(badJob, sampleEvery)
		for n := range changes {
			k := Key(n % keys)
			w := Write{Change: Change{Key: k, Version: Version(n + 1), Prev: heads[k], Op: Patch, Edit: policy.Edit(n), Actor: clerk}}
			if n < keys {
				w.Op = Put
			} else if n%badEvery == 0 {
				w.Actor = badJob
			}
			if w.Op == Patch && random.IntN(2) == 0 {
				w.Reads = []Ref{{1, heads[1]}}
			}
			heads[k] = w.Version
			l.AddWrites(w)
		}
		l.Unfold()
		if v := Sum(l.Judge()); v.Violations() != 0 || v.Changes+v.FoldedChanges != changes {
			b.Fatalf("%+v", v)
		}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.Sys)/1e9, "GB")
}
