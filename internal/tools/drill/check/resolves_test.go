package check

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

// mergeDay is one record that is spoilt, edited in another section, and merged.
func mergeDay() *story {
	s := &story{records: map[Ref]policy.Record{}, export: Listing{Complete: true}}
	good := s.write(edited, clerk)
	spoilt := data.Sections(uint32(edited), policy.Edit(s.clock))
	bad := s.write(edited, badJob)
	for data.Sections(uint32(edited), policy.Edit(s.clock))&spoilt != 0 {
		s.call()
	}
	current := s.write(edited, clerk)
	r := &Rollback{Actor: badJob, Outcomes: []KeyOutcome{{edited, Conflicted}}, AtCompletion: Counts{Targets: 1, Keys: 1, Conflict: 1}}
	r.AtRest = Counts{Targets: 1, Keys: 1, Conflict: 1, Resolved: 1}
	s.undo(r)

	r.Merge = &Merge{AsOf: s.now(), Call: s.call(), Counts: MergeCounts{Resolved: 1}}
	s.resolve(s.records[current].With(spoilt, s.records[good]), good)
	r.Merge.Done = s.call().Done
	s.list(r, Conflict{Key: edited, Because: bad, Resolved: true})
	return s
}

func (s *story) resolve(to policy.Record, source Ref) {
	c := Change{Key: source.Key, Actor: operator, Op: Resolve, Rollback: 1}
	s.add(&c, to, []Ref{source})
	s.resolves = append(s.resolves, c)
}

func TestWrongMergesAreCaught(t *testing.T) {
	if v := mergeDay().judge(); v.Violations() != 0 {
		t.Fatalf("a right merge gives %+v", v.Examples)
	}
	for name, c := range map[string]struct {
		spoil func(*story)
		want  Violation
	}{
		"twice":               {func(s *story) { s.resolve(s.records[s.heads[edited]], s.version(edited, 0)) }, DoubleResolve},
		"past what was seen":  {func(s *story) { s.rollbacks[0].Merge.AsOf = s.version(edited, 1).Version }, WrongResolve},
		"reported as skipped": {func(s *story) { s.rollbacks[0].Merge.Skipped = map[Key]bool{edited: true} }, WrongResolve},
		"miscounted":          {func(s *story) { s.rollbacks[0].Merge.Counts.Changed++ }, WrongCount},
		"still open":          {func(s *story) { s.rollbacks[0].Lists[0].Conflicts[0].Resolved = false }, WrongConflict},
		"the bad value kept":  {func(s *story) { s.export.Rows[3].Value = s.export.Rows[2].Value }, WrongValue},
	} {
		s := mergeDay()
		c.spoil(s)
		if v := s.judge(); v.Counts[c.want] == 0 {
			t.Errorf("%s: got %+v, want %s", name, v.Examples, c.want)
		}
	}
}
