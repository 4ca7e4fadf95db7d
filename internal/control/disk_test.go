package control

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store/room"
)

func TestADroppedReplicasFilesCountAsFreeOnlyForAWhile(t *testing.T) {
	var gauge diskGauge
	gauge.note(0, room.Disk{Free: 100}, []*wire.ReplicaSize{{Bytes: 50}})
	for measure := 1; measure <= keptMeasures; measure++ {
		gauge.note(0, room.Disk{Free: 100}, nil)
		most := int64(150)
		if measure == keptMeasures {
			most = 100
		}
		if d := diskFacts(gauge.last.Load()); d.LeastFree != 100 || d.MostFree != most {
			t.Errorf("measure %d gives %+v", measure, d)
		}
	}
}
