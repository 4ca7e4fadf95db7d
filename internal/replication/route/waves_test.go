package route

import (
	"iter"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

func TestLargeRequestsToManyGroupsGoInWaves(t *testing.T) {
	const groups = 512
	for bytes, most := range map[int]int{100: groups, 1 << 20: 47, 60 << 20: 1} {
		req, calls := &wire.Part{Body: make([]byte, bytes)}, make([]Call[*wire.Part, *wire.Part], groups)
		for g := range calls {
			calls[g] = NewCall[*wire.Part](cluster.GroupID(g), req)
		}
		sent := 0
		for wave := range inWaves(calls, new(atomic.Int64)) {
			if len(wave) != min(most, groups-sent) || wave[0].task.group != cluster.GroupID(sent) {
				t.Fatalf("with %d bytes each, after %d calls comes a wave of %d", bytes, sent, len(wave))
			}
			sent += len(wave)
		}
		if sent != groups {
			t.Errorf("with %d bytes each, %d calls were sent", bytes, sent)
		}
	}
}

func TestWavesThatRunTogetherShareTheirBytes(t *testing.T) {
	var inFlight atomic.Int64
	t.Cleanup(func() {
		if left := inFlight.Load(); left != 0 {
			t.Errorf("%d bytes are still counted", left)
		}
	})
	for _, c := range []struct{ bytes, want int }{{1 << 20, 47}, {1 << 20, 1}, {1 << 20, 1}, {100, 512}} {
		call := NewCall[*wire.Part](0, &wire.Part{Body: make([]byte, c.bytes)})
		next, stop := iter.Pull(inWaves(slices.Repeat([]Call[*wire.Part, *wire.Part]{call}, 512), &inFlight))
		t.Cleanup(stop)
		if wave, _ := next(); len(wave) != c.want {
			t.Errorf("a wave of %d calls of %d bytes, want %d", len(wave), c.bytes, c.want)
		}
	}
}
