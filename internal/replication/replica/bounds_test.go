package replica

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestNothingIsProposedThatPeersCannotTake(t *testing.T) {
	r := rebooted(t)
	w, row := r.store.NewWriter(), make([]byte, maxFragmentBytes)
	codeFor := func(size int) recantpb.Code {
		w.Begin(1)
		return recantpb.CodeOf(r.withinBounds(Foreground, w, func(w *store.Writer) error {
			w.SetIndexRow(&fieldindex.Index{}, row[:size], nil)
			return nil
		}))
	}
	if large, small := codeFor(len(row)), codeFor(recantpb.MaxUnitIndexBytes+recantpb.MaxTransactionPageBytes); large != recantpb.Code_CODE_TOO_LARGE || small != 0 {
		t.Errorf("too large a fragment got %v, and that of the largest unit %v", large, small)
	}
	r.host.proposedBytes.Store(maxProposedBytes[Foreground] + 1)
	if code := codeFor(1); code != recantpb.Code_CODE_OVERLOADED {
		t.Errorf("one that waited for the lock while the backlog filled got %v", code)
	}
}
