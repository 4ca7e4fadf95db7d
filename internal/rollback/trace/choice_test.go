package trace

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

const burstGroups, burstKeys, burstsEnd = 16, 1600, 3 * burstKeys

// burstingWorld has a target on every key. Then one group after another has an event of some kind on each of its keys.
func burstingWorld(kind Kind) (w *world, windows *int) {
	w, windows = newWorld(burstGroups, 10, 0), new(int)
	version := hlc.Timestamp(2)
	for i := range burstKeys {
		w.add(&entry{Change: change.Change{Key: fmt.Sprint(i), Version: version}, kind: Target})
		version++
	}
	w.cut = version
	for _, g := range w.groups {
		for _, target := range slices.Clone(g.entries) {
			version++
			w.add(&entry{Change: change.Change{Key: target.Key, Version: version, Prev: target.Version}, kind: kind})
		}
	}
	w.intercept = func(g *group, req *pb.StepRequest) {
		if g == w.groups[0] && req.GetDo() == pb.StepRequest_READ && req.GetAfter() >= uint64(w.cut) {
			*windows++
		}
	}
	return w, windows
}

func TestAPassesOwnRevertsAndDecisionsEndNoWindow(t *testing.T) {
	for _, kind := range []Kind{Undo, Conflict} {
		for _, room := range []int64{plenty, 0} {
			w, windows := burstingWorld(kind)
			oracle, _ := burstingWorld(kind)
			w.memory.SearchBytes = room
			w.saveThrough(t, w.cut)
			if !slices.Equal(traced(t, w, burstsEnd), swept(t, oracle, burstsEnd)) || w.memory.searches.underWay.Load() != 0 {
				t.Errorf("the spans are not the oracle's, or %d bytes are still held", w.memory.searches.underWay.Load())
			}
			if (*windows == 1) != (room > 0) {
				t.Errorf("with room for %d bytes, events of kind %d took %d windows", room, kind, *windows)
			}
		}
	}
}

// distant has a world's groups on many machines, and counts its changes.
type distant struct{ *world }

func (d distant) Groups() Groups {
	groups := d.world.Groups()
	groups.Nodes, groups.Turn = len(groups.IDs), 90*time.Millisecond
	return groups
}

func (d distant) AboutChanges(_ context.Context, r store.Range) (changes int64, _ error) {
	for _, g := range d.groups {
		changes += int64(len(g.within(r)))
	}
	return changes, nil
}

func TestWindowsThatCrawlGiveWayToASearch(t *testing.T) {
	w, windows := burstingWorld(Edit)
	w.format = format.Newest
	oracle, _ := burstingWorld(Edit)
	w.saveThrough(t, w.cut)
	d := w.driver(t)
	d.Cluster, d.RoundBytes = distant{w}, plenty // so that one window is expected to do
	d.searchCost = distant{w}.Groups().costOfTurns(2 * turnsPerWindow)
	if err := d.Advance(t.Context(), burstsEnd, true, func() {}); err != nil || *windows == 0 || *windows > 2*firstLook {
		t.Errorf("it took %d windows: %v", *windows, err)
	}
	if !slices.Equal(traced(t, w, burstsEnd), swept(t, oracle, burstsEnd)) {
		t.Error("the spans are not the oracle's")
	}
}
