package cluster

import "testing"

func TestASeamGetsOneGapAndTheNextEpoch(t *testing.T) {
	l := &Layout{Shards: 8, Format: Supported.Newest}
	l.Inherit([]Gap{{Epoch: 2, After: 1, UpTo: 2}})
	if l.CloseSeam(5); l.CheckSeam() != nil || len(l.Gaps) != 1 {
		t.Fatalf("with no seam, the layout says %v and has the gaps %v", l.CheckSeam(), l.Gaps)
	}
	if l.OpenSeam(10); l.CheckSeam() == nil || l.EpochAfter(0) != 4 {
		t.Fatalf("with no gap yet, the layout says %v, and its first recovery is %d", l.CheckSeam(), l.EpochAfter(0))
	}
	l.CloseSeam(20)
	l.CloseSeam(30)
	if want := (Gap{Epoch: 3, LastShard: 7, After: 10, UpTo: 20}); l.CheckSeam() != nil || len(l.Gaps) != 2 || l.SeamGap() != want {
		t.Errorf("the layout says %v and has the gaps %v, and should add only %v", l.CheckSeam(), l.Gaps, want)
	}
}
