package suite

import (
	"testing"
	"time"
)

func TestASpoiledFileExcusesOneRebuildAndNotTheStopBeforeIt(t *testing.T) {
	exit, nextExit, now := time.Unix(1, 0), time.Unix(2, 0), time.Unix(3, 0)
	for _, test := range []struct {
		name                   string
		excused, before, after int
		want                   time.Time
	}{
		{"the damage comes to light", 1, 0, 1, exit},
		{"later damage comes to light", 2, 1, 2, exit},
		{"the damage stays hidden", 1, 0, 0, now},
		{"a rebuild with nothing spoiled", 0, 0, 1, now},
		{"a rebuild after the damage was repaired", 1, 1, 2, now},
		{"two rebuilds for one file", 1, 0, 2, now},
	} {
		damage := hiddenDamage{excused: test.excused}
		damage.noteExit(test.before, exit)
		damage.noteExit(test.after, nextExit)
		if got := damage.cleanUntil(test.before, test.after, now); !got.Equal(test.want) {
			t.Errorf("%s: clean until %d, want %d", test.name, got.Unix(), test.want.Unix())
		}
	}
}
