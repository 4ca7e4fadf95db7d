package drill_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestPastRollbacksStayOutOfWhatIsChecked(t *testing.T) {
	slow.Test(t)
	if r := runDrill(t, small+" --faults none --past-rollbacks 20"); r.PastRollbacks != 20 || len(r.Rollbacks) != 1 {
		t.Errorf("the report has %d past rollbacks, and %+v", r.PastRollbacks, r.Rollbacks)
	}
}
