package replica

import "testing"

func TestANodeThatRelapsesStandsAsideForLonger(t *testing.T) {
	var a aside
	for i, step := range []struct{ after, want int }{
		{1, 1}, {100, 2}, {-5, 2}, {100, 4}, {100, 8}, {100, 8}, {reluctantTicks, 1},
	} {
		tick := a.until + step.after
		if a.begin(tick); a.until-tick != step.want*reluctantTicks {
			t.Errorf("at step %d it stands aside for %d ticks", i, a.until-tick)
		}
	}
}
