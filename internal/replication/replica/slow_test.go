package replica

import "testing"

func TestOnlyABulkLoadIsAFlood(t *testing.T) {
	const peakBytes = 1 << 20 // in a tick
	var f flood
	for tick := range 100 {
		f.note(int64(tick%30)*peakBytes, tick) // with a checkpoint now and then
	}
	if f.until != 0 {
		t.Errorf("the peak is a flood until tick %d", f.until)
	}
	if f.note(f.written+5*peakBytes, 100); f.until != 100+floodTicks {
		t.Errorf("a load at tick 100 is a flood until tick %d", f.until)
	}
}
