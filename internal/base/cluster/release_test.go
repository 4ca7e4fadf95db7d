package cluster

import (
	"runtime/debug"
	"testing"
)

func TestAReleaseNamesItsVersionAndCommit(t *testing.T) {
	stamps := []debug.BuildSetting{{Key: "vcs.revision", Value: "7aaba1c5d0e1"}, {Key: "vcs.time", Value: "2027-01-10T05:14:11Z"}, {Key: "vcs.modified", Value: "true"}}
	for count, suffix := range map[int]string{0: "", 2: "+20270110051411.7aaba1c5", 3: "+20270110051411.7aaba1c5.dirty"} {
		if got, want := releaseOf(stamps[:count]), "v"+Version+suffix; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
