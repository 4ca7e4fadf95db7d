package target

import (
	"runtime"
	"testing"
	"time"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

func TestEqualTargetsAreKeptOnceAndOnlyWhileInUse(t *testing.T) {
	share := func(key string, cut uint64) *Shared {
		return Share(&pb.Targets{Select: &selector{Keys: []string{key}}, Cut: cut})
	}
	first := share("a", 1)
	runtime.GC()
	if share("a", 1) != first || share("b", 1) == first || share("a", 2) == first {
		t.Fatal("targets are shared other than by their selector and cut")
	}
	for began, kept := time.Now(), true; kept; time.Sleep(time.Millisecond) {
		runtime.GC()
		kept = false
		for range shared.Range {
			kept = true
		}
		if time.Since(began) > time.Minute {
			t.Fatal("targets that nobody uses are still kept")
		}
	}
}
