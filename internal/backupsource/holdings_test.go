package backupsource

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

func TestAttemptsAtOneCutDoNotCrowdOutAnotherBackup(t *testing.T) {
	s, err := store.Open(vfs.Default, t.TempDir(), []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	held := newHoldings()
	defer held.close()
	const running = 1
	held.add(0, running, s.Group(0).Pin(running))
	for cut := hlc.Timestamp(100); cut < 100+2*maxPins; cut++ {
		held.drop(0, cut-1)
		held.add(0, cut, s.Group(0).Pin(cut))
	}
	if held.renew(0, running, holdFor) == nil {
		t.Error("the running backup has lost its rows")
	}
}
