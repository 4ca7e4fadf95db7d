package review_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// line is one key's values by version: 1 is good, 2 is the target, and the rest are a clerk's.
type line func(version hlc.Timestamp) string

func (line) Change(version hlc.Timestamp) (*change.Change, error) {
	return &change.Change{Version: version, Prev: version - 1, Op: change.Patch, Actor: "clerk"}, nil
}

func (line) Floor() hlc.Timestamp { return 0 }

func (l line) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	return append(buf[:0], l(version)...), nil
}

func (l line) analyze(t *testing.T, head hlc.Timestamp) *review.Findings {
	t.Helper()
	return analyze(t, l, head)
}

func analyze(t *testing.T, h review.History, head hlc.Timestamp) *review.Findings {
	t.Helper()
	found, err := review.Analyze(h, func(c *change.Change) bool { return c.Version == 2 }, review.Case{
		Conflict: &recantpb.Conflict{Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED, State: recantpb.ConflictState_CONFLICT_STATE_OPEN},
		Head:     head, Onset: 2, Flagged: []store.Range{{After: 1, UpTo: head}},
	}, new(review.Buffers))
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestAVeryLongLineIsNotTakenForWhole(t *testing.T) {
	l := line(func(v hlc.Timestamp) string {
		return fmt.Sprintf(`{"premium":%d,"tax":%d}`, uint64(min(v, 2)), uint64(max(v, 2)))
	})
	onlyClerk := review.NewFilter(&recantpb.ConflictFilter{Actors: []string{"clerk"}, Match: recantpb.Match_MATCH_ONLY})
	whole := l.analyze(t, review.MaxChanges+1)
	if want := fmt.Sprintf(`{"premium":1,"tax":%d}`, review.MaxChanges+1); string(whole.Merged()) != want || !onlyClerk.PassesProfile(&whole.Profile) {
		t.Errorf("at the limit: %s, %+v", whole.Merged(), whole.Profile)
	}
	cut := l.analyze(t, review.MaxChanges+2)
	if cut.Merged() != nil || !strings.Contains(cut.NoMerge, "200,000 or more") || onlyClerk.PassesProfile(&cut.Profile) || !slices.Equal(cut.Fields, []string{review.Unread, "tax"}) {
		t.Errorf("past the limit: %s, %+v", cut.Merged(), cut.Profile)
	}
}

// tangled has an overwrite at 3, and another rollback's resolve at 4.
type tangled struct{ line }

func (l tangled) Change(version hlc.Timestamp) (*change.Change, error) {
	c, err := l.line.Change(version)
	if c.Overwrite = version == 3; version == 4 {
		c.Op = change.Resolve
	}
	return c, err
}

// The target changes f and removes g. An overwrite has g and lacks f, and a resolve undoes it.
func TestOnlyAFieldThatATargetRemovedCountsAsLeftOut(t *testing.T) {
	l := tangled{func(v hlc.Timestamp) string { return []string{`{"f":1,"g":1}`, `{"f":9}`, `{"g":2}`, `{"f":9}`}[v-1] }}
	if found := analyze(t, l, 4); string(found.Merged()) != `{"f":1,"g":1}` {
		t.Errorf("got %s, and %q", found.Merged(), found.NoMerge)
	}
}

func TestNoMergeThatWouldBeTooLarge(t *testing.T) {
	half := strings.Repeat("x", recantpb.MaxValueBytes/2)
	l := line(func(v hlc.Timestamp) string {
		return []string{`{"a":"` + half + `"}`, `{}`, `{"b":"` + half + `"}`}[v-1]
	})
	if found := l.analyze(t, 3); found.Merged() != nil || !strings.Contains(found.NoMerge, "too large") {
		t.Errorf("got %d bytes, and %q", len(found.Merged()), found.NoMerge)
	}
}
