package cluster

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/format"
)

func TestAFormatThatWasShownOutlastsTheLayoutsFromBeforeIt(t *testing.T) {
	first := &Layout{Version: 1}
	view := NewView(first)
	view.Shown(format.Newest)
	view.Shown(format.Previous)
	view.Offer(&Layout{Version: 2})
	if got := view.Layout(); got.Version != 2 || got.ActiveFormat() != format.Newest || first.Format != 0 {
		t.Errorf("layout %d is in format %d, and the first in %d", got.Version, got.ActiveFormat(), first.Format)
	}
}
