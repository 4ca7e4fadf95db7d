package rollback

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAfterARecoveryARollbackRevertsOnlyOnAnOrderThatSurelyStands(t *testing.T) {
	for name, c := range map[string]struct {
		recorded recantpb.RollbackState
		found    remains
		want     recantpb.RollbackState
	}{
		"complete everywhere":           {record.Complete, remains{started: true, orderMayBeLost: true}, record.Complete},
		"set back by a wrong vouch":     {record.Complete, remains{unfinished: true}, record.Paused},
		"running, with nothing lost":    {record.Running, remains{unfinished: true, started: true}, record.Running},
		"running in a gap":              {record.Running, remains{unfinished: true, unfinishedInGap: true}, record.Paused},
		"stopped by a lost order":       {record.Running, remains{unfinished: true, overtaken: true}, record.Paused},
		"perhaps stopped":               {record.Running, remains{unfinished: true, orderMayBeLost: true}, record.Paused},
		"only its completion is lost":   {record.Running, remains{started: true, orderMayBeLost: true}, record.Running},
		"started by a lost order":       {record.Planned, remains{started: true, overtaken: true}, record.Paused},
		"a plan that lost its outcomes": {record.Planned, remains{unfinished: true, unfinishedInGap: true}, record.Planning},
		"cancelled":                     {record.Cancelled, remains{unfinished: true, unfinishedInGap: true, started: true}, record.Cancelled},
	} {
		if got := c.found.stateAfter(c.recorded); got != c.want {
			t.Errorf("%s: %v becomes %v, want %v", name, c.recorded, got, c.want)
		}
	}
}
