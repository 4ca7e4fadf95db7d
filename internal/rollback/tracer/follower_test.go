package tracer

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// sleeper returns the follower of a rollback that ended at 10.
func sleeper(s *Tracer, through hlc.Timestamp) *Follower {
	t := &Trace{tracer: s, groups: &groups{Tracer: s, pass: &pb.Pass{Id: "rb"}, targets: &pb.Targets{Select: &recantpb.Selector{Run: "job"}}}}
	t.saved.Through = through
	f := t.Follow(10)
	f.mustStep()
	return f
}

func quietReading(q request, after, upTo hlc.Timestamp) reading {
	w := &window{&trace.Prepared{Range: store.Range{After: after, UpTo: upTo}}, q.number, target.Labels{}, map[string]bool{}}
	return reading{[]*window{w}, upTo, uint64(upTo)}
}

func TestAFollowerSleepsOnlyThroughWhatWasCheckedForIt(t *testing.T) {
	for name, alter := range map[string]func(*window){
		"":              func(*window) {},
		"touched":       func(w *window) { w.touched["rb"] = true },
		"selected":      func(w *window) { w.labels.Add(&change.Change{Run: "job"}) },
		"never checked": func(w *window) { w.reading = 0 },
		"after a gap":   func(w *window) { w.After++ },
	} {
		s := &Tracer{recent: recent{followers: map[*Follower]bool{}}}
		f, undecided := sleeper(s, 10), sleeper(s, 9)
		q := s.recent.nextRequest()
		late, got := sleeper(s, 10), quietReading(q, 10, 20)
		if alter(got.windows[0]); name == "" {
			got.windows[0].After = 9
		}
		s.recent.deliver(q, got)
		if slept := f.trace.saved.Through == 20; slept != (name == "") || f.mustStep() == slept {
			t.Errorf("with a window %q, the trace is at %d", name, f.trace.saved.Through)
		}
		if late.trace.saved.Through != 10 || undecided.trace.saved.Through != 9 {
			t.Error("a trace slept through a window that was checked without its labels or its decisions")
		}
		if next := s.recent.nextRequest(); !slices.Equal(next.After, []uint64{10, 20}) || next.SavedBy != 0 {
			t.Errorf("a newcomer is at 10, and the next request is %v", next)
		}
	}
}

// The second window may have a change that read what the first one tainted.
func TestAWindowThatWasAskedForBeforeASaveIsNotSleptThrough(t *testing.T) {
	s := &Tracer{recent: recent{followers: map[*Follower]bool{}}}
	r, f := &s.recent, sleeper(s, 10)
	first := r.nextRequest()
	got := quietReading(first, 10, 20)
	got.windows[0].touched["rb"] = true
	r.deliver(first, got)

	second := r.nextRequest()
	f.trace.saved.Through, f.trace.saved.LastSpan = 20, 15
	if r.deliver(second, quietReading(second, 20, 30)); !f.mustStep() {
		t.Fatal("it slept through the second window")
	}
	third := r.nextRequest()
	if !f.mustStep() || third.SavedBy != 0 {
		t.Fatalf("the third request is %v, and the trace is at %d", third, f.trace.saved.Through)
	}
	f.trace.saved.Through = 30
	if r.deliver(third, quietReading(third, 30, 40)); f.mustStep() || f.trace.saved.Through != 40 {
		t.Error("it should sleep through the third window")
	}
}
