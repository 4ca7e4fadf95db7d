package node

import "testing"

func TestTheSharesOfOpenFilesFitTheLimit(t *testing.T) {
	for limit := 512; limit <= ampleFiles; limit *= 2 {
		o := Options{OpenFiles: limit}.withDefaults()
		if s := o.Store; s.OpenTables == 0 || 2*s.OpenSegments+s.OpenTables+shareFiles(limit).connections > limit/4*3 {
			t.Errorf("%d files are shared as %+v, and the store has %d tables", limit, shareFiles(limit), s.OpenTables)
		}
	}
}
