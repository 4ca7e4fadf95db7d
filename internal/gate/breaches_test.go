package gate_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARefusalLeavesNoRowForItsActor(t *testing.T) {
	w := after(t, func(*store.Writer) {})
	if err := gate.Of(w).NoteOutcome(&recantpb.Error{Guard: "gone", Breach: &recantpb.GuardBreach{Actor: "ann", Mode: book.Refuse}}); err != nil {
		t.Fatal(err)
	}
	if row, err := w.Row(store.Suspensions, "ann"); row != nil || err != nil {
		t.Errorf("the table that is held in memory has %v, %v", row, err)
	}
}

// oneGroup is a node with some guards.
type oneGroup struct {
	gate.Node
	guards book.Book
}

func (n oneGroup) Open([]byte) (book.Book, error) { return n.guards, nil }

func TestAllTheRulesOfAWriteShareABound(t *testing.T) {
	value := []byte("[" + strings.Repeat("1,", 500_000) + "1]")
	for guards, want := range map[int]recantpb.Code{1: recantpb.Code_CODE_UNSPECIFIED, recantpb.MaxGuardsOnKey: recantpb.Code_CODE_TOO_LARGE} {
		w := after(t, func(w *store.Writer) { gate.SetGuards(&guardpb.Order{Version: 1, List: []byte("{}")}, w.SetRow) })
		sound := &recantpb.Guard{Prefix: new(""), Rule: "after.all(n, n >= 0 && n < 10)", Mode: book.Suspend}
		gate.Equip(w, oneGroup{guards: book.Of(slices.Repeat([]*recantpb.Guard{sound}, guards))})
		refusal, err := gate.Of(w).AdmitValues(gate.Proposal{Op: change.Put, Key: "a", Actor: "job", Value: value})
		if err != nil || refusal.GetCode() != want || refusal.GetBreach() != nil {
			t.Errorf("under %d guards: %v, %v", guards, refusal, err)
		}
	}
}
