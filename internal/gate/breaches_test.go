package gate_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/guard/book"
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
