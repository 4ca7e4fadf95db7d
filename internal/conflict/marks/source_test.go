package marks

import (
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func isMarked(m *Marks, key string) bool {
	records := []*recantpb.Record{{Key: key}}
	spilled := m.Annotate(records)
	return len(records[0].OpenConflicts)+len(spilled) > 0
}

func TestASourceGoesByTheLatestSpanUpToItsWatermark(t *testing.T) {
	m, key := New(NewRoom(1<<20)), []byte("k")
	s := NewSource(m, "rb", 10)
	for i, step := range []struct {
		do   func()
		want bool
	}{
		{func() { s.Span(key, 9, true); s.Reach(11, func() {}) }, false}, // a repeat of what it began with
		{func() { s.Span(key, 30, false); s.Span(key, 15, true); s.Span(key, 12, false) }, false},
		{func() { s.Reach(20, func() {}) }, true},
		{func() { s.Reach(30, func() {}) }, false},
		{func() { s.Span(key, 35, true); s.Reach(40, func() {}) }, true},
		{func() { s.Resolve("k", 60) }, false},
		{func() { s.Span(key, 45, true); s.Reach(50, func() {}) }, false}, // the trace has yet to come to the resolve
		{func() { s.Span(key, 60, true); s.Reach(60, func() {}) }, true},  // which settled nothing
		{func() { s.Resolve("k", 60) }, true},
	} {
		if step.do(); isMarked(m, "k") != step.want {
			t.Errorf("after step %d the key is marked: %t", i, !step.want)
		}
	}
	if len(s.opened)+len(s.closed)+len(s.resolved) > 0 {
		t.Errorf("it still holds %v, %v and %v", s.opened, s.closed, s.resolved)
	}
}

func TestSharedMarksLastUntilTheirLastHolderClosesThem(t *testing.T) {
	room := NewRoom(1 << 10)
	m := New(room)
	parent := NewSource(m, "rb", 10)
	parent.Resolve("settled", 30)
	parent.Found("open", true)
	parent.Found("settled", true)
	parent.Flush()
	heir := parent.Inherit()
	m.Share()
	m.Close()
	heir.Span([]byte("settled"), 15, true)
	if heir.Reach(20, func() {}); !isMarked(m, "open") || isMarked(m, "settled") || m.Spilled() {
		t.Errorf("the heir has %v, and has spilled %v", m.listOf, m.spilled)
	}
	if m.Close(); m.Share() || room.marks.Load() != 2*room.half {
		t.Errorf("once closed, they leave %d bytes", room.marks.Load())
	}
}
