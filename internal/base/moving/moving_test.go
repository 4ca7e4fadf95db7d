package moving

import (
	"testing"
	"time"
)

func TestAnAverageMovesByOnePartAndSettlesOnASteadySample(t *testing.T) {
	var a Average
	a.Add(80*time.Millisecond, 8)
	if got := a.Get(); got != 10*time.Millisecond {
		t.Errorf("after one sample it is %v", got)
	}
	for _, steady := range []time.Duration{time.Second, 0} {
		for range 200 {
			a.Add(steady, 8)
		}
		if got := a.Get(); (got - steady).Abs() >= 8 {
			t.Errorf("after many samples of %v it is %v", steady, got)
		}
	}
}
