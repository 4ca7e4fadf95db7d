package replay

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestNoPageOfCallsOutlastsItsSession(t *testing.T) {
	for _, call := range []time.Duration{time.Microsecond, 122 * time.Millisecond, 3 * time.Second} {
		p := pace{leastCalls}
		for range 10 {
			took := time.Duration(p.calls) * call
			if took > yieldAfter {
				t.Errorf("%d calls of %v make a page", p.calls, call)
			}
			p.note(p.calls, p.calls, took)
		}
		if want := min(int(pageTime/call), recantpb.MaxPageRows); p.calls != want {
			t.Errorf("pages have %d calls of %v, want %d", p.calls, call, want)
		}
	}
}
