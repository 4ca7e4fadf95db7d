package trace

import (
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
)

// A transaction's change is stored after its commit time, so a scan as of a time below that version can still show it.
func TestAScanOfTheReplacedVersionMakesNoJump(t *testing.T) {
	spansWith := func(scans ...change.Scan) []span {
		w := newWorld(1, plenty, 0)
		w.add(&entry{change.Change{Key: "k", Version: 15, Txn: change.TxnID{Commit: 10}}, Target})
		w.add(&entry{change.Change{Key: "k", Version: 20, Prev: 15, Op: change.Resolve, Scans: scans}, Edit | Drawing})
		w.saveThrough(t, 100)
		return w.historyOf(t, "k", 100).spans
	}
	if got, want := spansWith(change.Scan{Prefix: "k", AsOf: 12}), spansWith(); !slices.Equal(got, want) || len(want) != 2 {
		t.Errorf("the spans are %+v with the scan, and %+v without", got, want)
	}
}
