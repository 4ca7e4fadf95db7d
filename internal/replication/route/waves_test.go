package route

import (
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
		for wave := range inWaves(calls) {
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
