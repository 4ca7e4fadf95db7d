package cluster

import "testing"

func TestAFormatThatWasShownOutlastsTheLayoutsFromBeforeIt(t *testing.T) {
	first := &Layout{Version: 1}
	view := NewView(first)
	view.Shown(Format4)
	view.Shown(Format3)
	view.Offer(&Layout{Version: 2})
	if got := view.Layout(); got.Version != 2 || got.ActiveFormat() != Format4 || first.Format != 0 {
		t.Errorf("layout %d is in format %d, and the first in %d", got.Version, got.ActiveFormat(), first.Format)
	}
}
